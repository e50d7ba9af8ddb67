"""N726: a forced quorum marks the lost file of an unpublished hour behind its tap's watermark."""

import time

import pytest

from flow_encoding import HOUR, START, build_records, encode_csv
from known_support import assert_exact_or_marked
from test_recovery_with_slow_clock import wait_for_up_count

GAP_HOUR = START + HOUR


@pytest.mark.slow
@pytest.mark.parametrize("watermark", [START + HOUR, START + 4 * HOUR], ids=["control", "watermark-ahead"])
def test_lost_file_of_unpublished_hour_is_marked(cluster, watermark):
    """Reports wait for tap b. One of two files for GAP_HOUR is saved while node-1, the only survivor, is stopped."""
    cluster.start_nodes("a", "b")
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000)), "--until", watermark)
    cluster.run_tap("--until", START + 600, name="b")
    # Covers the replication of the last command to node-1.
    time.sleep(2)
    cluster.stop_node(1)
    cluster.send_file("lost.csv", encode_csv(build_records(range(0, 120, 2), 1000, GAP_HOUR)))
    cluster.destroy_nodes(2, 3)
    cluster.start_node(1)
    cluster.force_quorum()
    for index in (2, 3):
        cluster.start_node(index)
    wait_for_up_count(cluster, 3)
    cluster.release_lost_data()

    cluster.send_file("kept.csv", encode_csv(build_records(range(1, 120, 2), 1000, GAP_HOUR)))
    cluster.publish_hours(START + 5 * HOUR)
    assert_exact_or_marked(cluster, 120_000, start=GAP_HOUR, end=GAP_HOUR + HOUR)
