"""The intervals next to a missing file of nfdump are partial, whatever else the link has received."""

from collections import Counter
from collections.abc import Iterable, Sequence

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
    format_time,
)
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact

ACTIVE_TIMEOUT = 60
RECORD_BYTES = 6000
INTERVAL_BYTES = INTERVAL * RECORD_BYTES
MISSING_INDEX = 6
ALL_INDEXES = list(range(13))
OTHER_INDEXES = [index for index in ALL_INDEXES if index != MISSING_INDEX]
# The period of a 32-bit uptime in milliseconds, by which nfcapd misdates a record at its wrap.
UPTIME_PERIOD = 2**32 // 1000


def write_file(cluster: Cluster, index: int, extra_rows: Sequence[Record] = (), is_idle: bool = False) -> str:
    """Writes the rotation `index` after START, with one row per second, named as in the manual's recipe."""
    start = START + index * INTERVAL
    ends = [] if is_idle else range(start, start + INTERVAL)
    rows = [build_nfdump_row(end - ACTIVE_TIMEOUT, end, RECORD_BYTES, build_key(end % DAY)) for end in ends]
    content = encode_nfdump([*rows, *extra_rows]) if rows else b"[\nNo matching flows\n]\n"
    return cluster.write_file(format_time(start)[11:16].replace(":", "") + ".json", content)


def build_extra_row(index: int, end: int) -> Record:
    """Returns a row of 40 bytes that ends at `end`, and that nfcapd has received during the rotation `index`."""
    received = format_time(START + index * INTERVAL + 100).replace("Z", ".000")
    return build_nfdump_row(end - 1, end, 40, build_key(1 << 20), received=received)


def send_files(cluster: Cluster, indexes: Iterable[int], extra_rows: dict[int, Record] | None = None) -> None:
    extra_rows = extra_rows or {}
    names = [write_file(cluster, index, [extra_rows[index]] if index in extra_rows else []) for index in indexes]
    cluster.run_tap("--time-zone", "UTC", *names)


def start_cluster(cluster: Cluster, is_declared: bool = True) -> None:
    cluster.start_nodes()
    if is_declared:
        cluster.declare_exporter(file_period="5m")


@pytest.mark.parametrize("is_withdrawn", [False, True], ids=["control", "withdrawn"])
def test_file_that_is_not_resent_after_withdrawal_is_marked(cluster: Cluster, is_withdrawn: bool) -> None:
    start_cluster(cluster)
    if is_withdrawn:
        send_files(cluster, ALL_INDEXES)
        time_range = ["--from", START, "--to", START + HOUR]
        cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    send_files(cluster, OTHER_INDEXES)
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


@pytest.mark.parametrize("hours", [[-3], [-3, 4]], ids=["control", "backfill"])
def test_missing_file_between_other_input_is_marked(cluster: Cluster, hours: list[int]) -> None:
    start_cluster(cluster)
    for hour in hours:
        cluster.send_file(f"probe{hour}.csv", encode_csv([build_record(START + hour * HOUR, 1000)]))
    send_files(cluster, OTHER_INDEXES)
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


@pytest.mark.parametrize("router_count", [2, 170], ids=["control", "over-2048-entries"])
def test_missing_file_between_unlisted_files_is_marked(cluster: Cluster, router_count: int) -> None:
    """Each router of a file takes one entry. One router reaches the limit after a week of 5-minute files."""
    start_cluster(cluster)
    names = []
    for index in [-24, *range(24, 38)]:
        end = START + index * INTERVAL + 100
        rows = [
            build_nfdump_row(end - 1, end, 1000, build_key(router), ip4_router=f"192.0.2.{router + 1}")
            for router in range(router_count)
        ]
        names.append(cluster.write_file(f"routers{index + 100}.json", encode_nfdump(rows)))
    cluster.run_tap("--time-zone", "UTC", *names)
    send_files(cluster, OTHER_INDEXES)
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


