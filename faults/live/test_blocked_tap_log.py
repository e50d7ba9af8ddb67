"""A live tap keeps saving while its log is not read."""

import fcntl
import os
import subprocess

import pytest

from cluster_driver import MAX_DELAY, LiveTap, send_datagrams
from flow_encoding import Exporter


@pytest.mark.parametrize("is_blocked", [False, True], ids=["control", "blocked"])
def test_tap_saves_while_log_is_blocked(cluster, is_blocked):
    """Standard error is a full pipe, as when journald stalls. An invalid datagram then causes one warning."""
    cluster.start_nodes()
    read_descriptor, write_descriptor = os.pipe()
    for descriptor in (read_descriptor, write_descriptor):
        cluster.resources.callback(os.close, descriptor)
    port = next(cluster.free_ports)
    options = ["--spool-dir", "spool-a", "--max-delay", f"{MAX_DELAY}s", "--listen-udp", f"127.0.0.1:{port}"]
    process = subprocess.Popen(
        [cluster.binary, "tap", "--name", "a", *options],
        cwd=cluster.directory,
        env=cluster.environment,
        stderr=write_descriptor,
    )
    cluster.resources.callback(process.wait)
    cluster.resources.callback(process.kill)
    tap = LiveTap("a", process, MAX_DELAY, port)
    cluster.wait_until_saved(tap)
    if is_blocked:
        os.write(write_descriptor, b"\n")
        pipe_bytes = fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)
        os.read(read_descriptor, pipe_bytes)
        os.write(write_descriptor, bytes(pipe_bytes))
    send_datagrams(cluster.open_sender(), [b"invalid", *Exporter().encode_stream(120)], tap)
    cluster.wait_until_saved(tap, timeout=20)
