"""Irregular steps in the names of a complete series of nfdump files leave no mark."""

from datetime import datetime, timedelta

import pytest

from cluster_driver import Cluster
from flow_encoding import START
from test_missing_nfdump_file import list_ends, list_partial_minutes, write_rows


def format_times(first_time: str, name_format: str, minutes: list[int]) -> list[str]:
    return [f"{datetime.fromisoformat(first_time) + timedelta(minutes=minute):{name_format}}" for minute in minutes]


SPRING_MINUTES = [5 * index + 60 * (index >= 6) for index in range(12)]
AUTUMN_MINUTES = [5 * index - 60 * (index >= 6) for index in range(12)]
SERIES = {
    "spring": format_times("2027-03-28 01:30", "nfcapd.%Y%m%d%H%M", SPRING_MINUTES),
    "autumn": format_times("2027-10-31 02:30", "nfcapd.%Y%m%d%H%M", AUTUMN_MINUTES),
    "spring-time-of-day": format_times("2027-03-28 01:30", "%F_%H%M.json", SPRING_MINUTES),
    "autumn-time-of-day": format_times("2027-10-31 02:30", "%F_%H%M%S.json", AUTUMN_MINUTES),
    "year-end": format_times("2026-12-31 23:30", "nfcapd.%Y%m%d%H%M", list(range(0, 60, 5))),
    "month-end-of-dates": format_times("2027-02-23 00:00", "%Y%m%d.json", [1440 * index for index in range(12)]),
    "jitter": [f"flows-{1_799_421_030 + 300 * index + index * index % 3}.json" for index in range(12)],
}
series_names = pytest.mark.parametrize("names", SERIES.values(), ids=SERIES)


@series_names
def test_complete_series_with_one_export_per_file_has_no_mark(cluster: Cluster, names: list[str]) -> None:
    cluster.start_nodes()
    paths = [write_rows(cluster, name, list_ends(index)[100:110]) for index, name in enumerate(names)]
    cluster.run_tap("--time-zone", "UTC", *paths)
    cluster.publish_hours()
    assert list_partial_minutes(cluster) == []


@series_names
def test_missing_file_at_irregular_step_is_marked(cluster: Cluster, names: list[str]) -> None:
    cluster.start_nodes()
    paths = [write_rows(cluster, name, list_ends(index)) for index, name in enumerate(names) if index != 6]
    cluster.run_tap("--time-zone", "UTC", *paths)
    cluster.publish_hours()
    assert list_partial_minutes(cluster) == [25, 30]


@pytest.mark.parametrize("is_declared", [True, False], ids=["declared", "undeclared"])
def test_longer_rotation_has_no_mark(cluster: Cluster, is_declared: bool) -> None:
    """The rotation changes from 1 to 5 minutes, and the exporter is idle for 4 minutes afterwards.

    Without a declaration that equals missing files. A later declaration then lifts the marks with the next file.
    """
    cluster.start_nodes()
    minutes = [*range(10), *range(10, 65, 5)]
    paths = []
    for name, start, end in zip(
        format_times("2027-01-09 12:00", "nfcapd.%Y%m%d%H%M", minutes), minutes, minutes[1:], strict=False
    ):
        ends = [time for time in range(START + 60 * start, START + 60 * end) if not 31 * 60 <= time - START < 35 * 60]
        paths.append(write_rows(cluster, name, ends))
    if not is_declared:
        cluster.run_tap("--time-zone", "UTC", *paths[:-1])
        assert cluster.has_diagnostic("file_period.*exporters set")
        del paths[:-1]
    cluster.declare_exporter(file_period="1m")
    cluster.declare_exporter(start=START + 600, file_period="5m")
    cluster.run_tap("--time-zone", "UTC", *paths)
    cluster.publish_hours()
    assert list_partial_minutes(cluster) == []


def test_gap_beside_change_of_hour_is_marked(cluster: Cluster) -> None:
    """As a counter, the step from 1255 to 1300 equals that from 1300 to 1345."""
    cluster.start_nodes()
    names = format_times("2027-01-09 12:50", "%H%M.json", list(range(0, 60, 5)))
    cluster.run_tap("--time-zone", "UTC", *(write_rows(cluster, names[i], list_ends(i)) for i in (0, 1, 2, 11)))
    cluster.publish_hours()
    assert 50 in list_partial_minutes(cluster)
