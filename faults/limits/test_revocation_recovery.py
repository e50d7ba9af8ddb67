"""Revocations return to a cluster state that has lost them."""

import pytest

from guard_support import create_token, send_request


@pytest.mark.parametrize("source", ["administrator", "node"])
def test_restored_cluster_commits_recorded_revocation(cluster, source):
    """The record is not beside the nodes' configuration. Only an administrator's client, or one node, has it."""
    cluster.start_nodes()
    token, token_id = create_token(cluster, "admin", "former")
    cluster.run_command("backup", "backup.tar.gz")
    cluster.run_command("credential", "revoke", token_id)
    cluster.destroy_nodes(1, 2, 3)
    record_path = cluster.data_directory / "revoked.toml"
    record = record_path.read_text()
    record_path.unlink()
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    cluster.start_nodes()
    assert send_request(cluster, "status", token=token)[0] == 200

    if source == "administrator":
        record_path.write_text(record)
    else:
        cluster.stop_node(3)
        (cluster.data_directory / "node-3/revoked.toml").write_text(record)
        cluster.start_node(3)

    cluster.wait_until(lambda: token_id not in cluster.run_command("credential", "list").stdout, "the commit")
    assert send_request(cluster, "status", token=token)[0] == 401
