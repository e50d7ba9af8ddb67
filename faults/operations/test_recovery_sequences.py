"""A forced quorum or a restore is right after an unfinished upgrade, a change of voters or another restore."""

import signal

import pytest

from cluster_driver import FORCE_COMMAND, poll_until, send_datagrams
from flow_encoding import HOUR, START, Exporter, build_key, build_record, build_records, encode_csv
from known_support import assert_exact_or_marked, restore_backup, withdraw_records
from test_lost_publications import count_publications, has_two_copies, publish_hour, wait_for_success
from test_resent_watched_files import deliver_files, restore_cluster
from test_restore_mistakes import restore_on_nodes
from test_upgraded_ledger import CURRENT_RELEASE, RELEASE_0_2, assert_file_counts_once, expire_first_hour, start_release

pytestmark = pytest.mark.slow


def list_voters(cluster):
    nodes = cluster.query_json("status")["nodes"]
    return [int(node["name"].removeprefix("node-")) for node in nodes if node["role"] != "observer"]


def wait_for_stored_voters(cluster, index):
    """Waits until node `index` has stored the same voters as node-1."""
    paths = [cluster.data_directory / f"node-{node_index}/control/voters" for node_index in (1, index)]
    cluster.wait_until(lambda: len({path.read_bytes() for path in paths}) == 1, f"the voters on node-{index}")


