"""Transient read errors delete no batch, also during a rolling upgrade."""

import os
import time

import pytest

from disk_faults import NodeGroup
from flow_encoding import HOUR, REPLY, START, build_record, build_records, encode_csv

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("are_holders_upgraded", [False, True], ids=["control", "upgraded-holders"])
def test_disk_outage_during_upgrade_deletes_no_batch(cluster, are_holders_upgraded):
    """Only the leader still runs 0.4.0. The disks of the other two nodes, which hold the batch, fail for 30 s
    while the cluster is idle. In the control case, they fail before any node is upgraded."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_4_BINARY") or pytest.skip("SPLITPATH_0_4_BINARY is not set")
    nodes = NodeGroup(cluster, engine="checkpoint_bytes = 100")
    leader = nodes.get_leader()
    holders = nodes.list_nodes("voter")
    records = [build_record(START + 60, 1000, server_name="video.example"), *build_records(range(120), 1)]
    cluster.send_file(
        "requests.csv", encode_csv(records), "--home-node", f"node-{holders[0]}", "--until", START + HOUR + 30
    )
    cluster.wait_until(cluster.get_total_bytes, "version 1")
    time.sleep(4)
    if are_holders_upgraded:
        cluster.binary = current_binary
        for index in holders:
            nodes.kill_nodes(index)
            nodes.start_nodes(index)
            nodes.wait_until_replicated(delay=2)
    assert nodes.get_leader() == leader
    for index in holders:
        nodes.set_disk_fault(index, "failed", "storage")
    time.sleep(30)
    for index in holders:
        nodes.clear_disk_fault(index)
    nodes.wait_until_replicated(delay=20)

    cluster.send_file("reply.csv", encode_csv([build_record(START + 60, 50_000, REPLY)]))
    cluster.publish_hours()
    labels = cluster.get_label_bytes()
    assert labels.get("video") == 51_000, (labels, holders, nodes.get_status()["retained_from"])
