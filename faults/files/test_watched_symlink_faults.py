"""Symbolic links in a watched directory cause no false mark, no unmarked loss and no resending."""

import os
import time

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, build_records, encode_csv
from known_support import is_marked
from test_watched_symlinks import FIRST_CONTENT, SECOND_CONTENT, wait_for_entry, write_old_file


def stop_and_publish(cluster: Cluster, tap) -> None:
    time.sleep(4)
    cluster.assert_running(tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()


@pytest.mark.parametrize("has_outage", [True, False], ids=["target-unavailable", "control"])
def test_linked_sent_directory_is_no_input(cluster: Cluster, has_outage: bool) -> None:
    """`sent` is a link to an archive disk, which is unmounted for 4 s."""
    cluster.start_nodes()
    archive = cluster.directory / "archive"
    archive.mkdir()
    (cluster.watched_directory / "sent").symlink_to(archive)
    cluster.add_watched_file("first.csv", FIRST_CONTENT)
    tap = cluster.start_tap("--watch", "watched")
    wait_for_entry(cluster, "sent/first.csv")
    if has_outage:
        archive.rename(cluster.directory / "unmounted")
        time.sleep(4)
        (cluster.directory / "unmounted").rename(archive)
    stop_and_publish(cluster, tap)
    entries = sorted(str(path.relative_to(cluster.watched_directory)) for path in cluster.watched_directory.rglob("*"))
    assert (cluster.watched_directory / "sent").is_symlink(), (entries, is_marked(cluster))
    assert not is_marked(cluster)


@pytest.mark.parametrize("has_link", [True, False], ids=["link-to-open-file", "control"])
def test_link_to_temporary_file_leaves_no_mark(cluster: Cluster, has_link: bool) -> None:
    """`latest` names the collector's open file, which has a temporary name and ends within a row."""
    cluster.start_nodes()
    target = write_old_file(cluster.directory / "work/flows.csv.part", FIRST_CONTENT[: FIRST_CONTENT.rindex(b",") - 3])
    if has_link:
        (cluster.watched_directory / "latest").symlink_to(target)
    tap = cluster.start_tap("--watch", "watched")
    time.sleep(3)
    target.write_bytes(FIRST_CONTENT)
    target.rename(cluster.watched_directory / "flows.csv")
    wait_for_entry(cluster, "sent/flows.csv")
    stop_and_publish(cluster, tap)
    assert (cluster.get_total_bytes(), is_marked(cluster)) == (120_000, False)


@pytest.mark.parametrize("target", ["sent/2027/flows.csv", "sent/flows.csv"], ids=["dated-archive", "control"])
@pytest.mark.parametrize("name", ["latest", "other.csv"])
def test_link_into_archive_keeps_withdrawal(cluster: Cluster, target: str, name: str) -> None:
    cluster.start_nodes()
    cluster.send_file("flows.csv", FIRST_CONTENT)
    time_range = ["--from", START, "--to", START + HOUR]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    write_old_file(cluster.watched_directory / target, FIRST_CONTENT)
    (cluster.watched_directory / name).symlink_to(target)
    stop_and_publish(cluster, cluster.start_tap("--watch", "watched"))
    assert cluster.get_total_bytes() == 0


@pytest.mark.parametrize("second_name", ["first.csv", "second.csv"], ids=["reused-name", "control"])
def test_dangling_links_are_sent_when_targets_return(cluster: Cluster, second_name: str) -> None:
    cluster.start_nodes()
    cluster.add_watched_file("other.csv", encode_csv(build_records(range(240, 360), 0)))
    tap = cluster.start_tap("--watch", "watched")
    for index, name in enumerate(["first.csv", second_name]):
        link = cluster.watched_directory / name
        link.symlink_to(cluster.directory / f"store/{index}.csv")
        cluster.wait_until(lambda link=link: not os.path.lexists(link), "the refusal")
    for index, content in enumerate([FIRST_CONTENT, SECOND_CONTENT]):
        write_old_file(cluster.directory / f"store/{index}.csv", content)
    stop_and_publish(cluster, tap)
    assert cluster.get_total_bytes() == 120_840 or is_marked(cluster), cluster.get_total_bytes()
