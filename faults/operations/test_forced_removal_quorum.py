"""N21: `nodes remove --force` does not stop a running voter that the quorum needs."""

import signal
import time

import pytest

from cluster_driver import poll_until

# A removed node exits after 10 rejected polls.
REMOVED_NODE_EXIT_DELAY = 15


@pytest.mark.slow
@pytest.mark.parametrize("case", ["control", "drained-voter", "vote-only-node"])
def test_forced_removal_keeps_quorum(cluster, case):
    if case == "vote-only-node":
        cluster.resources.callback(cluster.stop_nodes)
        options = ["--nodes", 3, "--vote-only", 3, "--taps", "a", "--base-port", cluster.base_port]
        cluster.run_command("cluster", "up", "--data-dir", "cluster", *options)
    else:
        cluster.start_nodes()
        cluster.run_command("nodes", "drain", "node-3")
    if case != "control":
        cluster.stop_node(2, signal.SIGKILL)
        cluster.wait_until_down(2)

    # A refusal, a wait and a completed removal are all correct.
    result = cluster.run_command("nodes", "remove", "--force", "node-3", "--timeout", "5s", check=False)
    time.sleep(REMOVED_NODE_EXIT_DELAY)
    if case != "control":
        cluster.start_node(2)

    assert poll_until(cluster.has_leader, 20), result.stderr + cluster.run_command("status", check=False).stderr
