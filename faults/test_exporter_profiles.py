"""`exporters set` stores dated profiles, and an invalid file changes nothing."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter, format_time


def show_profiles(cluster: Cluster) -> str:
    return cluster.run_command("exporters", "show", "--link", "a").stdout


def test_profiles_are_dated_audited_and_survive_a_restart(cluster: Cluster) -> None:
    cluster.start_nodes()
    cluster.declare_exporter(sampling_interval=10, addresses=["192.0.2.1"])
    options = ["--link", "a", "--exporter", "192.0.2.1", "--from", START, "--value", "sampling_interval=20"]
    cluster.run_command("exporters", "set", *options)
    cluster.stop_nodes()
    cluster.start_nodes()
    earlier, later = show_profiles(cluster).strip().split("\n\n")
    assert "sampling_interval = 10" in earlier and "sampling_interval = 20" in later
    assert format_time(START)[:10] in later and 'addresses = ["192.0.2.1"]' in later
    assert cluster.query_json("status")["links_version"] == 2
    audit_paths = [path for path in cluster.data_directory.rglob("audit*") if path.is_file()]
    assert any("192.0.2.1" in path.read_text(errors="replace") for path in audit_paths)


@pytest.mark.parametrize(
    ("link", "line", "cause"),
    [("a", "meter = 'input'", "line 3: invalid meter"), ("b", "", 'link "b" is not a registered tap')],
)
def test_invalid_declaration_changes_nothing(cluster: Cluster, link: str, line: str, cause: str) -> None:
    cluster.start_nodes()
    path = cluster.write_file("invalid.toml", f"[exporter.edge]\nsampling_interval = 10\n{line}\n".encode())
    result = cluster.run_command("exporters", "set", "--link", link, path, check=False)
    assert result.returncode and cause in result.stderr
    assert not show_profiles(cluster) and cluster.query_json("status")["links_version"] == 0


def test_status_asks_for_the_profile_of_each_link_with_a_contract(cluster: Cluster) -> None:
    cluster.start_nodes("a", "b", "c")
    for link in "ab":
        cluster.send_file("flows.ipfix", b"".join(Exporter().encode_stream(10)), name=link)
    cluster.publish_hours()
    assert not cluster.query_json("status", "--problems")["links_without_profile"]
    cluster.run_command("links", "set-group", "peers", "a,c")
    cluster.run_command("contracts", "set", "peers", "--currency", "USD", "--price", "1")
    assert cluster.query_json("status", "--problems")["links_without_profile"] == ["a"]
    assert "exporters detect --link a" in cluster.run_command("status").stdout
    proposal = cluster.run_command("exporters", "detect", "--link", "a").stdout
    cluster.run_command("exporters", "set", "--link", "a", cluster.write_file("a.toml", proposal.encode()))
    cluster.wait_until(lambda: not cluster.get_tap_status("a")["needs_profile"], "the end of the request")
