"""`provision` leaves no revoked credential in the files of a host that it names."""


def test_provision_replaces_only_revoked_credentials_in_use(cluster):
    hosts = [f"127.0.0.1:{cluster.base_port + 4 * index}" for index in range(3)]
    directory = cluster.data_directory / "hosts"

    def run_provision(taps):
        options = ["--hosts", ",".join(hosts), "--taps", taps, "--output-dir", "cluster", "--data-dir", "data"]
        cluster.run_command("provision", *options)
        return {str(path.relative_to(directory)): path.read_text() for path in directory.glob("*/*.pem")}

    def list_issued_ids():
        return {path.stem[:12] for path in cluster.data_directory.glob("authority/issued/*.pem")}

    def start_node(host):
        cluster.start_process("node", "--config", directory / host / "node.toml")

    run_provision("a")
    cluster.permit_creation(directory / hosts[0] / "data")
    for host in hosts:
        start_node(host)
    cluster.wait_until(cluster.has_leader, "a leader")
    valid_ids = list_issued_ids()
    hosts.append(f"127.0.0.1:{cluster.base_port + 12}")
    old_credentials = run_provision(f"a,b@{hosts[3]},c@{hosts[3]}")
    for credential_id in list_issued_ids() - valid_ids:
        cluster.run_command("credential", "revoke", credential_id)

    credentials = run_provision(f"a,b,c@{hosts[0]}")

    replaced_paths = {path for path, content in old_credentials.items() if credentials[path] != content}
    assert replaced_paths == {f"{hosts[3]}/node.pem", f"{hosts[3]}/tap-b.pem"}
    start_node(hosts[3])
    cluster.wait_until(
        lambda: [node["state"] for node in cluster.query_json("status")["nodes"]] == ["up"] * 4, "four nodes"
    )
