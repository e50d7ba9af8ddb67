"""One stopped node does not prevent a withdrawal after a completed disk replacement."""

import signal

import pytest

from disk_faults import NodeGroup
from flow_encoding import HOUR, START, build_records, encode_csv


@pytest.mark.slow
@pytest.mark.parametrize(
    ("is_replaced", "stopped_index"),
    [(False, 5), (True, 5), (True, 2)],
    ids=["control", "replaced-disk", "node-of-stream"],
)
def test_withdrawal_succeeds_beside_one_stopped_node(cluster, is_replaced, stopped_index):
    """The stream of the failed tap is on the nodes 1 to 4."""
    nodes = NodeGroup(cluster, node_count=5)
    path = cluster.add_watched_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    tap = cluster.start_tap("--watch", "watched", "--home-node", "node-1")
    cluster.wait_until(lambda: not path.exists(), "the file to be sent")
    tap.stop_process(signal.SIGKILL)
    if is_replaced:
        nodes.replace_disk(1)
        nodes.wait_until_replicated()
    nodes.kill_nodes(stopped_index)
    cluster.wait_until(cluster.has_leader, "a leader")
    options = ["--tap", "a", "--from", START, "--to", START + HOUR, "--reason", "test"]
    assert cluster.query_json("records", "withdraw", *options, "--confirm")["total_bytes"] == 120_000
