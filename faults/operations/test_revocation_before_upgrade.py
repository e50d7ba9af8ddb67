"""Revocations survive a restore (docs/operating/security.md), also those that 0.3.0 committed."""

import os

import pytest

from guard_support import create_token, send_request


@pytest.mark.parametrize("is_revoked_before_upgrade", [True, False], ids=["revoked_before_upgrade", "control"])
def test_restore_keeps_revocation(cluster, is_revoked_before_upgrade):
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_3_BINARY") or pytest.skip("SPLITPATH_0_3_BINARY is not set")
    cluster.start_nodes()
    token, token_id = create_token(cluster, "admin", "former")
    cluster.publish_hours()
    cluster.run_command("backup", "backup.tar.gz")
    if is_revoked_before_upgrade:
        cluster.run_command("credential", "revoke", token_id)
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    cluster.run_command("nodes", "finish-upgrade")
    if not is_revoked_before_upgrade:
        cluster.run_command("credential", "revoke", token_id)

    cluster.destroy_nodes(1, 2, 3)
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    cluster.start_nodes()
    cluster.run_command("status")
    change = {"action": "set_capacity", "links": ["a"], "bits_per_second": 10**9}
    assert send_request(cluster, "links/changes", "POST", change, token)[0] == 401
