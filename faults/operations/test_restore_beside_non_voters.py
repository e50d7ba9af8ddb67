"""Nodes without a Raft log keep their saved batches when another node was restored from an older backup."""

import shutil
import time

import pytest

from cluster_driver import poll_until
from disk_faults import NodeGroup
from flow_encoding import HOUR, START, build_records, encode_csv

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("starts_non_voters", [False, True], ids=["control", "non-voters-started"])
def test_restored_node_does_not_erase_batches_of_non_voters(cluster, starts_non_voters):
    """Only the disk of node-1 is lost, and the operator needlessly restores it. The other voters refuse to join, so the
    operator discards the restored cluster and returns to their state. node-6 and node-7 hold the newer file."""
    nodes = NodeGroup(cluster, "a", "b", node_count=7)
    assert sorted(nodes.list_nodes("leader", "voter")) == [1, 2, 3, 4, 5]
    cluster.run_command("backup", "backup.tar.gz")
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)), "--home-node", "node-6")
    nodes.wait_until_replicated(delay=2)
    nodes.kill_nodes(*nodes.indexes)
    shutil.rmtree(cluster.data_directory / "node-1")
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    nodes.start_nodes(1)
    cluster.wait_until(cluster.has_leader, "the restored leader")
    nodes.start_nodes(2, 3, 4, 5, *([6, 7] if starts_non_voters else []))
    time.sleep(15)

    nodes.kill_nodes(*nodes.indexes)
    shutil.rmtree(cluster.data_directory / "node-1")
    # The voters' message says to empty these data directories. Only their control state is deleted here.
    for index in (6, 7):
        shutil.rmtree(cluster.data_directory / f"node-{index}" / "control")
    nodes.start_nodes(*nodes.indexes)
    cluster.force_quorum()
    for name in cluster.tap_names:
        cluster.run_tap("--until", START + HOUR + 30, name=name)
    assert poll_until(lambda: cluster.get_total_bytes() == 120_000, 30), nodes.get_status()["alarms"]
