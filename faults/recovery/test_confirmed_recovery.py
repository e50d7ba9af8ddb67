"""A recovery proceeds only with the operator's input, and each refusal names the next step
(docs/operating/backup.md)."""

import signal
import time

import pytest

from cluster_driver import FAILURE_DETECTION_DELAY, FORCE_COMMAND, poll_until
from flow_encoding import HOUR, START, build_key, build_record, build_records, encode_csv, format_time
from known_support import assert_exact_and_unmarked, assert_exact_or_marked, build_clock_environment, restore_backup

pytestmark = pytest.mark.slow
RESTORE_COMMAND = ["restore", "--config", "cluster/node-1.toml", "backup.tar.gz"]
# About 5 hours ago.
LOST_HOUR = START + 7 * HOUR


def publish_first_hour(cluster, *options):
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000)), *options)
    cluster.publish_hours(START + HOUR)


def publish_half_of_lost_hour(cluster, first_index):
    """Returns the hour's version."""
    content = encode_csv(build_records(range(first_index, 120, 2), 1000, LOST_HOUR))
    cluster.send_file(f"half-{first_index}.csv", content)
    cluster.publish_hours(LOST_HOUR + HOUR)
    return cluster.query_json("report", "--hour", LOST_HOUR)[0]["version"]


def release_lost_data(cluster):
    command = ["release-lost-data", "--confirm"]
    assert poll_until(lambda: not cluster.run_command(*command, check=False).returncode, 60, 1)


@pytest.mark.parametrize("offset", ["-8h", "+8h"])
def test_restore_refuses_wrong_host_clock(cluster, offset):
    """N650, N691."""
    publish_first_hour(cluster)
    cluster.run_command("backup", "backup.tar.gz")
    cluster.destroy_nodes(1, 2, 3)
    cluster.environment |= build_clock_environment(cluster.directory / cluster.write_file("offset", offset.encode()))
    result = cluster.run_command(*RESTORE_COMMAND, check=False)
    assert result.returncode and "--current-time" in result.stderr
    result = cluster.run_command(*RESTORE_COMMAND, "--current-time", format_time(time.time()), check=False)
    assert result.returncode and "its clock shows" in result.stderr
    assert not (cluster.data_directory / "node-1").exists()


def test_node_that_starts_long_after_restore_needs_new_confirmation(cluster):
    """The backup was restored on a spare host 8 hours ago, and the cluster ran until now."""
    publish_first_hour(cluster)
    cluster.run_command("backup", "backup.tar.gz")
    lost_version = publish_half_of_lost_hour(cluster, 0)
    cluster.destroy_nodes(1, 2, 3)
    environment = cluster.environment
    cluster.environment = environment | build_clock_environment(
        cluster.directory / cluster.write_file("offset", b"-8h")
    )
    cluster.run_confirmed(*RESTORE_COMMAND)
    cluster.environment = environment
    for index in (1, 2, 3):
        cluster.start_node(index)
    cluster.wait_until(lambda: "cannot date the loss" in (cluster.directory / "node.log").read_text(), "the refusal")
    assert "force-quorum" in cluster.run_command("status", check=False).stderr
    cluster.force_quorum()
    release_lost_data(cluster)
    assert publish_half_of_lost_hour(cluster, 1) != lost_version
    assert_exact_or_marked(cluster, 120_000, start=LOST_HOUR, end=LOST_HOUR + HOUR)


def test_forced_quorum_with_slow_clock_marks_lost_hour(cluster):
    """N650. The only remaining voter is 8 hours behind, and restarts before another node joins."""
    publish_first_hour(cluster, "--home-node", "node-3")
    cluster.stop_node(3)
    lost_version = publish_half_of_lost_hour(cluster, 0)
    cluster.destroy_nodes(1, 2)
    environment = build_clock_environment(cluster.directory / cluster.write_file("offset", b"-8h"))
    cluster.start_process("node", "--config", "cluster/node-3.toml", **environment)
    time.sleep(2)
    result = cluster.run_confirmed(*FORCE_COMMAND, check=False)
    assert not result.returncode or "its clock shows" in result.stderr
    cluster.stop_node(3)
    cluster.start_node(3)
    cluster.force_quorum()
    cluster.start_nodes()
    release_lost_data(cluster)
    assert publish_half_of_lost_hour(cluster, 1) != lost_version
    assert_exact_or_marked(cluster, 120_000, start=LOST_HOUR, end=LOST_HOUR + HOUR)


