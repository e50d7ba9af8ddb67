"""N690: once a moved node is ready, a cluster of three survives the loss of another node."""

import re
import signal
import urllib.request

import pytest

from cluster_driver import poll_until

pytestmark = pytest.mark.slow
NEW_HOST = "127.0.0.2"


def is_node_ready(cluster, index):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{cluster.base_port + 4 * index - 3}/readyz", timeout=3):
            return True
    except OSError:
        return False


@pytest.mark.parametrize(
    ("is_moved", "signal_number"),
    [(False, signal.SIGKILL), (True, signal.SIGKILL), (True, signal.SIGTERM)],
    ids=["control", "killed-leader", "stopped-leader"],
)
def test_leader_fails_after_moved_node_is_ready(cluster, is_moved, signal_number):
    cluster.start_nodes()
    roles = {int(node["name"][-1]): node["role"] for node in cluster.query_json("status")["nodes"]}
    leader_index = next(index for index, role in roles.items() if role == "leader")
    moved_index = next(index for index, role in roles.items() if role == "voter")
    cluster.stop_node(moved_index)
    if is_moved:
        path = cluster.data_directory / f"node-{moved_index}.toml"
        path.write_text(re.sub(r'(?m)^address = "127\.0\.0\.1', f'address = "{NEW_HOST}', path.read_text()))
        address = f":{cluster.base_port + 4 * (moved_index - 1)}"
        path = cluster.data_directory / "client.toml"
        path.write_text(path.read_text().replace(f"127.0.0.1{address}", f"{NEW_HOST}{address}"))
    cluster.run_command("links", "set-capacity", "1G", "a")
    cluster.start_node(moved_index)
    assert poll_until(lambda: is_node_ready(cluster, moved_index), 30, interval=0.01)
    cluster.stop_node(leader_index, signal_number)
    assert poll_until(cluster.has_leader, 25), cluster.run_command("status", check=False).stderr
