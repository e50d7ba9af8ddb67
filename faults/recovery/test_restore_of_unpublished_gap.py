"""A restore marks every hour that was unpublished in its backup, also behind a tap's watermark."""

import pytest

from flow_encoding import HOUR, START, build_records, encode_csv
from known_support import assert_exact_or_marked, restore_backup

GAP_HOUR = START + HOUR


@pytest.mark.slow
@pytest.mark.parametrize("watermark", [START + HOUR, START + 4 * HOUR], ids=["control", "watermark-ahead"])
def test_lost_file_of_unpublished_hour_is_marked(cluster, watermark):
    """Reports wait for tap b at the backup. Each of two routers of link a delivers a file for GAP_HOUR."""
    cluster.start_nodes("a", "b")
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000)), "--until", watermark)
    cluster.run_tap("--until", START + 600, name="b")
    cluster.run_command("backup", "backup.tar.gz")
    cluster.send_file("lost.csv", encode_csv(build_records(range(0, 120, 2), 1000, GAP_HOUR)))
    restore_backup(cluster)
    cluster.send_file("kept.csv", encode_csv(build_records(range(1, 120, 2), 1000, GAP_HOUR)))
    cluster.publish_hours(START + 5 * HOUR)
    assert_exact_or_marked(cluster, 120_000, start=GAP_HOUR, end=GAP_HOUR + HOUR)
