"""A file in a subdirectory of a watched directory is counted, or its time is marked."""

import pytest

from cluster_driver import Cluster, poll_until
from flow_encoding import START, build_records, encode_csv
from known_support import assert_exact_or_marked
from test_watched_symlinks import FIRST_CONTENT, wait_for_entry, write_old_file


@pytest.mark.parametrize("path", ["second.csv", "router2/second.csv"], ids=["control", "subdirectory"])
def test_file_in_subdirectory_is_counted_or_marked(cluster: Cluster, path: str) -> None:
    """N710: both files have records of the hour at START."""
    cluster.start_nodes()
    cluster.add_watched_file("first.csv", FIRST_CONTENT)
    content = encode_csv(build_records(range(120), 7, START + 10))
    second_path = write_old_file(cluster.watched_directory / path, content)
    tap = cluster.start_tap("--watch", "watched", max_delay=2)
    wait_for_entry(cluster, "sent/first.csv")
    poll_until(lambda: not second_path.exists() or path in str(cluster.query_json("status")["alarms"]), 20)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.wait_until_published()
    assert_exact_or_marked(cluster, 120_840)


@pytest.mark.parametrize(("remedy", "expected_bytes"), [("move-up", 120_840), ("hide", 120_000)])
def test_remedy_lifts_mark_of_file_in_subdirectory(cluster: Cluster, remedy: str, expected_bytes: int) -> None:
    """The mark survives a restart of the tap."""
    cluster.start_nodes()
    cluster.add_watched_file("first.csv", FIRST_CONTENT)
    content = encode_csv(build_records(range(120), 7, START + 10))
    path = write_old_file(cluster.watched_directory / "router2/second.csv", content)
    for _ in range(2):
        tap = cluster.start_tap("--watch", "watched", max_delay=2)
        cluster.wait_until_saved(tap)
        cluster.wait_until_published()
        assert not cluster.is_complete()
        tap.stop_process()
    cluster.start_tap("--watch", "watched", max_delay=2)
    if remedy == "hide":
        path.parent.rename(cluster.watched_directory / ".router2")
    else:
        path.rename(cluster.watched_directory / path.name)
    cluster.wait_until(lambda: cluster.is_complete() and cluster.get_total_bytes() == expected_bytes, "the correction")
