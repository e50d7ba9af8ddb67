"""Two other nodes have a copy of each audit entry, from which a new disk restores the log
(docs/operating/security.md)."""

import json
import shutil
import time
from http.client import HTTPConnection

import pytest

from cluster_driver import FAILURE_DETECTION_DELAY, Cluster, poll_until

pytestmark = pytest.mark.slow

COPY_DELAY = 3


def create_admin_token(cluster: Cluster) -> str:
    return cluster.run_command("credential", "token", "--role", "admin", "--name", "operator").stdout.strip()


def set_capacity(cluster: Cluster, token: str, bits_per_second: int) -> None:
    """Sends the change to node-1, which audits it with its body."""
    body = json.dumps({"action": "set_capacity", "links": ["a"], "bits_per_second": bits_per_second})
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    connection = HTTPConnection("127.0.0.1", cluster.base_port + 1, timeout=60)
    connection.request("POST", "/api/v1/links/changes", body, headers)
    response = connection.getresponse()
    assert response.status == 204, response.read()


def read_log(cluster: Cluster) -> str:
    path = cluster.data_directory / "node-1" / "audit.jsonl"
    return path.read_text() if path.exists() else ""


def restart_first_node(cluster: Cluster) -> None:
    cluster.start_node(1)
    time.sleep(FAILURE_DETECTION_DELAY)
    cluster.wait_until(cluster.has_leader, "a leader")


@pytest.mark.parametrize("has_old_disk", [False, True], ids=["control", "old-disk"])
def test_entry_is_copied_after_return_with_old_disk(cluster, has_old_disk):
    """node-1 returns with a snapshot of its disk, executes a change, and then loses that disk."""
    cluster.start_nodes()
    token = create_admin_token(cluster)
    directory = cluster.data_directory / "node-1"
    set_capacity(cluster, token, 1_000_000_001)
    time.sleep(COPY_DELAY)
    cluster.stop_node(1)
    snapshot = shutil.copytree(directory, cluster.directory / "snapshot")
    restart_first_node(cluster)
    for bits_per_second in (1_000_000_002, 1_000_000_003):
        set_capacity(cluster, token, bits_per_second)
    time.sleep(COPY_DELAY)
    cluster.stop_node(1)
    if has_old_disk:
        shutil.rmtree(directory)
        snapshot.rename(directory)
    restart_first_node(cluster)
    set_capacity(cluster, token, 1_000_000_004)
    time.sleep(COPY_DELAY)

    cluster.destroy_nodes(1)
    restart_first_node(cluster)
    assert poll_until(lambda: "1000000004" in read_log(cluster), 10), read_log(cluster)


@pytest.mark.parametrize("is_member_down", [False, True], ids=["control", "member-down"])
def test_rotated_entries_do_not_return(cluster, is_member_down):
    """node-1 gets a new disk while node-5, which has no copy of its log, may be down. The log is rotated later."""
    cluster.start_nodes(node_count=5)
    token = create_admin_token(cluster)
    if is_member_down:
        cluster.stop_node(5)
        cluster.wait_until_down(5)
    cluster.destroy_nodes(1)
    restart_first_node(cluster)
    set_capacity(cluster, token, 1_000_000_001)
    time.sleep(COPY_DELAY)

    path = cluster.data_directory / "node-1" / "audit.jsonl"
    assert "1000000001" in path.rename(path.with_suffix(".jsonl.1")).read_text()
    time.sleep(COPY_DELAY)
    assert "1000000001" not in read_log(cluster)
