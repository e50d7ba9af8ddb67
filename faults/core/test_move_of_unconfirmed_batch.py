"""CA3: `records move` must move the bytes that it reports, also if the link's tap was killed during a save."""

import os
import signal
import time

import pytest

from cluster_driver import poll_until, send_datagrams
from flow_encoding import HOUR, START, Exporter, build_flow, build_key

# The tap sends a batch within this time. No command can show that while the nodes are paused.
SEND_DELAY = 1.2
RANGE_OPTIONS = ["--from", START, "--to", START + HOUR, "--reason", "test"]


def get_saved_bytes(cluster):
    return cluster.query_json("records", "withdraw", "--tap", "a", *RANGE_OPTIONS)["total_bytes"]


@pytest.mark.parametrize("is_in_flight", [False, True], ids=["control", "killed-during-save"])
def test_move_reports_moved_bytes(cluster, is_in_flight):
    cluster.start_nodes("a", "b")
    tap = cluster.start_listener()
    sender, exporter = cluster.open_sender(), Exporter()
    send_datagrams(sender, [exporter.encode_records(build_flow(100_000, build_key(1)))], tap)
    cluster.wait_until_saved(tap)
    pids = [cluster.get_node_pid(index) for index in (1, 2, 3)] if is_in_flight else []
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        send_datagrams(sender, [exporter.encode_records(build_flow(900_000, build_key(2)))], tap)
        if is_in_flight:
            time.sleep(SEND_DELAY)
        else:
            cluster.wait_until_saved(tap)
        tap.stop_process(signal.SIGKILL)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    assert poll_until(lambda: get_saved_bytes(cluster) == 1_000_000, 20), "the nodes did not get the batch"

    summary = cluster.query_json("records", "move", "--tap", "a", "--to-tap", "b", *RANGE_OPTIONS, "--confirm")
    tap = cluster.start_listener()
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    link_bytes = cluster.get_link_bytes()
    assert sum(count for (link, _), count in link_bytes.items() if link == "b") == summary["total_bytes"], link_bytes
