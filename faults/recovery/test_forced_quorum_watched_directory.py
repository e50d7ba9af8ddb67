"""N370: watched files count once if `force-quorum` loses their ledger commits, but not their batches."""

import pytest

from disk_faults import NodeGroup
from flow_encoding import HOUR, START, build_records, encode_csv
from known_support import assert_exact
from test_forced_quorum_streams import recover_cluster
from test_restored_watched_directory import deliver_file

pytestmark = pytest.mark.slow

WATCH_OPTIONS = ["--watch", "watched", "--home-node", "node-6"]


@pytest.mark.parametrize("are_survivors_behind", [False, True], ids=["control", "survivors-behind"])
def test_watched_files_count_once_after_forced_quorum(cluster, are_survivors_behind):
    """Two voters are down while three late files are saved on node-6 and node-7. The other voters are destroyed."""
    nodes = NodeGroup(cluster, node_count=7)
    # The leader stores the first copy of each ledger blob. With both copies on the stopped voters, the tap must wait.
    if nodes.get_leader() in (1, 2):
        nodes.kill_nodes(1, 2)
        cluster.wait_until(cluster.has_leader, "another leader")
        nodes.start_nodes(1, 2)
        nodes.wait_until_replicated(delay=0)
    cluster.send_file("flows.csv", encode_csv(build_records(range(60), 1000)), "--home-node", "node-6")
    cluster.run_tap("--until", START + 3 * HOUR + 30, "--home-node", "node-6")
    cluster.wait_until_published()
    tap = cluster.start_tap(*WATCH_OPTIONS)
    deliver_file(cluster, "first.csv", encode_csv(build_records(range(10), 1, START + 3 * HOUR + 60)))
    nodes.wait_until_replicated(delay=2)
    if are_survivors_behind:
        nodes.kill_nodes(1, 2)
    for index in range(60, 120, 20):
        deliver_file(cluster, f"{index}.csv", encode_csv(build_records(range(index, index + 20), 1000)))
    tap.process.kill()
    recover_cluster(cluster, nodes, destroyed=[3, 4, 5], survivors=[1, 2])

    tap = cluster.start_tap(*WATCH_OPTIONS)
    cluster.release_lost_data()
    deliver_file(cluster, "last.csv", encode_csv(build_records(range(10, 20), 1, START + 3 * HOUR + 60)))
    tap.stop_process()
    cluster.publish_hours(START + 4 * HOUR, timeout=90)
    assert_exact(cluster, 120_000)
