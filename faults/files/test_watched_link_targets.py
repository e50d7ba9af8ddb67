"""N780, N781: a symbolic link with a final name to a complete file is sent, or its time is marked."""

import pytest

from cluster_driver import Cluster
from known_support import is_marked
from test_watched_symlink_faults import stop_and_publish
from test_watched_symlinks import FIRST_CONTENT, SECOND_CONTENT, wait_for_entry, write_old_file


def send_linked_file(cluster: Cluster, target: str) -> None:
    cluster.start_nodes()
    cluster.add_watched_file("first.csv", FIRST_CONTENT)
    (cluster.watched_directory / "second.csv").symlink_to(write_old_file(cluster.directory / target, SECOND_CONTENT))
    tap = cluster.start_tap("--watch", "watched")
    wait_for_entry(cluster, "sent/first.csv")
    stop_and_publish(cluster, tap)
    assert cluster.get_total_bytes() == 120_840 or is_marked(cluster), cluster.get_total_bytes()


@pytest.mark.parametrize("target", ["store/flows.2", "store/flows.csv.part2"], ids=["control", "numbered-part"])
def test_link_to_numbered_part_is_sent(cluster: Cluster, target: str) -> None:
    """The link's name is final, and `target` is complete and is never renamed."""
    send_linked_file(cluster, target)


@pytest.mark.parametrize("target", ["other/incoming/2.csv", "volume/incoming/2.csv"], ids=["control", "same-volume"])
def test_link_below_linked_sent_directory_is_sent(cluster: Cluster, target: str) -> None:
    """`sent` is a link to the root of a volume, in whose subdirectory `incoming` the collector writes."""
    (cluster.directory / "volume").mkdir()
    (cluster.watched_directory / "sent").symlink_to(cluster.directory / "volume")
    send_linked_file(cluster, target)
