"""A name's next address is tried as soon as the previous one refuses the connection (RFC 8305). Requires root."""

import ctypes
import socket
import subprocess
import time

import pytest

from cluster_driver import CLONE_NEWNS

NAMES = ["gw1.example", "gw2.example", "gw3.example"]
# ATTEMPT_DELAY in resolution.rs.
ATTEMPT_DELAY = 0.25


@pytest.mark.slow
@pytest.mark.parametrize("addresses", [["127.0.0.1"], ["::1", "127.0.0.1"]], ids=["control", "dual-stack"])
@pytest.mark.timed
def test_refused_address_adds_no_delay(cluster, addresses):
    """`provision` makes the nodes listen on IPv4, and the resolver returns the IPv6 address first."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        pytest.skip("a private mount namespace requires root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    cluster.write_file("hosts", "".join(f"{address} {' '.join(NAMES)}\n" for address in addresses).encode())
    subprocess.run(["mount", "--bind", cluster.directory / "hosts", "/etc/hosts"], check=True)
    cluster.resources.callback(subprocess.check_call, ["umount", "/etc/hosts"])
    if socket.getaddrinfo(NAMES[0], None)[0][4][0] != addresses[0]:
        pytest.skip("the resolver does not prefer IPv6")
    hosts = [f"{name}:{cluster.base_port + 4 * index}" for index, name in enumerate(NAMES)]
    options = ["--hosts", ",".join(hosts), "--taps", "a", "--output-dir", "site", "--data-dir", "data"]
    cluster.run_command("provision", *options)
    cluster.environment["SPLITPATH_CLUSTER"] = "site/client.toml"
    cluster.permit_creation(f"site/hosts/{hosts[1]}/data")
    for host in hosts:
        cluster.start_process("node", "--config", f"site/hosts/{host}/node.toml")
    cluster.wait_until(lambda: cluster.has_leader() and len(cluster.query_json("status")["nodes"]) == 3, "3 nodes")

    durations = []
    for _ in range(10):
        started_at = time.monotonic()
        cluster.run_command("status")
        durations.append(time.monotonic() - started_at)
    assert min(durations) < ATTEMPT_DELAY
