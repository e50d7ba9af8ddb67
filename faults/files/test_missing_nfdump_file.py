"""An interval that lacks a rotated file of nfdump is not measured."""

from collections.abc import Iterable
from datetime import UTC, datetime
from string import ascii_lowercase

import pytest

from cluster_driver import Cluster
from flow_encoding import (
    INTERVAL,
    START,
    build_key,
    build_nfdump_row,
    build_record,
    encode_csv,
    encode_nfdump,
    format_time,
)
from interval_checker import assert_measured_intervals_exact, list_samples
from test_sampled_file_order import withdraw_intervals
from test_upgraded_ledger import start_release, upgrade_cluster

ACTIVE_TIMEOUT = 60
RECORD_BYTES = 6000
MISSING_INDEX = 6
OTHER_INDEXES = [index for index in range(13) if index != MISSING_INDEX]
NAME_FORMATS = pytest.mark.parametrize("name_format", ["{:02}.json", "nfcapd.%Y%m%d%H%M", "%H%M.json", "r1-%H%M%S"])


def list_ends(index: int) -> range:
    return range(START + index * INTERVAL, START + (index + 1) * INTERVAL)


def format_name(name_format: str, index: int) -> str:
    """The names have a local time in which file 3 begins at midnight."""
    return datetime.fromtimestamp(86_400 + (index - 3) * INTERVAL, UTC).strftime(name_format).format(index)


def write_rows(cluster: Cluster, name: str, ends: Iterable[int]) -> str:
    rows = [build_nfdump_row(end - ACTIVE_TIMEOUT, end, RECORD_BYTES, build_key(end - START)) for end in ends]
    return cluster.write_file(name, encode_nfdump(rows) if rows else b"[\nNo matching flows\n]\n")


def send_files(cluster: Cluster, indexes: Iterable[int], name_format: str = "{:02}.json") -> None:
    """The collector receives a record in every second. The first ones of a file begin in the previous interval."""
    names = [write_rows(cluster, format_name(name_format, index), list_ends(index)) for index in indexes]
    cluster.run_tap("--time-zone", "UTC", *names)


def list_partial_minutes(cluster: Cluster) -> list[int]:
    return [minute for minute, coverage, _ in list_samples(cluster) if coverage == "partial"]


@NAME_FORMATS
def test_interval_of_missing_nfdump_file_is_marked(cluster: Cluster, name_format: str) -> None:
    cluster.start_nodes()
    send_files(cluster, OTHER_INDEXES, name_format)
    assert_measured_intervals_exact(cluster, INTERVAL * RECORD_BYTES)
    assert list_partial_minutes(cluster) == [25, 30]


@pytest.mark.parametrize("remedy", ["late-file", "other-name", "csv", "withdrawal"])
def test_missing_records_lift_mark(cluster: Cluster, remedy: str) -> None:
    cluster.start_nodes()
    send_files(cluster, OTHER_INDEXES)
    if remedy == "withdrawal":
        withdraw_intervals(cluster, range(5, 7))
        send_files(cluster, [5, 7, MISSING_INDEX])
    elif remedy == "csv":
        records = [
            build_record(end - ACTIVE_TIMEOUT, RECORD_BYTES, build_key(end - START), duration=ACTIVE_TIMEOUT)
            for end in list_ends(MISSING_INDEX)
        ]
        cluster.send_file("other.csv", encode_csv(records))
    else:
        send_files(cluster, [MISSING_INDEX], "{:02}.json" if remedy == "late-file" else "recovered.json")
    assert_measured_intervals_exact(cluster, INTERVAL * RECORD_BYTES)
    assert list_partial_minutes(cluster) == []


def test_resent_neighbours_restore_withdrawn_mark(cluster: Cluster) -> None:
    cluster.start_nodes()
    send_files(cluster, OTHER_INDEXES)
    withdraw_intervals(cluster, range(5, 7))
    send_files(cluster, [5, 7])
    assert_measured_intervals_exact(cluster, INTERVAL * RECORD_BYTES)