@pytest.mark.parametrize("is_forced", [False, True], ids=["control", "forced-quorum"])
def test_live_records_after_withdrawal_count_once_after_upgrade(cluster, is_forced):
    """Under 0.2.0, a live tap saves 30 records of an hour after its withdrawal, and the hour leaves retention."""
    datagrams = Exporter().encode_stream(120)
    start_release(cluster, RELEASE_0_2)
    tap, sender = cluster.start_listener("--home-node", "node-3"), cluster.open_sender()
    send_datagrams(sender, datagrams[:60], tap)
    cluster.wait_until_saved(tap)
    withdraw_records(cluster)
    send_datagrams(sender, datagrams[60:90], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    expire_first_hour(cluster)
    start_release(cluster, CURRENT_RELEASE)
    if is_forced:
        cluster.stop_node(1, signal.SIGKILL)
        cluster.stop_node(2, signal.SIGKILL)
        wait_for_success(cluster, *FORCE_COMMAND)
        cluster.start_node(1)
        cluster.start_node(2)
    wait_for_success(cluster, "nodes", "finish-upgrade")
    assert_file_counts_once(cluster, "hour.ipfix", b"".join(datagrams), 120_000)


@pytest.mark.parametrize("file_name", ["late", "flows"], ids=["control", "reused-name"])
def test_file_that_follows_first_restore_is_sent_again(cluster, file_name):
    """The older backup is restored, sent/ is cleaned, and a late file is delivered. Then the newer one is restored."""
    cluster.start_nodes()
    deliver_files(cluster, first=build_records(range(20, 30), 1, START + 3 * HOUR + 60))
    cluster.run_command("backup", "older.tar.gz")
    deliver_files(cluster, flows=build_records(range(120), 1000))
    cluster.run_command("backup", "newer.tar.gz")
    processes = restore_cluster(cluster, "older")
    (cluster.watched_directory / "sent/flows.csv").unlink()
    deliver_files(cluster, **{file_name: [build_record(START + 600, 500_000, build_key(999))]})
    restore_cluster(cluster, "newer", processes)
    assert_exact_or_marked(cluster, 620_000)


@pytest.mark.parametrize("is_stopped", [False, True], ids=["control", "stopped-until-loss"])
def test_override_from_replaced_voter_loses_no_report(cluster, is_stopped):
    """A spare takes the vote of the stopped node-5. All voters are destroyed, and a running node has every report."""
    cluster.start_nodes(node_count=7)
    cluster.stop_node(5)
    cluster.wait_until(lambda: 5 not in list_voters(cluster), "the replacement of node-5", timeout=60)
    if not is_stopped:
        cluster.start_node(5)
        wait_for_stored_voters(cluster, 5)
    for index in range(3):
        publish_hour(cluster, START + 2 * index * HOUR)
    expected_bytes = cluster.get_hourly_bytes()
    voters = list_voters(cluster)
    cluster.destroy_nodes(*voters)
    if is_stopped:
        cluster.start_node(5)
    if poll_until(lambda: not cluster.run_confirmed(*FORCE_COMMAND, check=False).returncode, 20):
        wait_for_success(cluster, "nodes", "remove", "--force", *(f"node-{index}" for index in voters))
        assert cluster.get_hourly_bytes() == expected_bytes


def assert_former_voter_is_refused(cluster):
    # A node reports a leader until its poll has failed.
    cluster.wait_until(
        lambda: "has a leader" not in cluster.run_confirmed(*FORCE_COMMAND, check=False).stderr, "no leader"
    )
    result = cluster.run_confirmed(*FORCE_COMMAND, check=False)
    assert result.returncode and '"node-5" is a former voter' in result.stderr, result.stderr


def test_restarted_observer_refuses_override_from_replaced_voter(cluster):
    """Only the disk of the observer shows that the stopped node-5 was replaced."""
    cluster.start_nodes(node_count=7)
    cluster.stop_node(5)
    cluster.wait_until(lambda: 5 not in list_voters(cluster), "the replacement of node-5", timeout=60)
    publish_hour(cluster, START)
    voters = list_voters(cluster)
    (observer_index,) = {6, 7} - set(voters)
    cluster.stop_node(observer_index, signal.SIGKILL)
    cluster.destroy_nodes(*voters)
    cluster.start_node(5)
    cluster.start_node(observer_index)
    assert_former_voter_is_refused(cluster)


@pytest.mark.parametrize("is_stored", [True, False], ids=["restarted", "not-stored"])
def test_replaced_voter_refuses_override_without_other_node(cluster, is_stored):
    """In the case `not-stored`, the voters are lost before node-5 can store its replacement."""
    cluster.start_nodes(node_count=6)
    if not is_stored:
        temporary_path = cluster.data_directory / "node-5/control/voters.tmp"
        wait_for_stored_voters(cluster, 5)
        temporary_path.mkdir()
    cluster.run_command("nodes", "replace-voter", "node-5", "node-6")
    publish_hour(cluster, START)
    if is_stored:
        wait_for_stored_voters(cluster, 5)
        cluster.stop_node(5, signal.SIGKILL)
    cluster.destroy_nodes(1, 2, 3, 4, 6)
    if is_stored:
        cluster.start_node(5)
    assert_former_voter_is_refused(cluster)


@pytest.mark.parametrize("has_retirement", [False, True], ids=["control", "postponed-retirement"])
def test_lost_live_records_are_marked_after_restore(cluster, has_retirement):
    """The backup has an open live stream. The operator postpones the retirement again after the restore."""
    cluster.start_nodes("a", "b")
    postponement = ["taps", "retire", "a", "--at", START + 9 * HOUR]
    tap = cluster.start_listener()
    cluster.wait_until_saved(tap)
    if has_retirement:
        cluster.run_command("taps", "retire", "a", "--at", START + 2 * HOUR)
    cluster.run_command("backup", "backup.tar.gz")
    cluster.run_command(*postponement)
    start = START + 4 * HOUR
    send_datagrams(cluster.open_sender(), Exporter().encode_stream(60, start=start), tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours(start + HOUR)
    assert cluster.get_hourly_bytes()[start] == 60_000
    restore_backup(cluster)
    cluster.run_command(*postponement)
    file_name = cluster.write_file("kept.csv", encode_csv(build_records(range(1, 120, 2), 1000, start)))
    cluster.run_command("tap", "--name", "a", file_name)
    cluster.publish_hours(start + HOUR)
    assert_exact_or_marked(cluster, 120_000, start=start, end=start + HOUR)


@pytest.mark.parametrize("closes_hour", [False, True], ids=["control", "empty-close"])
def test_reports_outlast_loss_of_site_that_closed_empty_hour(cluster, closes_hour):
    """The west site is stopped. The east site closes an hour without records, and is then destroyed."""
    cluster.resources.callback(cluster.stop_nodes)
    options = ["--nodes", 5, "--zones", "east,east,west,west,office", "--vote-only", 5, "--taps", "a"]
    cluster.run_command("cluster", "up", "--data-dir", "cluster", "--base-port", cluster.base_port, *options)
    publish_hour(cluster, START)
    cluster.wait_until(lambda: count_publications(cluster) >= 2, "the report and the document with the rules")
    cluster.wait_until(lambda: has_two_copies(cluster), "two copies")
    cluster.stop_node(3)
    cluster.stop_node(4)
    cluster.wait_until_down(3, 4)
    if closes_hour:
        cluster.publish_hours(START + 2 * HOUR, timeout=90)
    cluster.destroy_nodes(1, 2)
    cluster.start_node(3)
    cluster.start_node(4)
    cluster.wait_until_down(1, 2)
    wait_for_success(cluster, "nodes", "remove", "--force", "node-1", "node-2")
    wait_for_success(cluster, "release-lost-data", "--confirm")
    wait_for_success(cluster, "report", "--hour", START)


@pytest.mark.parametrize("starts_second_host", [False, True], ids=["control", "second-restored-host"])
def test_restored_node_restarts_beside_second_restored_host(cluster, starts_second_host):
    """node-2 has the same backup. Its supervisor keeps starting it, also while node-1 restarts."""
    restore_on_nodes(cluster, 1, 2)
    cluster.start_node(1)
    cluster.start_node(3)
    cluster.wait_until(lambda: cluster.has_leader() and len(list_voters(cluster)) == 2, "two voters", timeout=60)
    cluster.stop_node(1)
    if starts_second_host:
        second = cluster.start_process("node", "--config", "cluster/node-2.toml")
        poll_until(lambda: second.poll() is not None or cluster.has_leader(), 20)
    first = cluster.start_process("node", "--config", "cluster/node-1.toml")
    assert not poll_until(lambda: first.poll() is not None, 25), (cluster.directory / "node.log").read_text()[-300:]
