"""A forced quorum from a former voter is refused, or keeps the reports that a stopped node has."""

import re
import shutil
import time

import pytest

from cluster_driver import FORCE_COMMAND, poll_until
from flow_encoding import HOUR, START
from test_lost_publications import publish_hour, wait_for_success
from test_recovery_sequences import list_voters, wait_for_stored_voters

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_observer_stopped", [False, True], ids=["control", "stopped-observer"])
def test_override_from_replaced_voter_without_observer_loses_no_report(cluster, is_observer_stopped):
    """N573: a spare replaces the stopped node-5, and all voters are destroyed. The observer keeps its disk."""
    cluster.start_nodes(node_count=7)
    cluster.stop_node(5)
    cluster.wait_until(lambda: 5 not in list_voters(cluster), "the replacement of node-5", timeout=60)
    for start in (START, START + 2 * HOUR):
        publish_hour(cluster, start)
    expected_bytes = cluster.get_hourly_bytes()
    voters = list_voters(cluster)
    (observer_index,) = {6, 7} - set(voters)
    wait_for_stored_voters(cluster, observer_index)
    if is_observer_stopped:
        cluster.stop_node(observer_index)
    cluster.destroy_nodes(*voters)
    cluster.start_node(5)
    results = []

    def force_quorum(*options):
        results.append(cluster.run_command(*FORCE_COMMAND, *options, check=False))
        return not results[-1].returncode

    destroyed_names = ",".join(f"node-{index}" for index in voters)
    if force_quorum() or poll_until(
        lambda: force_quorum("--destroyed", destroyed_names, "--current-time", int(time.time())), 15
    ):
        if is_observer_stopped:
            cluster.start_node(observer_index)
        wait_for_success(cluster, "nodes", "remove", "--force", *(f"node-{index}" for index in voters))
        assert cluster.get_hourly_bytes() == expected_bytes
    elif is_observer_stopped:
        assert f'["node-{observer_index}"] do not answer' in results[-1].stderr
        cluster.start_node(observer_index)
        cluster.wait_until(lambda: not force_quorum() and "former voter" in results[-1].stderr, "the refusal")


def replace_voter_with_unlisted_node(cluster):
    """Replaces the stopped node-5, and publishes an hour. Returns the indexes of the voters, and that of the observer.

    node-6 and node-7 join after node-5 has stopped, and no configuration lists them.
    """
    cluster.start_nodes(node_count=7)
    cluster.run_command("nodes", "remove", "node-6", "node-7", timeout=120)
    cluster.stop_nodes()
    for index in (6, 7):
        shutil.rmtree(cluster.data_directory / f"node-{index}")
        address = f'"127.0.0.1:{cluster.base_port + 4 * (index - 1)}"'
        for path in cluster.data_directory.glob("*.toml"):
            path.write_text(re.sub(rf",\s*{address}", "", path.read_text()))
    for index in (1, 2, 3, 4, 6, 7):
        cluster.start_node(index)
    cluster.wait_until(cluster.has_leader, "a leader")
    cluster.wait_until(lambda: len(set(list_voters(cluster)) - {5}) == 5, "a new voter", timeout=90)
    cluster.wait_until(lambda: 5 not in list_voters(cluster), "the replacement of node-5")
    publish_hour(cluster, START)
    voters = list_voters(cluster)
    (observer_index,) = {6, 7} - set(voters)
    wait_for_stored_voters(cluster, observer_index)
    return voters, observer_index


def test_override_from_replaced_voter_asks_node_that_joined_later(cluster):
    """J3: the observer runs."""
    voters, _ = replace_voter_with_unlisted_node(cluster)
    cluster.destroy_nodes(*voters)
    cluster.start_node(5)
    command = ["nodes", "force-quorum"]
    cluster.wait_until(lambda: "former voter" in cluster.run_command(*command, check=False).stderr, "the refusal")


def test_override_from_replaced_voter_keeps_reports_of_stopped_unlisted_node(cluster):
    """J3: the observer is stopped, and starts after the override. The operator names only destroyed nodes."""
    voters, observer_index = replace_voter_with_unlisted_node(cluster)
    expected_bytes = cluster.get_hourly_bytes()
    cluster.stop_node(observer_index)
    cluster.destroy_nodes(*voters)
    cluster.start_node(5)
    options = ["--destroyed", "node-1,node-2,node-3,node-4", "--current-time", int(time.time())]
    if poll_until(lambda: not cluster.run_command(*FORCE_COMMAND, *options, check=False).returncode, 15):
        cluster.start_node(observer_index)
        cluster.wait_until(cluster.has_leader, "a leader")
        poll_until(lambda: cluster.get_hourly_bytes() == expected_bytes, 10)
        assert cluster.get_hourly_bytes() == expected_bytes