def test_half_of_voters_continue_without_loss_and_third_returns(cluster):
    """K32. One voter is down and a second one crashes. The override needs no further option."""
    publish_first_hour(cluster)
    for index in (1, 2):
        cluster.stop_node(index, signal.SIGKILL)
    cluster.start_node(2)
    cluster.wait_until(lambda: not cluster.run_command(*FORCE_COMMAND, check=False).returncode, "the override")
    publish_half_of_lost_hour(cluster, 0)
    cluster.start_node(1)
    cluster.wait_until(
        lambda: all(node["role"] in ("leader", "voter") for node in cluster.query_json("status")["nodes"]), "3 voters"
    )
    publish_half_of_lost_hour(cluster, 1)
    assert_exact_and_unmarked(cluster, 120_000)
    assert_exact_and_unmarked(cluster, 120_000, start=LOST_HOUR, end=LOST_HOUR + HOUR)


def test_creation_marker_permits_one_cluster(cluster):
    """K18."""
    cluster.start_nodes()
    cluster.destroy_nodes(1, 2, 3)
    for index in (1, 2, 3):
        cluster.start_node(index)
    time.sleep(FAILURE_DETECTION_DELAY)
    assert "create-cluster" in cluster.run_command("status", check=False).stderr
    assert "touch cluster/node-1/create-cluster" in (cluster.directory / "node.log").read_text()
    cluster.permit_creation("cluster/node-2")
    cluster.wait_until(cluster.has_leader, "a leader")
    cluster.wait_until(lambda: not (cluster.data_directory / "node-2/create-cluster").exists(), "the marker's removal")


@pytest.mark.parametrize("loss", ["restore", "force-quorum"])
def test_earlier_hours_are_billable_once_confirmed(cluster, loss):
    """K4. A late file of a published hour follows the state that survives."""
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000, direction="in")), "--home-node", "node-3")
    cluster.publish_hours(START + HOUR)
    cluster.run_command(
        "contracts", "set", "a", "--currency", "USD", "--price", 1, "--from", START, "--to", START + HOUR
    )
    month_options = ["a", "--month", format_time(START)[:7]]
    assert cluster.query_json("bills", "show", *month_options)["charges"]["is_complete"]
    cluster.run_command("backup", "backup.tar.gz")
    cluster.stop_node(3)
    late_content = encode_csv([build_record(START + 600, 500_000, build_key(999), direction="in")])
    cluster.send_file("late.csv", late_content)
    if loss == "restore":
        cluster.start_node(3)
        restore_backup(cluster)
    else:
        cluster.destroy_nodes(1, 2)
        cluster.start_node(3)
        cluster.force_quorum()
        cluster.start_nodes()
        release_lost_data(cluster)
    coverage = cluster.get_statement()["range"]
    assert not coverage["is_complete"]
    assert any("`splitpath links confirm-restore a`" in note for note in coverage["notes"])
    assert "incomplete" in cluster.run_command("bills", "issue", *month_options, check=False).stderr

    cluster.send_file("late.csv", late_content)
    cluster.wait_until(lambda: cluster.get_total_bytes() == 620_000, "the correction")
    cluster.run_command("links", "confirm-restore", "a", "--to", START + HOUR // 2)
    assert (cluster.is_complete(end=START + HOUR // 2), cluster.is_complete()) == (True, False)
    cluster.run_command("links", "confirm-restore")
    assert_exact_and_unmarked(cluster, 620_000)
    cluster.run_command("bills", "issue", *month_options)
    pinned_options = ["--as-of", coverage["as_of"], "--links-version", coverage["links_version"]]
    assert cluster.get_statement("a", *pinned_options)["range"] == coverage
