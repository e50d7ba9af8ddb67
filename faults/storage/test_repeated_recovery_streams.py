"""A file that is sent after a restore is stored, whichever recoveries came before."""

import shutil

import pytest

from disk_faults import NodeGroup
from flow_encoding import START, build_key, build_record, build_records, encode_csv

pytestmark = pytest.mark.slow
VOTERS = (1, 2, 3, 4, 5)


def restore_backup(cluster, nodes: NodeGroup, file_name: str) -> None:
    """Destroys all voters and restores `file_name`. node-6 and node-7 keep their disks, and start last."""
    nodes.kill_nodes(*nodes.indexes)
    for index in VOTERS:
        shutil.rmtree(cluster.data_directory / f"node-{index}")
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", file_name)
    nodes.start_nodes(*VOTERS)
    cluster.wait_until(lambda: cluster.has_leader() and len(nodes.list_nodes("leader", "voter")) == 5, "five voters")
    nodes.start_nodes(6, 7)
    nodes.wait_until_replicated(delay=4)


@pytest.mark.parametrize("has_earlier_restore", [False, True], ids=["control", "earlier-restore"])
def test_file_sent_after_repeated_restore_is_counted(cluster, has_earlier_restore):
    """One backup is restored twice. With `has_earlier_restore`, it was taken after another restore."""
    nodes = NodeGroup(cluster, node_count=7)
    if has_earlier_restore:
        cluster.run_command("backup", "earlier.tar.gz")
        restore_backup(cluster, nodes, "earlier.tar.gz")
    cluster.run_command("backup", "backup.tar.gz")
    restore_backup(cluster, nodes, "backup.tar.gz")
    cluster.send_file("before.csv", encode_csv(build_records(range(120), 1)), "--home-node", "node-6")
    restore_backup(cluster, nodes, "backup.tar.gz")

    content = encode_csv([build_record(START + 30 * index, 1000, build_key(1000 + index)) for index in range(120)])
    cluster.send_file("after.csv", content, "--home-node", "node-6")
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 120_000
