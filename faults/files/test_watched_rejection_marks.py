"""The marks of a watched directory cover the times of the input that it has rejected, and no other months."""

import subprocess
from collections.abc import Mapping

import pytest

from cluster_driver import Cluster, LiveTap, poll_until
from flow_encoding import DAY, HOUR, INTERVAL, START, Record, build_key, build_record, encode_csv
from interval_checker import assert_measured_intervals_exact, list_samples

RECORD_BYTES = 1000
RECORDS = [
    build_record(START + 30 * index, RECORD_BYTES, build_key(index), content_type="text/html") for index in range(120)
]
INTERVAL_BYTES = 10 * RECORD_BYTES
# The date of a device that has not set its clock yet.
UNSET_CLOCK_TIME = 946_684_900


def watch_files(cluster: Cluster, files: Mapping[str, bytes]) -> LiveTap:
    paths = [cluster.add_watched_file(name, content) for name, content in files.items()]
    tap = cluster.start_tap("--watch", "watched")
    cluster.wait_until(lambda: not any(path.exists() for path in paths), "the files to be moved")
    return tap


def watch_last_rotation(cluster: Cluster, *extra_records: Record) -> None:
    """Sends the hour's last 10 minutes, with `extra_records` in their middle."""
    watch_files(cluster, {"last.csv": encode_csv([*RECORDS[100:110], *extra_records, *RECORDS[110:]])}).stop_process()


@pytest.mark.parametrize(
    "columns",
    [{"bytes": "12k"}, {"content_type": "text/html, text/html"}],
    ids=["control", "unquoted-comma"],
)
def test_rejected_row_marks_its_own_intervals(cluster: Cluster, columns: dict[str, str]) -> None:
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv(RECORDS[:100]))
    watch_last_rotation(cluster, build_record(START + 25 * 60, 9_000_000, duration=30 * 60) | columns)
    cluster.publish_hours()
    partial_minutes = {minute for minute, coverage, _ in list_samples(cluster) if coverage == "partial"}
    assert partial_minutes >= set(range(25, 55, 5))


@pytest.mark.parametrize("start", [START + 3100, UNSET_CLOCK_TIME], ids=["control", "year-2000"])
def test_rejected_row_beside_old_record_leaves_earlier_days_complete(cluster: Cluster, start: int) -> None:
    cluster.start_nodes()
    times = range(START - 2 * DAY, START, INTERVAL)
    cluster.send_file("days.csv", encode_csv([build_record(time, RECORD_BYTES) for time in times]))
    watch_last_rotation(
        cluster,
        build_record(START + 3200, RECORD_BYTES, content_type="text/html, text/html"),
        build_record(start, RECORD_BYTES),
    )
    cluster.publish_hours(timeout=100)
    assert cluster.is_complete(start=START - 2 * DAY, end=START - 2 * HOUR)


@pytest.mark.parametrize("options", [["--keep"], []], ids=["control", "compressed"])
def test_compressed_refused_file_keeps_its_marks(cluster: Cluster, options: list[str]) -> None:
    cluster.start_nodes()
    invalid_content = encode_csv(RECORDS[1::2]).replace(b"start", b"begin")
    tap = watch_files(cluster, {"probe1.csv": encode_csv(RECORDS[::2]), "probe2.csv": invalid_content})
    subprocess.run(["gzip", *options, cluster.watched_directory / "refused/probe2.csv"], check=True)
    # The tap decides the marks before each listing of the directory.
    path = cluster.add_watched_file("next.csv", encode_csv([build_record(START + HOUR, RECORD_BYTES)]))
    assert poll_until(lambda: not path.exists(), 40)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)
