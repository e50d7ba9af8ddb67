"""The loss of all copies of the newest publication leaves the earlier reports readable."""

import signal

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START
from test_lost_publications import count_publications, has_two_copies, publish_hour, wait_for_success

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("disk_size_mib", [4096, 200], ids=["control", "full-disk"])
def test_earlier_report_is_readable_after_loss_of_last_running_site(cluster, disk_size_mib):
    """N484: the west site is stopped. The east site publishes an hour, and is then destroyed.

    `disk_size_mib` applies to the vote-only node, which stores no publication with under 256 MiB free.
    """
    cluster.resources.callback(cluster.stop_nodes)
    options = ["--nodes", 5, "--zones", "east,east,west,west,office", "--vote-only", 5, "--taps", "a"]
    options += ["--rules", "rules.toml"]
    cluster.run_command("cluster", "up", "--data-dir", "cluster", "--base-port", cluster.base_port, *options)
    cluster.node_count = 5
    cluster.mount_node_disks(4096, 4096, 4096, 4096, disk_size_mib)
    publish_hour(cluster, START)
    cluster.wait_until(lambda: count_publications(cluster) >= 2, "the report and the document with the rules")
    cluster.wait_until(lambda: has_two_copies(cluster), "two copies")
    cluster.stop_node(3)
    cluster.stop_node(4)
    cluster.wait_until_down(3, 4)
    publish_hour(cluster, START + 2 * HOUR)
    # The data directories are mount points, which `destroy_nodes` cannot delete. These nodes never start again.
    cluster.stop_node(1, signal.SIGKILL)
    cluster.stop_node(2, signal.SIGKILL)
    cluster.start_node(3)
    cluster.start_node(4)
    cluster.wait_until_down(1, 2)
    wait_for_success(cluster, "nodes", "remove", "--force", "node-1", "node-2")
    wait_for_success(cluster, "release-lost-data", "--confirm")

    def read_report():
        return cluster.run_command("report", "--hour", START, check=False)

    assert poll_until(lambda: not read_report().returncode, 15), read_report().stderr
