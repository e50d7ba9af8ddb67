"""One row with an unusual time neither hides the gap between two piped runs, nor discards the totals of other flows."""

from collections import Counter

import pytest

from cluster_driver import Cluster
from flow_encoding import (
    DAY,
    HOUR,
    INTERVAL,
    START,
    Record,
    build_key,
    build_nfdump_row,
    build_record,
    encode_csv,
    encode_nfdump,
)
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact

RECORD_BYTES = 1000
RECORDS = [build_record(START + second, RECORD_BYTES, build_key(second)) for second in range(HOUR)]
# The seconds of the hour whose records no run delivers. They cross the boundary between two intervals.
GAP = range(28 * 60, 32 * 60)
FLOW_COUNT = 10
MINUTE_BYTES = 6000


def pipe_text(cluster: Cluster, content: bytes, *options: str) -> None:
    cluster.run_tap("--stdin", "--max-delay", "1d", *options, stdin=content.decode())


@pytest.mark.parametrize(
    ("is_in_first_run", "offset"),
    [(True, -10), (True, -HOUR - 60), (True, 8 * HOUR), (False, -180), (True, 20 * 60), (False, 8 * HOUR)],
    ids=["control", "old-last-row", "future-last-row", "idle-first-row", "early-last-row", "future-first-row"],
)
def test_gap_between_runs_is_marked(cluster: Cluster, is_in_first_run: bool, offset: int) -> None:
    """The extra row is next to the gap. It has ended `offset` seconds after the rows beside it."""
    cluster.start_nodes()
    runs = [RECORDS[: GAP.start], RECORDS[GAP.stop :]]
    second = (GAP.start if is_in_first_run else GAP.stop) + offset
    extra_record = build_record(START + second, RECORD_BYTES, build_key(1 << 20))
    if is_in_first_run:
        runs[0].append(extra_record)
    else:
        runs[1].insert(0, extra_record)
    for records in runs:
        pipe_text(cluster, encode_csv(records))
    expected_bytes = Counter(dict.fromkeys(range(0, 60, 5), INTERVAL * RECORD_BYTES))
    expected_bytes[second // INTERVAL * 5] += RECORD_BYTES
    assert_measured_intervals_exact(cluster, expected_bytes)


def build_total_rows(index: int) -> list[Record]:
    """Returns each flow's running total after each minute of the interval `index`."""
    return [
        build_nfdump_row(START, START + minute * 60, minute * MINUTE_BYTES, build_key(flow), in_packets=6 * minute)
        for minute in range(5 * index + 1, 5 * index + 6)
        for flow in range(FLOW_COUNT)
    ]


@pytest.mark.parametrize(
    ("route", "offsets"),
    [("pipe", []), ("pipe", [8 * HOUR]), ("files", [10 * DAY]), ("files", [10 * DAY, 20 * DAY])],
    ids=["control", "pipe-one-row", "control-files-one-row", "files-two-rows"],
)
def test_future_rows_of_nfdump_keep_totals_of_other_flows(cluster: Cluster, route: str, offsets: list[int]) -> None:
    cluster.start_nodes()
    cluster.declare_exporter(active_timeout="60s", counters="totals", is_continuous=False)
    for index in range(12):
        rows = build_total_rows(index)
        if index == 2:
            times = [START + offset for offset in offsets]
            rows[20:20] = [build_nfdump_row(time, time + 1, 40, build_key(1 << 20)) for time in times]
        if route == "pipe":
            pipe_text(cluster, encode_nfdump(rows), "--time-zone", "UTC")
        else:
            cluster.send_file(f"{index:02}.json", encode_nfdump(rows), "--time-zone", "UTC")
    assert_exact_and_complete(cluster, 5 * FLOW_COUNT * MINUTE_BYTES)
