"""N692: `nodes remove` exits with status 0 only if the node that it names is no member any more."""

import signal
import time

import pytest

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("has_new_disk", [False, True], ids=["control", "new-disk"])
def test_node_restarts_while_removal_waits(cluster, has_new_disk):
    """The paused tap only keeps the command waiting, as a large amount of data does."""
    cluster.start_nodes(node_count=4)
    tap = cluster.start_listener()
    cluster.wait_until_saved(tap)
    tap.process.send_signal(signal.SIGSTOP)
    removal = cluster.start_process("nodes", "remove", "node-2")
    cluster.wait_until(lambda: "still writes" in (cluster.directory / "nodes.log").read_text(), "the removal to wait")
    if has_new_disk:
        cluster.destroy_nodes(2)
    else:
        cluster.stop_node(2)
    cluster.start_node(2)
    time.sleep(2)
    tap.process.send_signal(signal.SIGCONT)
    exit_status = removal.wait(40)
    names = [node["name"] for node in cluster.query_json("status")["nodes"]]
    assert exit_status != 0 or "node-2" not in names
