"""A cluster that an input has stopped under 0.3.0 continues after the upgrade, with nothing lost."""

import os
import time

import pytest

from cluster_driver import Cluster
from flow_encoding import DAY, HOUR, INTERVAL, START, build_key, build_record, build_records, encode_csv, format_time
from test_future_record_retention import (
    DISK_MIB,
    FIRST_START,
    NINE_FUTURE_STARTS,
    RECORD_COUNT,
    get_log_bytes,
    send_interval,
)


def start_previous_release(cluster: Cluster, *tap_names: str) -> str:
    """Returns the path of the current binary."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_3_BINARY") or pytest.skip("SPLITPATH_0_3_BINARY is not set")
    cluster.start_nodes(*tap_names)
    return current_binary


def upgrade_nodes(cluster: Cluster, binary: str) -> None:
    cluster.stop_nodes()
    cluster.binary = binary
    cluster.start_nodes()
    cluster.wait_until(lambda: not cluster.run_command("nodes", "finish-upgrade", check=False).returncode, "upgrade")


@pytest.mark.slow
def test_reports_continue_after_rejected_records(cluster: Cluster) -> None:
    """The invalid rows mark 25 years."""
    current_binary = start_previous_release(cluster, "a", "b")
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000, START - HOUR)), name="b")
    cluster.publish_hours(START)
    records = [build_record(START - (index + 1) * 31 * DAY, -1, build_key(index), 31 * DAY) for index in range(300)]
    cluster.watch_files({"invalid.csv": encode_csv(records)})
    time.sleep(3)
    upgrade_nodes(cluster, current_binary)
    cluster.send_file("second.csv", encode_csv(build_records(range(120), 2000)), name="b")
    for name in cluster.tap_names:
        cluster.run_command("tap", "--name", name, "--until", format_time(START + HOUR + 30))
    cluster.wait_until_published(timeout=120)
    print(cluster.get_peak_memory_mib())
    assert cluster.get_peak_memory_mib() < 512
    (report,) = cluster.query_json("report", "--hour", START)
    assert report["total_bytes"] == 240_000
    # A later backfill of the marked time is partial.
    start = START - 1000 * DAY
    cluster.send_file("old.csv", encode_csv(build_records(range(120), 1000, start)))
    cluster.wait_until(lambda: cluster.get_hourly_bytes().get(start), "the backfill")
    assert not cluster.is_complete("a", start=start, end=start + HOUR)


@pytest.mark.slow
def test_saving_continues_after_future_records(cluster: Cluster) -> None:
    current_binary = start_previous_release(cluster)
    cluster.mount_node_disks(DISK_MIB, DISK_MIB, DISK_MIB)
    file_count = 0
    with pytest.raises(AssertionError, match="did not exit"):
        for file_count in range(500):
            send_interval(cluster, file_count, NINE_FUTURE_STARTS.get(file_count))
    full_log_bytes = get_log_bytes(cluster)
    upgrade_nodes(cluster, current_binary)
    # The owners store a checkpoint after 45 to 90 s.
    cluster.wait_until(lambda: get_log_bytes(cluster) < full_log_bytes / 2, "the deletion of the log", timeout=120)
    for index in range(file_count, file_count + 50):
        send_interval(cluster, index, None)
    cluster.publish_hours(FIRST_START + (file_count + 50) // 12 * 12 * INTERVAL + HOUR)
    assert cluster.get_total_bytes() == (file_count + 50) * RECORD_COUNT * 1000
