"""Files with interim records count once and in their own intervals, however they are cut and ordered."""

from collections import Counter

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter, build_flow, build_key, build_nfdump_row, encode_nfdump
from interval_checker import assert_measured_intervals_exact

KEYS = [build_key(index) for index in range(6)]
# The bytes of each flow by minute, with a burst in the interval at minute 15.
MINUTE_BYTES = [1000 + minute + 50_000 * (15 <= minute < 20) for minute in range(60)]
EXPECTED_BYTES = Counter({minute: len(KEYS) * sum(MINUTE_BYTES[minute : minute + 5]) for minute in range(0, 60, 5)})
CONSECUTIVE_FILES = [range(15), range(15, 20), range(20, 40), range(40, 60)]


def send_files(cluster: Cluster, file_format: str, files: list[range], has_totals: bool = False) -> list[int]:
    """Sends one file for each range of minutes, and returns the exit statuses. Every record starts at START."""
    cluster.start_nodes()
    exporter, messages, rows = Exporter(), [], []
    for minute in range(60):
        byte_count = sum(MINUTE_BYTES[: minute + 1]) if has_totals else MINUTE_BYTES[minute]
        end = START + 60 * (minute + 1)
        flows = [build_flow(byte_count, key, START, end - START) for key in KEYS]
        messages.append(exporter.encode_records(*flows, export_time=end + 1))
        rows.append([build_nfdump_row(START, end, byte_count, key) for key in KEYS])
    options = ["--running-totals"] * has_totals + ["--time-zone", "UTC"] * (file_format == "nfdump")
    statuses = []
    for index, minutes in enumerate(files):
        if file_format == "nfdump":
            content = encode_nfdump([row for minute in minutes for row in rows[minute]])
        else:
            content = b"".join(messages[minute] for minute in minutes)
        statuses.append(cluster.send_file(f"flows-{index}", content, *options, check=False).returncode)
    return statuses


@pytest.mark.parametrize("case", ["control", "ipfix", "nfdump"])
def test_overlapping_files_with_repeated_starts_count_once(cluster: Cluster, case: str) -> None:
    overlap = 0 if case == "control" else 2
    statuses = send_files(cluster, case, [range(20 + overlap), range(20, 40 + overlap), range(40, 60)])
    cluster.publish_hours()
    assert cluster.get_total_bytes() <= EXPECTED_BYTES.total()
    if not any(statuses):
        assert_measured_intervals_exact(cluster, EXPECTED_BYTES)


@pytest.mark.parametrize("case", ["control", "ipfix", "nfdump"])
def test_merged_file_with_repeated_starts_is_accepted(cluster: Cluster, case: str) -> None:
    third_file = range(20, 30) if case == "control" else range(30)
    assert send_files(cluster, case, [range(10), range(10, 20), third_file, range(30, 60)]) == [0] * 4
    assert_measured_intervals_exact(cluster, EXPECTED_BYTES)


@pytest.mark.parametrize(
    ("file_format", "order", "has_totals"),
    [
        pytest.param("nfdump", [0, 1, 2, 3], True, id="control"),
        pytest.param("ipfix", [3, 2, 1, 0], True, id="ipfix-totals-newest-first"),
        pytest.param("nfdump", [0, 2, 1, 3], True, id="nfdump-totals-late-file"),
        pytest.param("ipfix", [0, 2, 1, 3], False, id="ipfix-repeated-starts-late-file"),
    ],
)
def test_reordered_interim_files_are_exact_or_marked(
    cluster: Cluster, file_format: str, order: list[int], has_totals: bool
) -> None:
    if not any(send_files(cluster, file_format, [CONSECUTIVE_FILES[index] for index in order], has_totals)):
        assert_measured_intervals_exact(cluster, EXPECTED_BYTES)


@pytest.mark.parametrize("has_totals", [True, False], ids=["totals", "repeated-starts"])
@pytest.mark.parametrize("file_format", ["ipfix", "nfdump"])
def test_overlapping_files_leave_no_mark(cluster: Cluster, file_format: str, has_totals: bool) -> None:
    assert send_files(cluster, file_format, [range(27), range(18, 60), range(5, 31)], has_totals) == [0] * 3
    assert_measured_intervals_exact(cluster, EXPECTED_BYTES)
    assert cluster.is_complete()
