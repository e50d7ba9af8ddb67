"""`force-quorum` continues only from voters, and reuses no number, also during an upgrade
(docs/operating/membership.md)."""

import os
import signal

import pytest

from cluster_driver import FORCE_COMMAND, poll_until
from flow_encoding import HOUR, START
from test_known_recovery import publish_correction, publish_first_hour
from test_lost_publications import publish_hour, wait_for_success

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("has_former_voter", [False, True], ids=["control", "former-voter"])
def test_override_without_voter_loses_no_earlier_report(cluster, has_former_voter):
    """All five voters are destroyed. The two other nodes hold all reports, and one of them has been a voter."""
    cluster.start_nodes(node_count=7)
    if has_former_voter:
        cluster.run_command("nodes", "replace-voter", "node-5", "node-6")
    for index in range(3):
        publish_hour(cluster, START + 2 * index * HOUR)
    expected_bytes = cluster.get_hourly_bytes()
    voters = [node["name"] for node in cluster.query_json("status")["nodes"] if node["role"] != "observer"]
    cluster.destroy_nodes(*(int(name.removeprefix("node-")) for name in voters))
    if not poll_until(lambda: not cluster.run_confirmed(*FORCE_COMMAND, check=False).returncode, 20):
        return
    for name in {f"node-{index}" for index in range(1, 8)} - set(voters):
        cluster.stop_node(int(name.removeprefix("node-")), signal.SIGKILL)
        cluster.start_node(int(name.removeprefix("node-")))
    wait_for_success(cluster, "nodes", "remove", "--force", *voters)
    assert cluster.get_hourly_bytes() == expected_bytes


@pytest.mark.parametrize(
    "variable_name", ["SPLITPATH_0_3_BINARY", "SPLITPATH_0_2_BINARY"], ids=["control", "from-0.2.0"]
)
def test_override_during_upgrade_reuses_no_version(cluster, variable_name):
    """All nodes run this release, before `finish-upgrade`. node-1 and node-2 publish version 2, and are destroyed."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get(variable_name) or pytest.skip(f"{variable_name} is not set")
    cluster.start_nodes()
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    publish_first_hour(cluster, "--home-node", "node-3")
    cluster.stop_node(3)
    lost_report = publish_correction(cluster, 1000)
    cluster.destroy_nodes(1, 2)
    cluster.start_node(3)
    cluster.force_quorum()
    cluster.start_node(1)
    cluster.start_node(2)
    wait_for_success(cluster, "release-lost-data", "--confirm")
    wait_for_success(cluster, "nodes", "finish-upgrade")
    report = publish_correction(cluster, 70_000)
    assert report["version"] != lost_report["version"], (lost_report["total_bytes"], report["total_bytes"])


@pytest.mark.parametrize("is_drained", [False, True], ids=["control", "drained-node"])
def test_override_on_last_node_loses_no_earlier_report(cluster, is_drained):
    """Three of four nodes are destroyed. A drain has taken the vote of the fourth."""
    cluster.start_nodes(node_count=4)
    if is_drained:
        cluster.run_command("nodes", "drain", "node-4")
        cluster.wait_until(lambda: cluster.query_json("status")["nodes"][3]["role"] == "observer", "an observer")
    for index in range(3):
        publish_hour(cluster, START + 2 * index * HOUR)
    cluster.destroy_nodes(1, 2, 3)
    if not poll_until(lambda: not cluster.run_confirmed(*FORCE_COMMAND, check=False).returncode, 20):
        return
    cluster.stop_node(4, signal.SIGKILL)
    for index in (4, 1, 2, 3):
        cluster.start_node(index)
    wait_for_success(cluster, "release-lost-data", "--confirm")
    assert cluster.get_hourly_bytes().get(START) == 100_000
