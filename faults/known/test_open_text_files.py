"""The remainders of TF8, TF9, TF10 and TF12, which are expected to fail."""

import tarfile

from cluster_driver import Cluster
from flow_encoding import (
    DAY,
    HOUR,
    INTERVAL,
    START,
    build_key,
    build_nfdump_row,
    build_record,
    encode_csv,
    encode_nfdump,
)
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact
from test_misdated_piped_rows import FLOW_COUNT, MINUTE_BYTES, build_total_rows, pipe_text
from test_watched_rejection_marks import INTERVAL_BYTES, RECORD_BYTES, RECORDS, watch_files, watch_last_rotation


def test_thousands_separator_in_first_row_is_refused(cluster: Cluster) -> None:
    cluster.start_nodes()
    prefix = f"{START},{START},udp,192.0.2.1,1000,198.51.100.1,53"
    content = f"start,end,protocol,src_ip,src_port,dst_ip,dst_port,bytes,note\n{prefix},1,200,\n{prefix},500,\n"
    assert cluster.send_file("flows.csv", content.encode(), check=False).returncode != 0


def test_future_first_row_of_link_keeps_totals_of_other_flows(cluster: Cluster) -> None:
    cluster.start_nodes()
    cluster.declare_exporter(active_timeout="60s", counters="totals", is_continuous=False)
    future_row = build_nfdump_row(START + 8 * HOUR, START + 8 * HOUR + 1, 40, build_key(1 << 20))
    for index in range(12):
        rows = [future_row] * (index == 0) + build_total_rows(index)
        pipe_text(cluster, encode_nfdump(rows), "--time-zone", "UTC")
    assert_exact_and_complete(cluster, 5 * FLOW_COUNT * MINUTE_BYTES)


def test_archived_refused_file_keeps_its_marks(cluster: Cluster) -> None:
    cluster.start_nodes()
    invalid_content = encode_csv(RECORDS[1::2]).replace(b"start", b"begin")
    tap = watch_files(cluster, {"probe1.csv": encode_csv(RECORDS[::2]), "probe2.csv": invalid_content})
    refused_path = cluster.watched_directory / "refused/probe2.csv"
    with tarfile.open(refused_path.with_name("archive.tar"), "w") as archive:
        archive.add(refused_path, refused_path.name)
    # A second link keeps the inode from being reused by the next file.
    (cluster.watched_directory / ".inode").hardlink_to(refused_path)
    refused_path.unlink()
    path = cluster.add_watched_file("next.csv", encode_csv([build_record(START + HOUR, RECORD_BYTES)]))
    cluster.wait_until(lambda: not path.exists(), "the file to be sent")
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


def test_row_without_times_beside_record_of_last_month_marks_only_its_neighbours(cluster: Cluster) -> None:
    cluster.start_nodes()
    times = range(START - DAY, START, INTERVAL)
    cluster.send_file("days.csv", encode_csv([build_record(time, RECORD_BYTES) for time in times]))
    undated_record = RECORDS[0] | {"start": "never", "end": "never"}
    watch_last_rotation(cluster, undated_record, build_record(START - 2 * DAY, RECORD_BYTES))
    cluster.publish_hours(timeout=100)
    assert cluster.is_complete(start=START - DAY, end=START - 2 * HOUR)