@NAME_FORMATS
def test_complete_series_of_idle_link_has_no_mark(cluster: Cluster, name_format: str) -> None:
    """Each file has one row, except for an empty one."""
    cluster.start_nodes()
    names = [
        write_rows(cluster, format_name(name_format, index), [list_ends(index)[100]] * (index != MISSING_INDEX))
        for index in range(12)
    ]
    cluster.run_tap("--time-zone", "UTC", *names)
    cluster.publish_hours()
    assert list_partial_minutes(cluster) == []


def test_files_from_before_upgrade_are_not_missing(cluster: Cluster) -> None:
    start_release(cluster, "SPLITPATH_0_3_BINARY")
    send_files(cluster, range(8))
    upgrade_cluster(cluster)
    send_files(cluster, [*range(8, 13), 1])
    cluster.publish_hours()
    assert list_partial_minutes(cluster) == []


@pytest.mark.parametrize("name_format", ["{:02}-r1.ip4.json", "%F_%H-%M-%S.v2", "%H:%M.json", "nfcapd.%Y%m%d%H%M-0500"])
@pytest.mark.parametrize("is_missing", [False, True], ids=["control", "missing"])
def test_varying_part_of_name_is_found(cluster: Cluster, name_format: str, is_missing: bool) -> None:
    """V6: each file has one export, so only the names show that the series is complete."""
    cluster.start_nodes()
    indexes = OTHER_INDEXES if is_missing else range(13)
    # The dates are in 2027.
    times = {index: datetime.fromtimestamp(1_799_452_800 + (index - 3) * INTERVAL, UTC) for index in indexes}
    names = [
        write_rows(cluster, f"{time:{name_format}}".format(index), list_ends(index)[100:110])
        for index, time in times.items()
    ]
    cluster.run_tap("--time-zone", "UTC", *names)
    cluster.publish_hours()
    assert list_partial_minutes(cluster) == [25, 35] * is_missing


def test_missing_file_beside_file_of_idle_link_is_marked(cluster: Cluster) -> None:
    cluster.start_nodes()
    names = [write_rows(cluster, f"{index}.json", list_ends(index) if index != 5 else []) for index in OTHER_INDEXES]
    cluster.run_tap("--time-zone", "UTC", *names)
    cluster.publish_hours()
    assert 30 in list_partial_minutes(cluster)


def test_gap_between_two_files_is_marked(cluster: Cluster) -> None:
    """N457: two names show no least step."""
    cluster.start_nodes()
    send_files(cluster, [5, 7], "nfcapd.%Y%m%d%H%M")
    cluster.publish_hours()
    assert list_partial_minutes(cluster) == [25, 30]


@pytest.mark.parametrize("name_format", ["{}.json", "alphabetic"])
@pytest.mark.parametrize("case", ["complete", "idle-link", "missing", "every-second-missing"])
def test_declared_period_needs_one_file(cluster: Cluster, name_format: str, case: str) -> None:
    """N457: each file has one row, which ends 10 s before the period in which the collector receives it."""
    cluster.start_nodes()
    cluster.declare_exporter(file_period="5m")
    indexes = {"missing": OTHER_INDEXES, "every-second-missing": range(0, 13, 2)}.get(case, range(13))
    names = []
    for file_number, index in enumerate(indexes):
        name = ascii_lowercase[file_number] if name_format == "alphabetic" else name_format.format(file_number)
        end = list_ends(index)[0] - 10
        row = build_nfdump_row(end, end, RECORD_BYTES, build_key(index), received=format_time(end + 15))
        is_idle = case == "idle-link" and index == MISSING_INDEX
        names.append(write_rows(cluster, name, []) if is_idle else cluster.write_file(name, encode_nfdump([row])))
    cluster.run_tap("--time-zone", "UTC", *names)
    cluster.publish_hours()
    expected = {"missing": [20, 30], "every-second-missing": list(range(5, 60, 10))}.get(case, [])
    assert list_partial_minutes(cluster) == expected
