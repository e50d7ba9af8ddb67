"""A node with a new disk is ready only once the next node of three can be restarted."""

import time
import urllib.request

import pytest

from cluster_driver import poll_until

# The leader changes the voters every 0.5 s, so one round can miss the time before that.
ROUND_COUNT = 4


def is_ready(cluster, index):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{cluster.base_port + 4 * index - 3}/readyz", timeout=5):
            return True
    except OSError:
        return False


def list_indexes(cluster, role):
    return [int(node["name"][-1]) for node in cluster.query_json("status")["nodes"] if node["role"] == role]


@pytest.mark.parametrize("waits_for_vote", [False, True], ids=["when_ready", "control"])
def test_next_node_restarts_after_disk_replacement(cluster, waits_for_vote):
    def is_healthy():
        return all(is_ready(cluster, index) for index in (1, 2, 3)) and not cluster.query_json("status")["alarms"]

    cluster.start_nodes()
    for _ in range(ROUND_COUNT):
        cluster.wait_until(lambda: len(list_indexes(cluster, "voter")) == 2, "two voters beside the leader")
        replaced_index, restarted_index = list_indexes(cluster, "voter")
        cluster.destroy_nodes(replaced_index)
        cluster.start_process("node", "--config", f"cluster/node-{replaced_index}.toml")
        assert poll_until(is_healthy, 40, interval=0.02)
        if waits_for_vote:
            cluster.wait_until(lambda: not list_indexes(cluster, "observer"), "the vote of the new disk")
            time.sleep(2)

        cluster.stop_node(restarted_index)
        cluster.start_node(restarted_index)

        cluster.wait_until(is_healthy, "three ready nodes")
