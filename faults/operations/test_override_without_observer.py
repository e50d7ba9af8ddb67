"""A forced quorum from a former voter is refused, or keeps the reports that a stopped node has."""

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START
from test_lost_publications import publish_hour, wait_for_success
from test_recovery_sequences import FORCE_COMMAND, list_voters, wait_for_stored_voters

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
    if poll_until(lambda: not cluster.run_command(*FORCE_COMMAND, check=False).returncode, 15):
        if is_observer_stopped:
            cluster.start_node(observer_index)
        wait_for_success(cluster, "nodes", "remove", "--force", *(f"node-{index}" for index in voters))
        assert cluster.get_hourly_bytes() == expected_bytes
