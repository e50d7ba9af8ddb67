"""An nfdump file of length 0 marks its interval, and an empty marker file does not."""

import pytest

from cluster_driver import Cluster
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact
from test_watched_links import INTERVAL_BYTES, deliver_files, encode_minute, start_watching_tap


@pytest.mark.parametrize("sent_count", [21, 10, 0], ids=["control", "restart", "first-start"])
def test_empty_nfdump_file_in_backlog_is_marked(cluster: Cluster, sent_count: int) -> None:
    cluster.start_nodes()
    if sent_count:
        tap = start_watching_tap(cluster, "11")
        deliver_files(cluster, range(sent_count))
        tap.stop_process()
    for minute in range(sent_count, 60):
        content = b"" if 21 <= minute < 24 else encode_minute(minute)
        cluster.add_watched_file(f"{minute}.json", content, age=100 - minute)
    tap = start_watching_tap(cluster, "11")
    cluster.wait_until(lambda: not list(cluster.watched_directory.glob("*.json")), "the files to be moved")
    tap.stop_process()
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


@pytest.mark.parametrize("case", ["control", "marker"])
def test_empty_marker_file_marks_nothing(cluster: Cluster, case: str) -> None:
    cluster.start_nodes()
    tap = start_watching_tap(cluster, "11")
    deliver_files(cluster, range(30))
    if case == "marker":
        cluster.add_watched_file("29.json.done", b"", age=70)
    deliver_files(cluster, range(30, 60))
    tap.stop_process()
    assert_exact_and_complete(cluster, INTERVAL_BYTES)
