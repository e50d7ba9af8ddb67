"""The marks of a watched directory cover the times of the input that it has rejected, and no other months."""

import gzip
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


def pipe_records(cluster: Cluster, records: list[Record]) -> None:
    cluster.run_tap("--stdin", "--max-delay", "1d", stdin=encode_csv(records).decode())


def test_piped_row_with_surplus_field_marks_its_own_intervals(cluster: Cluster) -> None:
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv(RECORDS[:100]))
    invalid = build_record(START + 25 * 60, 9_000_000, duration=30 * 60, content_type="text/html, text/html")
    pipe_records(cluster, [*RECORDS[100:110], invalid, *RECORDS[110:]])
    cluster.publish_hours()
    partial_minutes = {minute for minute, coverage, _ in list_samples(cluster) if coverage == "partial"}
    assert partial_minutes >= set(range(25, 55, 5))


@pytest.mark.parametrize("route", ["watch", "pipe"])
def test_row_without_times_beside_old_record_marks_only_its_neighbours(cluster: Cluster, route: str) -> None:
    cluster.start_nodes()
    times = range(START - DAY, START, INTERVAL)
    cluster.send_file("days.csv", encode_csv([build_record(time, RECORD_BYTES) for time in times]))
    extra_records = [RECORDS[0] | {"start": "never", "end": "never"}, build_record(UNSET_CLOCK_TIME, RECORD_BYTES)]
    if route == "watch":
        watch_last_rotation(cluster, *extra_records)
    else:
        pipe_records(cluster, [*RECORDS[100:110], *extra_records, *RECORDS[110:]])
    cluster.publish_hours(timeout=100)
    assert cluster.is_complete(start=START - DAY, end=START - 2 * HOUR)
    assert (55, "partial", INTERVAL_BYTES) in list_samples(cluster)


@pytest.mark.parametrize("is_padded", [False, True], ids=["separator", "padded-rows"])
def test_thousands_separator_before_empty_column_is_refused(cluster: Cluster, is_padded: bool) -> None:
    """If all rows have a blank surplus field, the same row has 1 byte and the note 200."""
    cluster.start_nodes()
    prefix = f"{START},{START},udp,192.0.2.1,1000,198.51.100.1,53"
    rows = [f"{prefix},500,{',' * is_padded}", f"{prefix},1,200,"]
    content = "\n".join(["start,end,protocol,src_ip,src_port,dst_ip,dst_port,bytes,note", *rows, ""])
    result = cluster.send_file("flows.csv", content.encode(), check=False)
    assert (result.returncode == 0) == is_padded, result.stderr
    assert ("expected 9 fields" in result.stderr) != is_padded


@pytest.mark.parametrize("is_deleted", [False, True], ids=["decompressed", "deleted"])
def test_decompressed_refused_file_keeps_its_marks_until_it_is_deleted(cluster: Cluster, is_deleted: bool) -> None:
    cluster.start_nodes()
    invalid_content = gzip.compress(encode_csv(RECORDS).replace(b"start", b"begin"))
    tap = watch_files(cluster, {"probe1.csv": encode_csv(RECORDS), "probe2.csv.gz": invalid_content})

    def send_next_file(index: int) -> None:
        path = cluster.add_watched_file(f"{index}.csv", encode_csv([build_record(START + HOUR + index, RECORD_BYTES)]))
        cluster.wait_until(lambda: not path.exists(), "the file to be sent")

    subprocess.run(["gunzip", cluster.watched_directory / "refused/probe2.csv.gz"], check=True)
    send_next_file(0)
    if is_deleted:
        (cluster.watched_directory / "refused/probe2.csv").unlink()
        send_next_file(1)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert cluster.is_complete() == is_deleted