@pytest.mark.parametrize("is_idle", [False, True], ids=["control", "idle-yesterday"])
def test_idle_file_of_previous_day_does_not_replace_missing_one(cluster: Cluster, is_idle: bool) -> None:
    start_cluster(cluster)
    indexes = [index - DAY // INTERVAL for index in ALL_INDEXES]
    names = [write_file(cluster, index, is_idle=is_idle and index == indexes[MISSING_INDEX]) for index in indexes]
    cluster.run_tap("--time-zone", "UTC", *names)
    send_files(cluster, OTHER_INDEXES)
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


@pytest.mark.parametrize("age", [10, 600], ids=["control", "idle-flow"])
def test_row_of_idle_flow_does_not_shorten_mark(cluster: Cluster, age: int) -> None:
    start_cluster(cluster)
    index = MISSING_INDEX + 1
    end = START + index * INTERVAL + 100 - age
    send_files(cluster, OTHER_INDEXES, {index: build_extra_row(index, end)})
    expected_bytes = Counter(dict.fromkeys(range(0, 60, 5), INTERVAL_BYTES))
    expected_bytes[(end - START) // INTERVAL * 5] += 40
    assert_measured_intervals_exact(cluster, expected_bytes)


@pytest.mark.parametrize(
    ("index", "offset"),
    [(14, 0), (14, -2 * HOUR), (-2, UPTIME_PERIOD)],
    ids=["control", "old-row-in-later-file", "future-row-in-earlier-file"],
)
def test_misdated_row_does_not_remove_marks_of_other_files(cluster: Cluster, index: int, offset: int) -> None:
    start_cluster(cluster, is_declared=False)
    row = build_extra_row(index, START + index * INTERVAL + 90 + offset)
    send_files(cluster, [-3, -2, -1, *OTHER_INDEXES, 13, 14], {index: row})
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


@pytest.mark.parametrize("gap_count", [10, 17], ids=["control", "17-gaps"])
def test_missing_file_before_many_later_gaps_is_marked(cluster: Cluster, gap_count: int) -> None:
    start_cluster(cluster)
    send_files(cluster, [index for index in range(24, 26 + 5 * gap_count) if index % 5 != 3])
    send_files(cluster, OTHER_INDEXES)
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


@pytest.mark.parametrize("gap_count", [10, 17], ids=["control", "17-gaps"])
def test_late_files_lift_all_marks(cluster: Cluster, gap_count: int) -> None:
    start_cluster(cluster)
    indexes = range(8 + 5 * (gap_count - 1) + 2)
    missing_indexes = indexes[MISSING_INDEX::5]
    send_files(cluster, [index for index in indexes if index not in missing_indexes])
    send_files(cluster, missing_indexes)
    assert_exact_and_complete(cluster, INTERVAL_BYTES)


def withdraw_hour(cluster: Cluster) -> None:
    time_range = ["--from", START, "--to", START + HOUR]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")


@pytest.mark.parametrize("missing_index", [0, MISSING_INDEX, 12], ids=["first", "middle", "last"])
@pytest.mark.parametrize("is_declared", [False, True], ids=["undeclared", "declared"])
def test_omitted_file_lifts_its_mark_when_it_is_resent(cluster: Cluster, is_declared: bool, missing_index: int) -> None:
    start_cluster(cluster, is_declared)
    send_files(cluster, ALL_INDEXES)
    withdraw_hour(cluster)
    send_files(cluster, [index for index in ALL_INDEXES if index != missing_index])
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)
    send_files(cluster, [missing_index])
    assert_exact_and_complete(cluster, INTERVAL_BYTES)


def send_router_files(cluster: Cluster, router: int, indexes: Iterable[int]) -> None:
    names = []
    for index in indexes:
        ends = range(START + index * INTERVAL + 5, START + (index + 1) * INTERVAL, 10)
        columns = {"ip4_router": f"192.0.2.{router}"}
        rows = [build_nfdump_row(end - 1, end, 1000, build_key(router * DAY + end % DAY), **columns) for end in ends]
        names.append(cluster.write_file(f"router{router}-{index + 100}.json", encode_nfdump(rows)))
    cluster.run_tap("--time-zone", "UTC", *names)


@pytest.mark.parametrize("last_index", [11, 14], ids=["last-hour", "later-files"])
def test_router_that_is_not_resent_is_marked(cluster: Cluster, last_index: int) -> None:
    start_cluster(cluster)
    for router in (1, 2):
        send_router_files(cluster, router, range(-4, last_index + 1))
    withdraw_hour(cluster)
    send_router_files(cluster, 1, range(12))
    assert_measured_intervals_exact(cluster, 60_000)
    assert cluster.is_complete(start=START - 4 * INTERVAL, end=START)
    send_router_files(cluster, 2, range(12))
    assert_exact_and_complete(cluster, 60_000)


def test_withdrawn_router_of_other_link_is_not_missing(cluster: Cluster) -> None:
    start_cluster(cluster)
    for router in (1, 2):
        send_router_files(cluster, router, range(12))
    withdraw_hour(cluster)
    send_router_files(cluster, 1, range(12))
    assert_exact_and_complete(cluster, 30_000)


def test_idle_file_of_next_day_does_not_replace_missing_one(cluster: Cluster) -> None:
    start_cluster(cluster)
    send_files(cluster, OTHER_INDEXES)
    indexes = [index + DAY // INTERVAL for index in ALL_INDEXES]
    names = [write_file(cluster, index, is_idle=index == indexes[MISSING_INDEX]) for index in indexes]
    cluster.run_tap("--time-zone", "UTC", *names)
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


@pytest.mark.parametrize("is_late", [False, True], ids=["in-order", "late"])
def test_idle_files_of_two_days_leave_no_mark(cluster: Cluster, is_late: bool) -> None:
    start_cluster(cluster)
    for first_index in (-DAY // INTERVAL, 0):
        offsets = [*OTHER_INDEXES, MISSING_INDEX] if is_late else ALL_INDEXES
        names = [write_file(cluster, first_index + offset, is_idle=offset == MISSING_INDEX) for offset in offsets]
        cluster.run_tap("--time-zone", "UTC", *names)
    send_files(cluster, [MISSING_INDEX - 1])
    cluster.publish_hours()
    assert cluster.is_complete(start=START - DAY, end=START - DAY + HOUR)
    assert cluster.is_complete(start=START, end=START + HOUR)


def test_other_input_lifts_only_its_own_end_of_gap(cluster: Cluster) -> None:
    """CSV replaces the second of three missing files."""
    start_cluster(cluster)
    send_files(cluster, [index for index in ALL_INDEXES if index not in (5, 6, 7)])
    ends = range(START + 6 * INTERVAL, START + 7 * INTERVAL)
    records = [build_record(end - 60, RECORD_BYTES, build_key(end % DAY), duration=60) for end in ends]
    cluster.send_file("other.csv", encode_csv(records))
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)
