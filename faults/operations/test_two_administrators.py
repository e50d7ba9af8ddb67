"""A restore keeps the revocations of an administrator who has a separate configuration directory."""

import pytest

from guard_support import create_token, issue_client_config, send_request


@pytest.mark.parametrize("command", [("status",), ("credential", "list")], ids=["status", "control"])
def test_restore_keeps_revocation_of_second_administrator(cluster, command):
    """The first administrator runs `command` after both revocations, so the site directory has both ids."""
    cluster.start_nodes()
    issue_client_config(cluster, "admin", "second")
    (first_token, first_id), (second_token, second_id) = (create_token(cluster, "admin", name) for name in "xy")
    cluster.run_command("backup", "backup.tar.gz")
    cluster.run_command("credential", "revoke", first_id)
    cluster.run_command("credential", "revoke", second_id, "--cluster", "second.toml")
    cluster.wait_until(
        lambda: all(second_id in path.read_text() for path in cluster.data_directory.glob("node-*/revoked.toml")),
        "the revocation on all nodes",
    )
    cluster.run_command(*command)
    assert second_id in (cluster.data_directory / "revoked-cache.toml").read_text()

    cluster.destroy_nodes(1, 2, 3)
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    cluster.start_nodes()
    cluster.release_lost_data()
    cluster.run_command("versions", "verify")

    change = {"action": "set_capacity", "links": ["a"], "bits_per_second": 1}
    statuses = [
        send_request(cluster, "links/changes", "POST", change, token)[0] for token in (first_token, second_token)
    ]
    assert statuses == [401, 401]
