"""One record with a future date does not extend the marks of a loss to later, healthy hours."""

import time

import pytest

from cluster_driver import FAILURE_DETECTION_DELAY
from flow_encoding import DAY, HOUR, START, build_key, build_record, build_records, encode_csv
from known_support import assert_exact_and_unmarked, restore_backup

pytestmark = pytest.mark.slow
OUTLIERS = pytest.mark.parametrize("has_outlier", [False, True], ids=["control", "future-record"])


def send_first_file(cluster, has_outlier):
    outliers = [build_record(START + 400 * DAY, 1, build_key(999))] * has_outlier
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000) + outliers))
    cluster.publish_hours(START + HOUR)


def assert_later_hour_is_complete(cluster, start):
    content = encode_csv(build_records(range(120), 1000, start))
    cluster.send_file("later.csv", content, "--allow-future", "--until", start + HOUR + 30)
    cluster.wait_until_published()
    assert_exact_and_unmarked(cluster, 120_000, start=start, end=start + HOUR)


@OUTLIERS
def test_hour_after_restore_is_complete(cluster, has_outlier):
    """`--allow-future` replaces a wait of several hours."""
    cluster.start_nodes()
    send_first_file(cluster, has_outlier)
    cluster.run_command("backup", "backup.tar.gz")
    restore_backup(cluster)
    assert_later_hour_is_complete(cluster, START + 16 * HOUR)


@OUTLIERS
def test_hour_after_release_is_complete(cluster, has_outlier):
    cluster.start_nodes(node_count=5)
    send_first_file(cluster, has_outlier)
    cluster.send_file("lost.csv", encode_csv(build_records(range(120), 1000, START + HOUR, server_name="lost.example")))
    time.sleep(FAILURE_DETECTION_DELAY)
    paths = cluster.data_directory.glob("node-?/storage/log/*.segment")
    indexes = {int(path.parents[2].name[5:]) for path in paths if b"lost.example" in path.read_bytes()}
    assert len(indexes) == 2
    cluster.destroy_nodes(*indexes)
    cluster.wait_until_down(*indexes)
    cluster.release_lost_data(*indexes)
    assert_later_hour_is_complete(cluster, START + 5 * HOUR)
