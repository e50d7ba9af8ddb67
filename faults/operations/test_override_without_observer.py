"""A forced quorum from a former voter is refused, or keeps the reports that a stopped node has."""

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
