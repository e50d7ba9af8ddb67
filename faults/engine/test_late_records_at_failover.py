"""A failover starts no correction of late records that keep arriving."""

import os
import signal
import time

import pytest

from cluster_driver import send_datagrams
from configured_cluster import find_leader
from flow_encoding import START, Exporter, build_flow, build_key, build_record, encode_csv


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["control", "leader-killed", "majority-paused"])
def test_steady_late_records_keep_waiting(cluster, fault):
    cluster.start_nodes("a", "b", node_count=5)
    cluster.send_file("flows.csv", encode_csv([build_record(START, 1000)]), name="b")
    cluster.publish_hours()
    tap = cluster.start_listener()
    exporter, sender = Exporter(), cluster.open_sender()
    keys = map(build_key, range(1, 10_000))

    def send_late_records(seconds):
        for _ in range(10 * seconds):
            record = build_flow(1, next(keys), START + 60)
            send_datagrams(sender, [exporter.encode_records(record, export_time=int(time.time()))], tap)
            time.sleep(0.1)

    send_late_records(8)
    leader = int(find_leader(cluster).removeprefix("node-"))
    if fault == "leader-killed":
        cluster.stop_node(leader, signal.SIGKILL)
    elif fault == "majority-paused":
        pids = [cluster.get_node_pid((leader + offset - 1) % 5 + 1) for offset in range(3)]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        send_late_records(7)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    send_late_records(20)
    assert cluster.query_json("report", "--hour", START)[0]["version"] == 1
