"""Reports continue in a partition although the reader of a blob reaches neither of its holders."""

import time

import pytest

from disk_faults import BASE_GROUP_ID, NodeGroup
from flow_encoding import DAY, HOUR, START, build_key, build_record, encode_csv
from test_partial_partitions import drop_packets  # noqa: F401

pytestmark = pytest.mark.slow

FIRST_HOUR = START - 2 * DAY
REPORT_TIMEOUT = 120


def encode_halves(start: int, count: int, *, is_reply: bool = False) -> bytes:
    keys = (build_key(start % (1 << 18) * 50 + index) for index in range(count))
    return encode_csv([build_record(start, 100, key.swap_endpoints() if is_reply else key) for key in keys])


@pytest.mark.parametrize("is_one_way", [False, True], ids=["control", "one-way"])
def test_hours_are_published_if_two_nodes_accept_no_connections(drop_packets, cluster, is_one_way):  # noqa: F811
    """A firewall blocks the ports of two of five nodes, so the other three have all batches.
    In the control case, it also blocks the connections that the two open."""
    nodes = NodeGroup(cluster, node_count=5)
    minority = sorted(nodes.list_nodes("voter"))[-2:]
    group_ids = {BASE_GROUP_ID + index for index in minority}
    for index in minority:
        drop_packets(f"meta skgid != {group_ids} tcp dport {nodes.get_port(index)}")
        if not is_one_way:
            drop_packets(f"meta skgid {BASE_GROUP_ID + index}")

    for hour_index in range(10):
        start = FIRST_HOUR + hour_index * HOUR
        cluster.send_file(f"{start}.csv", encode_halves(start + 60, 40), "--until", start + HOUR + 30, timeout=120)
        cluster.wait_until(
            lambda start=start: start in cluster.get_hourly_bytes(), f"hour {hour_index}", REPORT_TIMEOUT
        )


@pytest.mark.parametrize("has_late_record", [False, True], ids=["control", "late-record"])
def test_hours_are_published_if_owner_reaches_only_leader(drop_packets, cluster, has_late_record):  # noqa: F811
    """Four of five nodes all reach each other. The nodes take turns at small corrections."""
    nodes = NodeGroup(cluster, node_count=5, engine="checkpoint_interval_ms = 1000")
    *peers, owner = sorted(nodes.list_nodes("voter"))
    for peer in peers:
        for source, destination in ((owner, peer), (peer, owner)):
            drop_packets(f"meta skgid {BASE_GROUP_ID + source} tcp dport {nodes.get_port(destination)}")

    for hour_index in range(6):
        start = FIRST_HOUR + hour_index * HOUR
        time.sleep(1.5)
        cluster.send_file(f"{start}-1.csv", encode_halves(start + 590, 40), "--until", start + 600)
        time.sleep(1.5)
        cluster.send_file(f"{start}-2.csv", encode_halves(start + 610, 40), "--until", start + 1200)
        time.sleep(1.5)
        if has_late_record:
            cluster.send_file(f"{start}-3.csv", encode_halves(start + 610, 40, is_reply=True))
        cluster.run_tap("--until", start + HOUR + 30)
        cluster.wait_until(
            lambda start=start: start in cluster.get_hourly_bytes(), f"hour {hour_index}", REPORT_TIMEOUT
        )
