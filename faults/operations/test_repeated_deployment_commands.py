"""N28, N29: `cluster up` and `provision` keep the operator's changes when they run again."""

import pytest


@pytest.mark.parametrize("case", ["control", "cluster-up", "provision"])
def test_client_file_keeps_credential(cluster, case):
    hosts = [f"127.0.0.1:{cluster.base_port + 4 * index}" for index in range(3)]
    provision_command = ["provision", "--hosts", ",".join(hosts), "--output-dir", "cluster", "--data-dir", "data"]
    if case == "provision":
        cluster.run_command(*provision_command, "--taps", "a")
        cluster.permit_creation(f"cluster/hosts/{hosts[1]}/data")
        for host in hosts:
            cluster.start_process("node", "--config", f"cluster/hosts/{host}/node.toml")
        cluster.wait_until(cluster.has_leader, "a leader")
    else:
        cluster.start_nodes()
    rows = cluster.run_command("credential", "list").stdout.splitlines()
    [former_id] = [row.split()[1] for row in rows if " admin " in row]
    cluster.run_command("credential", "issue", "--role", "admin", "--name", "alice", "--output", "cluster/alice.pem")
    client_path = cluster.data_directory / "client.toml"
    client_path.write_text(client_path.read_text().replace("client.pem", "alice.pem"))
    cluster.run_command("credential", "revoke", former_id)

    if case == "provision":
        cluster.run_command(*provision_command, "--taps", "b")
    elif case == "cluster-up":
        cluster.start_nodes()

    cluster.run_command("taps", "add", "b", "--from", "2027-02-01T00:00:00Z")


@pytest.mark.parametrize("case", ["control", "removed-node"])
def test_local_cluster_restarts(cluster, case):
    cluster.start_nodes(node_count=4)
    if case == "removed-node":
        cluster.run_command("nodes", "remove", "node-2")
    cluster.stop_nodes()

    cluster.start_nodes()

    assert cluster.has_leader()
