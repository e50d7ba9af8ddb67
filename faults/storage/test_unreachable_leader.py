"""Taps save while they cannot reach the leader, but reach enough other nodes."""

import ctypes
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import Exporter, build_records, encode_csv

pytestmark = pytest.mark.slow

CLONE_NEWNET = 0x40000000
# nftables identifies the sockets of the tap's host by this group id.
TAP_GROUP = 2001
CASES = pytest.mark.parametrize("is_leader", [False, True], ids=["control", "leader"])


@pytest.fixture(autouse=True)
def enter_network_namespace() -> Iterator[None]:
    with Path("/proc/thread-self/ns/net").open() as original:
        if ctypes.CDLL(None).unshare(CLONE_NEWNET):
            pytest.skip("a private network namespace requires root")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        yield
        ctypes.CDLL(None).setns(original.fileno(), CLONE_NEWNET)


@contextmanager
def use_tap_group() -> Iterator[None]:
    original_group = os.getgid()
    os.setgid(TAP_GROUP)
    try:
        yield
    finally:
        os.setgid(original_group)


def disconnect_node(cluster: Cluster, is_leader: bool) -> None:
    """Drops the packets from TAP_GROUP to the leader, or to one follower. The nodes stay fully connected."""
    nodes = cluster.query_json("status")["nodes"]
    index = next(int(node["name"][-1]) for node in nodes if (node["role"] == "leader") == is_leader)
    rule = f"meta skgid {TAP_GROUP} tcp dport {cluster.base_port + 4 * (index - 1)} drop;"
    table = f"table inet faults {{\nchain output {{ type filter hook output priority 0; {rule} }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


@CASES
@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_udp_tap_saves(cluster: Cluster, is_leader: bool, is_restarted: bool) -> None:
    cluster.start_nodes()
    with use_tap_group():
        tap = cluster.start_listener()
    cluster.wait_until_saved(tap)
    disconnect_node(cluster, is_leader)
    if is_restarted:
        tap.stop_process(signal.SIGKILL)
        with use_tap_group():
            tap = cluster.start_listener()
    send_datagrams(cluster.open_sender(), Exporter().encode_stream(20), tap)
    cluster.wait_until_saved(tap, timeout=50)


@CASES
def test_running_watch_tap_saves(cluster: Cluster, is_leader: bool) -> None:
    cluster.start_nodes()
    with use_tap_group():
        tap = cluster.start_tap("--watch", "watched")
    cluster.wait_until_saved(tap)
    disconnect_node(cluster, is_leader)
    path = cluster.add_watched_file("flows.csv", encode_csv(build_records(range(20), 1000)))
    cluster.wait_until(lambda: not path.exists(), "flows.csv to be saved", timeout=50)


@CASES
def test_standby_takes_over(cluster: Cluster, is_leader: bool) -> None:
    cluster.start_nodes()
    active = cluster.start_listener()
    cluster.wait_until_saved(active)
    with use_tap_group():
        standby = cluster.start_listener("--standby", spool_directory="spool-standby")
    send_datagrams(cluster.open_sender(), Exporter().encode_stream(20), active, standby)
    time.sleep(2)
    disconnect_node(cluster, is_leader)
    active.stop_process(signal.SIGKILL)
    cluster.wait_until_saved(standby, timeout=50)
