"""Reports continue in a partial partition, on the side with a majority of the voters."""

import json

import pytest

from disk_faults import BASE_GROUP_ID, NodeGroup
from flow_encoding import HOUR, START
from test_partial_partitions import CONTENT, drop_packets  # noqa: F401 (a fixture)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("peer_count", "is_two_way"), [(4, True), (2, True), (2, False)], ids=["control", "two-way", "one-way"]
)
def test_hour_is_published_if_leader_cannot_reach_holders(drop_packets, cluster, peer_count, is_two_way):  # noqa: F811
    """The leader of five nodes is cut off from the two holders of a tap's batches. The other four all reach each other.
    In the control case, the leader is cut off from all nodes."""
    nodes = NodeGroup(cluster, node_count=5)
    leader = nodes.get_leader()
    peers = [(leader + distance) % 5 + 1 for distance in range(peer_count)]
    cluster.send_file("flows.csv", CONTENT, "--home-node", f"node-{peers[0]}")
    for peer in peers:
        drop_packets(f"meta skgid {BASE_GROUP_ID + leader} tcp dport {nodes.get_port(peer)}")
        if is_two_way:
            drop_packets(f"meta skgid {BASE_GROUP_ID + peer} tcp dport {nodes.get_port(leader)}")
    cluster.run_tap("--until", START + HOUR + 30)
    cluster.wait_until(lambda: cluster.get_total_bytes() == 120_000, "the report", timeout=120)


@pytest.mark.slow
def test_hour_is_published_in_ring(drop_packets, cluster):  # noqa: F811
    """Each of five nodes reaches only its two neighbours, and the leader reaches neither holder."""
    nodes = NodeGroup(cluster, node_count=5)
    cluster.send_file("flows.csv", CONTENT, "--home-node", f"node-{(nodes.get_leader() + 1) % 5 + 1}")
    for source in nodes.indexes:
        for destination in nodes.indexes:
            if (source - destination) % 5 in (2, 3):
                drop_packets(f"meta skgid {BASE_GROUP_ID + source} tcp dport {nodes.get_port(destination)}")
    cluster.run_tap("--until", START + HOUR + 30)

    def has_report():
        result = cluster.run_command("report", "--format", "json", check=False)
        return not result.returncode and sum(hour["total_bytes"] for hour in json.loads(result.stdout)) == 120_000

    cluster.wait_until(has_report, "the report", timeout=180)
