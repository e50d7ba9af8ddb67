"""A command applies an argument as it is written, or refuses it."""

import tomllib

import pytest


@pytest.mark.parametrize("is_provisioned", [False, True], ids=["control", "existing-host"])
def test_provision_applies_vote_only(cluster, is_provisioned):
    command = ["provision", "--taps", "a@gw1", "--output-dir", "site", "--hosts"]
    if is_provisioned:
        cluster.run_command(*command, "gw1,gw2,gw3")
    result = cluster.run_command(*command, "gw1@east,gw2@west,gw3@office", "--vote-only", "gw3", check=False)
    configuration = tomllib.loads((cluster.directory / "site/hosts/gw3/node.toml").read_text())
    assert configuration.get("vote_only") or "vote" in result.stderr, configuration


@pytest.mark.parametrize("rate", ["400Mbps", "50MBps"], ids=["control", "bytes"])
def test_commit_in_bytes_is_not_read_as_bits(cluster, rate):
    cluster.start_nodes()
    terms = ["--currency", "USD", "--price", "0.20", "--commit", rate]
    if not cluster.run_command("contracts", "set", "a", *terms, check=False).returncode:
        (contract,) = cluster.query_json("contracts", "list")["contracts"]
        assert contract["terms"]["commit_bits_per_second"] == 400_000_000
