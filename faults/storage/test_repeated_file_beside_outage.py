"""A watching tap keeps saving new files while two of five nodes are down."""

import signal

import pytest

from flow_encoding import HOUR, START, build_records, encode_csv

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_repeated", [False, True], ids=["control", "repeated-file"])
def test_new_file_is_saved_while_holders_of_published_file_are_down(cluster, is_repeated):
    """node-4 and node-5 hold the batch of a published hour, and keep their disks. Its file is delivered once more."""
    cluster.start_nodes(node_count=5)
    content = encode_csv(build_records(range(120), 1000))
    cluster.send_file("first.csv", content, "--home-node", "node-4")
    cluster.publish_hours(START + HOUR)
    for index in (4, 5):
        cluster.stop_node(index, signal.SIGKILL)

    if is_repeated:
        cluster.add_watched_file("1.csv", content, age=120)
    path = cluster.add_watched_file("2.csv", encode_csv(build_records(range(120), 1000, START + 2 * HOUR)))
    cluster.start_tap("--watch", "watched", "--home-node", "node-1")
    cluster.wait_until(lambda: not path.exists(), "2.csv to be saved", timeout=30)
