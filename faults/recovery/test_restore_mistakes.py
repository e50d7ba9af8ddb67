"""An operator's mistake during a restore ends in an error that names it (docs/operating/backup.md)."""

import json

import pytest

from flow_encoding import HOUR, START, build_records, encode_csv


def restore_on_nodes(cluster, *indexes):
    """Destroys a cluster with a published hour, and runs `restore` for each of `indexes`."""
    cluster.start_nodes()
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours()
    cluster.run_command("backup", "backup.tar.gz")
    cluster.destroy_nodes(1, 2, 3)
    for index in indexes:
        cluster.run_confirmed("restore", "--config", f"cluster/node-{index}.toml", "backup.tar.gz")


def has_second_voter(cluster):
    """The leader adds it only once it has the log, which names the restored node."""
    result = cluster.run_command("status", "--format", "json", check=False)
    return not result.returncode and any(node["role"] == "voter" for node in json.loads(result.stdout)["nodes"])


@pytest.mark.parametrize("is_first_stopped", [False, True], ids=["first-running", "first-stopped"])
def test_second_restored_host_exits(cluster, is_first_stopped):
    """N511, N576."""
    restore_on_nodes(cluster, 1, 2)
    cluster.start_node(1)
    cluster.start_node(3)
    cluster.wait_until(cluster.has_leader, "a leader", timeout=60)
    if is_first_stopped:
        cluster.wait_until(lambda: has_second_voter(cluster), "a second voter", timeout=60)
        cluster.stop_node(1)
    result = cluster.run_command("node", "--config", "cluster/node-2.toml", check=False)
    assert "on only one host" in result.stderr
    if is_first_stopped:
        cluster.start_node(1)
        cluster.wait_until(cluster.has_leader, "a leader", timeout=60)
    assert cluster.get_total_bytes() == 120_000


def test_withdrawal_before_release_names_release(cluster):
    """N512."""
    restore_on_nodes(cluster, 1)
    for index in (1, 2, 3):
        cluster.start_node(index)
    cluster.wait_until(cluster.has_leader, "a leader", timeout=60)
    options = ["--tap", "a", "--from", START, "--to", START + HOUR, "--reason", "ticket 4711", "--confirm"]
    result = cluster.run_command("records", "withdraw", *options, check=False, timeout=120)
    assert result.returncode
    assert "release-lost-data" in result.stderr
