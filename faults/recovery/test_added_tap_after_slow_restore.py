"""N720: a restore on a node with a slow clock marks a tap that its backup lacks.

Requires libfaketime.
"""

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_records, encode_csv
from known_support import assert_exact_or_marked, start_restored_node

# About 5 hours ago, and so over an hour after the slow clock's present.
LOST_HOUR = START + 7 * HOUR


@pytest.mark.slow
@pytest.mark.parametrize("offset", [pytest.param("+0", id="control"), pytest.param("-8h", id="slow-clock")])
def test_lost_file_of_added_tap_is_marked(cluster, offset):
    """The backup has the hours before LOST_HOUR. Tap b is added after it, and again after the restore."""
    cluster.start_nodes()
    cluster.send_file("a.csv", encode_csv(build_records(range(120), 1000, LOST_HOUR - HOUR)))
    cluster.publish_hours(LOST_HOUR)
    cluster.run_command("backup", "backup.tar.gz")
    cluster.run_command("taps", "add", "b", "--from", LOST_HOUR)
    cluster.send_file("lost.csv", encode_csv(build_records(range(0, 120, 2), 1000, LOST_HOUR)), name="b")

    cluster.destroy_nodes(1, 2, 3)
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    start_restored_node(cluster, offset)
    for index in (2, 3):
        cluster.start_node(index)
    cluster.wait_until(cluster.has_leader, "a leader", timeout=60)
    assert poll_until(lambda: not cluster.run_command("release-lost-data", "--confirm", check=False).returncode, 60, 1)

    cluster.run_command("taps", "add", "b", "--from", LOST_HOUR)
    cluster.tap_names.append("b")
    cluster.send_file("kept.csv", encode_csv(build_records(range(1, 120, 2), 1000, LOST_HOUR)), name="b")
    cluster.publish_hours(LOST_HOUR + HOUR)
    assert_exact_or_marked(cluster, 120_000, "b", start=LOST_HOUR, end=LOST_HOUR + HOUR)
