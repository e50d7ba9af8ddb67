"""A busy tap drains its socket rarely, so a second process spools what a crash leaves there
(docs/operating/taps.md)."""

import os
import re
import signal
import socket
import time
from pathlib import Path

from cluster_driver import Cluster, LiveTap, is_port_bound, send_datagrams
from flow_encoding import Exporter
from interval_checker import assert_exact_and_complete, encode_messages

IGNORED_ADDRESS = "127.0.0.9"
OPTIONS = ("--allow-exporter", "127.0.0.1", "--ignore-exporter", IGNORED_ADDRESS)


def has_queued_datagrams(tap: LiveTap) -> bool:
    rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()]
    return any(row[1] == f"0100007F:{tap.port:04X}" and not row[4].endswith(":00000000") for row in rows)


def start_guard(cluster: Cluster, tap: LiveTap, sender: socket.socket) -> None:
    """Keeps the socket busy, without overflowing it, until the guard's lock on the staging file exists."""
    inode = (cluster.directory / "spool-a" / "staging").stat().st_ino
    deadline = time.monotonic() + 60
    while not re.search(rf"FLOCK.*:{inode} ", Path("/proc/locks").read_text()):
        for _ in range(200):
            sender.sendto(b"\0", ("127.0.0.1", tap.port))
        while has_queued_datagrams(tap):
            assert time.monotonic() < deadline, "the tap does not receive"
            time.sleep(0.001)
        assert time.monotonic() < deadline, "the tap has started no guard"


def test_crash_loses_no_queued_datagram(cluster: Cluster) -> None:
    cluster.start_nodes()
    messages, sender = encode_messages(Exporter(), template_indexes=[0]), cluster.open_sender()
    ignored_sender = cluster.open_sender(IGNORED_ADDRESS)
    tap = cluster.start_listener(*OPTIONS)
    send_datagrams(sender, messages[:100], tap)
    cluster.wait_until_saved(tap)
    start_guard(cluster, tap, ignored_sender)
    cluster.wait_until_saved(tap)
    tap.process.send_signal(signal.SIGSTOP)
    os.waitpid(tap.process.pid, os.WUNTRACED)
    send_datagrams(sender, messages[100:150], tap)
    send_datagrams(ignored_sender, encode_messages(Exporter(domain=7), range(5), first_key=10**6), tap)
    tap.stop_process(signal.SIGKILL)
    # The guard can still hold the port.
    tap, port = cluster.start_tap("--listen-udp", f"127.0.0.1:{tap.port}", *OPTIONS), tap.port
    tap.port = port
    cluster.wait_until_saved(tap)
    send_datagrams(sender, messages[150:], tap)
    start_guard(cluster, tap, ignored_sender)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert not is_port_bound(port, "udp")
    assert_exact_and_complete(cluster)
