"""N22: a later `provision` keeps the links that a tap's credentials cover."""

import pytest

from flow_encoding import START, build_records, encode_csv, format_time


@pytest.mark.parametrize("case", ["control", "added-link", "replaced-host", "standby"])
def test_tap_credential_covers_all_links(cluster, case):
    hosts = [f"127.0.0.1:{cluster.base_port + 4 * index}" for index in range(3)]

    def run_provision(tap_host, *options):
        site_options = ["--hosts", ",".join(hosts), "--output-dir", "cluster", "--data-dir", "data"]
        return cluster.run_command("provision", *site_options, "--taps", f"a@{tap_host}", *options, check=False)

    standby_options = ["--standbys", f"a@{hosts[1]}"]
    assert run_provision(hosts[0], "--extra-links", "b@a", *standby_options).returncode == 0
    cluster.permit_creation(f"cluster/hosts/{hosts[1]}/data")
    for host in hosts:
        cluster.start_process("node", "--config", f"cluster/hosts/{host}/node.toml")
    cluster.wait_until(cluster.has_leader, "a leader")
    cluster.run_command("taps", "add", "c", "--from", format_time(START))

    # Like the manual's "Add a link" and "Replace a node", the second command names only what is new.
    tap_host, options, credential_host, links = {
        "control": (hosts[0], ["--extra-links", "b@a,c@a", *standby_options], hosts[1], "abc"),
        "added-link": (hosts[0], ["--extra-links", "c@a"], hosts[0], "abc"),
        "replaced-host": (hosts[2], [], hosts[2], "ab"),
        "standby": (hosts[0], ["--extra-links", "b@a,c@a"], hosts[1], "abc"),
    }[case]
    result = run_provision(tap_host, *options)
    if result.returncode and case != "control":
        assert "--extra-links" in result.stderr or "--standbys" in result.stderr
        return

    for link in links:
        content = encode_csv(build_records(range(10), 1000))
        cluster.send_file(f"{link}.csv", content, "--cluster", f"cluster/hosts/{credential_host}/tap-a.toml", name=link)
