"""Reports continue on the majority side if one node's large packets are dropped."""

import pytest

from disk_faults import BASE_GROUP_ID, NodeGroup
from flow_encoding import HOUR, START, build_key, build_record, encode_csv
from test_partial_partitions import drop_packets  # noqa: F401 (a fixture)

RECORD_COUNT = 30_000
RECORD_BYTES = 1000


@pytest.mark.slow
@pytest.mark.parametrize(
    ("role", "max_length"), [("voter", 0), ("voter", 1500), ("leader", 1500)], ids=["control", "follower", "leader"]
)
def test_hour_is_published_beside_mtu_black_hole(drop_packets, cluster, role, max_length):  # noqa: F811
    """Packets above `max_length` are dropped between one node and the others, as by a switch without jumbo frames.
    In the control case, all of them are dropped."""
    nodes = NodeGroup(cluster)
    records = [build_record(START + index % 3000, RECORD_BYTES, build_key(index)) for index in range(RECORD_COUNT)]
    target = nodes.list_nodes(role)[0]
    for peer in set(nodes.indexes) - {target}:
        for source, destination in ((target, peer), (peer, target)):
            port = nodes.get_port(destination)
            drop_packets(
                f"meta skgid {BASE_GROUP_ID + source} tcp dport {port} ct mark set 1 meta length > {max_length}"
            )
    drop_packets(f"ct mark 1 meta length > {max_length}")
    cluster.send_file(
        "flows.csv", encode_csv(records), "--home-node", f"node-{target % 3 + 1}", "--until", START + HOUR + 30
    )
    cluster.wait_until(lambda: nodes.get_status().get("is_caught_up"), "the report", timeout=150)
    assert cluster.get_total_bytes() == RECORD_COUNT * RECORD_BYTES
