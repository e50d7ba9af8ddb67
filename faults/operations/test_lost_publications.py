"""The loss of all copies of the newest publication leaves the earlier reports readable, or can be released."""

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_records, encode_csv

pytestmark = pytest.mark.slow


def has_two_copies(cluster):
    return "all retained data has two" in cluster.run_command("status", check=False).stdout


def count_publications(cluster):
    return len(list(cluster.data_directory.glob("node-1/reports/*.publication")))


def wait_for_success(cluster, *arguments):
    cluster.wait_until(
        lambda: not cluster.run_confirmed(*arguments, check=False).returncode, f"{arguments}", timeout=60
    )


def publish_hour(cluster, start):
    cluster.send_file(f"{start}.csv", encode_csv(build_records(range(100), 1000, start)))
    cluster.publish_hours(start + HOUR, timeout=90)


@pytest.mark.parametrize("change", ["control", "report", "capacity"])
def test_reports_continue_after_loss_of_last_running_site(cluster, change):
    """The west site is stopped for maintenance. The east site stores one change, and is then destroyed."""
    cluster.resources.callback(cluster.stop_nodes)
    options = ["--nodes", 5, "--zones", "east,east,west,west,office", "--vote-only", 5, "--taps", "a"]
    cluster.run_command("cluster", "up", "--data-dir", "cluster", "--base-port", cluster.base_port, *options)
    publish_hour(cluster, START)
    cluster.wait_until(lambda: count_publications(cluster) >= 2, "the report and the document with the rules")
    cluster.wait_until(lambda: has_two_copies(cluster), "two copies")
    cluster.stop_node(3)
    cluster.stop_node(4)
    cluster.wait_until_down(3, 4)
    file_count = count_publications(cluster)
    if change == "report":
        publish_hour(cluster, START + 2 * HOUR)
    elif change == "capacity":
        cluster.run_command("links", "set-capacity", "100G", "a")
        # The document may also stay in the control state.
        poll_until(lambda: count_publications(cluster) > file_count, 40)
        cluster.run_tap("--until", START + 2 * HOUR)
    cluster.destroy_nodes(1, 2)
    cluster.start_node(3)
    cluster.start_node(4)
    cluster.wait_until_down(1, 2)
    wait_for_success(cluster, "nodes", "remove", "--force", "node-1", "node-2")
    wait_for_success(cluster, "release-lost-data", "--confirm")

    def read_report():
        return cluster.run_command("report", "--hour", START, check=False)

    assert poll_until(lambda: not read_report().returncode, 20), read_report().stderr
    publish_hour(cluster, START + 4 * HOUR)
    hourly_bytes = cluster.get_hourly_bytes()
    assert [hourly_bytes[START], hourly_bytes[START + 4 * HOUR]] == [100_000, 100_000]
    assert bool(cluster.query_json("links", "list")["capacities"]) == (change == "capacity")


def test_vote_only_node_keeps_publication_until_second_site_has_it(cluster):
    cluster.resources.callback(cluster.stop_nodes)
    options = ["--nodes", 5, "--zones", "east,east,west,west,office", "--vote-only", 5, "--taps", "a"]
    cluster.run_command("cluster", "up", "--data-dir", "cluster", "--base-port", cluster.base_port, *options)

    def list_files(index):
        return {path.name for path in cluster.data_directory.glob(f"node-{index}/reports/*.publication")}

    cluster.stop_node(3)
    cluster.stop_node(4)
    cluster.wait_until_down(3, 4)
    publish_hour(cluster, START)
    names = list_files(5)
    assert names
    # Covers two periods of the removal (10 s).
    assert not poll_until(lambda: not names <= list_files(5), 22)
    cluster.start_node(3)
    cluster.start_node(4)
    cluster.wait_until(lambda: not list_files(5), "the removal of the temporary copies")
    assert names <= list_files(3) | list_files(4)
