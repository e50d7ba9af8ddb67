"""N27: a running node ignores a credential file whose certificate it knows to be revoked."""

import time

import pytest

# The reload period (2 s), and the 10 rejected polls after which a node exits.
NODE_EXIT_DELAY = 15


@pytest.mark.parametrize("case", ["control", "revoked"])
def test_node_keeps_valid_certificate(cluster, case):
    cluster.start_nodes()
    options = ["--role", "node", "--name", "node-1", "--output", "other.pem"]
    credential_id = cluster.run_command("credential", "issue", *options).stdout.strip()
    if case == "revoked":
        cluster.run_command("credential", "revoke", credential_id)
    time.sleep(2)

    (cluster.directory / "other.pem").rename(cluster.data_directory / "node-1.pem")
    time.sleep(NODE_EXIT_DELAY)

    assert [node["state"] for node in cluster.query_json("status")["nodes"]] == ["up"] * 3
