"""A watching tap reads symbolic links to files, and reports the files of subdirectories."""

import os
import time
from pathlib import Path

import pytest

from cluster_driver import Cluster
from flow_encoding import build_records, encode_csv
from known_support import is_marked

FIRST_CONTENT = encode_csv(build_records(range(120), 1000))
SECOND_CONTENT = encode_csv(build_records(range(120, 240), 7))


def write_old_file(path: Path, content: bytes) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    os.utime(path, (time.time() - 60,) * 2)
    return path


def wait_for_entry(cluster: Cluster, name: str) -> None:
    cluster.wait_until(lambda: os.path.lexists(cluster.watched_directory / name), name)


@pytest.mark.parametrize("is_relative", [False, True], ids=["absolute", "relative"])
def test_linked_file_is_sent(cluster: Cluster, is_relative: bool) -> None:
    """The target grows after the move of its link, and is then deleted."""
    cluster.start_nodes()
    target = write_old_file(cluster.directory / "store/flows.csv", FIRST_CONTENT)
    (cluster.watched_directory / "flows.csv").symlink_to("../store/flows.csv" if is_relative else target)
    tap = cluster.start_tap("--watch", "watched")
    wait_for_entry(cluster, "sent/flows.csv")
    with target.open("ab") as file:
        file.write(SECOND_CONTENT.split(b"\n", 1)[1])
    cluster.wait_until(lambda: not (cluster.watched_directory / "sent/flows.csv").exists(), "the link's return")
    wait_for_entry(cluster, "sent/flows.csv")
    target.unlink()
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 120_840
    assert not is_marked(cluster)
    assert (cluster.watched_directory / "sent/flows.csv").is_symlink()


def test_dangling_link_is_marked_until_its_target_returns(cluster: Cluster) -> None:
    cluster.start_nodes()
    cluster.add_watched_file("first.csv", FIRST_CONTENT)
    (cluster.watched_directory / "second.csv").symlink_to("../store/second.csv")
    tap = cluster.start_tap("--watch", "watched")
    wait_for_entry(cluster, "refused/second.csv")
    tap.stop_process()
    cluster.publish_hours()
    assert is_marked(cluster)
    write_old_file(cluster.directory / "store/second.csv", SECOND_CONTENT)
    cluster.start_tap("--watch", "watched")
    cluster.wait_until(lambda: cluster.get_total_bytes() == 120_840 and not is_marked(cluster), "the correction")


@pytest.mark.parametrize("target", ["flows.csv", "sent/flows.csv", "../watched/flows.csv"])
def test_link_to_watched_file_is_ignored(cluster: Cluster, target: str) -> None:
    cluster.start_nodes()
    cluster.add_watched_file("flows.csv", FIRST_CONTENT)
    (cluster.watched_directory / "latest").symlink_to(target)
    tap = cluster.start_tap("--watch", "watched")
    wait_for_entry(cluster, "sent/flows.csv")
    time.sleep(3)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 120_000
    assert not is_marked(cluster)
    assert (cluster.watched_directory / "latest").is_symlink()


def test_file_in_subdirectory_raises_alarm(cluster: Cluster) -> None:
    """The other subdirectories have no input of this tap."""
    cluster.start_nodes()
    for name in ["router2/2027/flows.csv", ".archive/a.csv", "sent/2026/a.csv", "tmp/a.part", "other/sent/a.csv"]:
        write_old_file(cluster.watched_directory / name, FIRST_CONTENT)
    cluster.start_tap("--watch", "watched", spool_directory="watched/spool", max_delay=2)

    def has_alarm(text: str) -> bool:
        return text in str(cluster.query_json("status")["alarms"])

    cluster.wait_until(lambda: has_alarm("router2/2027/flows.csv"), "the alarm")
    (cluster.watched_directory / "router2/2027/flows.csv").rename(cluster.watched_directory / "flows.csv")
    wait_for_entry(cluster, "sent/flows.csv")
    cluster.wait_until(lambda: not has_alarm("subdirectories"), "the end of the alarm")
