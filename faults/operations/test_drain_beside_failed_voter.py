"""A drained node keeps its vote if the cluster would otherwise survive fewer failures."""

import time

import pytest

# Covers the 10 s after which the leader replaces a voter that is down.
VOTER_REPLACEMENT_DELAY = 13


@pytest.mark.parametrize("is_drained", [True, False], ids=["drained", "control"])
def test_three_running_nodes_of_four_survive_restart(cluster, is_drained):
    cluster.start_nodes(node_count=4)
    if is_drained:
        cluster.run_command("nodes", "drain", "node-2")
    cluster.destroy_nodes(4)
    cluster.wait_until_down(4)
    time.sleep(VOTER_REPLACEMENT_DELAY)

    cluster.stop_node(3)
    cluster.start_node(3)

    cluster.wait_until(cluster.has_leader, "a leader")
    roles = {node["name"]: node["role"] for node in cluster.query_json("status")["nodes"]}
    assert roles["node-2"] in ("leader", "voter")
