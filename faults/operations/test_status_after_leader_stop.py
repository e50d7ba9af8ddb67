"""`status` answers while two of three nodes run."""

import time

import pytest


@pytest.mark.parametrize("role", ["voter", "leader"], ids=["control", "leader"])
def test_status_succeeds_after_orderly_stop(cluster, role):
    """The failure depends on timing, so the node with `role` is restarted four times."""
    cluster.start_nodes()
    for _ in range(4):
        time.sleep(4)
        name = next(node["name"] for node in cluster.query_json("status")["nodes"] if node["role"] == role)
        index = int(name.removeprefix("node-"))
        cluster.stop_node(index)
        cluster.run_command("status")
        cluster.start_node(index)
