"""A node with an empty disk joins a restored cluster, even if it crashes meanwhile."""

import shutil
import time

import pytest

from cluster_driver import poll_until
from disk_faults import NodeGroup


@pytest.mark.slow
def test_new_node_joins_restored_cluster_after_crash(cluster):
    """node-2 is killed once its identity has the cluster id. Its slow disk delays the registration that follows."""
    nodes = NodeGroup(cluster)
    cluster.run_command("backup", "backup.tar.gz")
    nodes.kill_nodes(*nodes.indexes)
    for index in nodes.indexes:
        shutil.rmtree(cluster.data_directory / f"node-{index}")
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    nodes.set_disk_fault(2, "slow", "control")
    nodes.start_nodes(1, 2)
    path = cluster.data_directory / "node-2" / "control" / "identity"
    # Without a cluster id, the file has at most 23 bytes.
    assert poll_until(lambda: path.exists() and path.stat().st_size > 23, 60, interval=0.001)
    nodes.kill_nodes(2)
    nodes.clear_disk_fault(2)
    nodes.start_nodes(2)
    time.sleep(15)
    assert nodes.processes[2].poll() is None, (cluster.directory / "node-2.log").read_text()[-500:]
