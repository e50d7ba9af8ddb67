"""Copies in reverse halves count once, and distinct packets of one flow key cause no mark."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, Exporter, Field, Key, build_flow, build_key
from interval_checker import assert_exact_and_complete

INGRESS, EGRESS = 0, 1
START_TIMES = range(START, START + HOUR, 10)


def build_path(ingress: int, egress: int, point: int) -> list[Field]:
    return [(10, 4, ingress), (14, 4, egress), (61, 1, point)]


def build_two_way_flow(key: Key, start: int, byte_counts: tuple[int, int], path: list[Field]) -> list[Field]:
    return [*build_flow(byte_counts[0], key, start, 5), ((29305, 1), 8, byte_counts[1]), ((29305, 2), 8, 9), *path]


@pytest.mark.parametrize("case", ["control", "opposite-orientation", "opposite-orientation-nat"])
def test_two_way_records_of_both_interfaces_count_once(cluster: Cluster, case: str) -> None:
    """Interfaces 5 and 11 each meter the connection. Except in `control`, each one's forward half is its input."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index, start in enumerate(START_TIMES):
        key = build_key(index)
        outside_key = Key("203.0.113.1", src_port=1024 + index) if case != "opposite-orientation" else key
        inside = build_two_way_flow(key, start, (1000, 9000), build_path(5, 11, INGRESS))
        if case == "control":
            outside = build_two_way_flow(outside_key, start, (1000, 9000), build_path(5, 11, EGRESS))
        else:
            outside = build_two_way_flow(outside_key.swap_endpoints(), start, (9000, 1000), build_path(11, 5, INGRESS))
        messages.append(exporter.encode_records(inside, outside, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_exact_and_complete(cluster, 300_000)


@pytest.mark.parametrize("case", ["control", "same-flow"])
def test_packets_that_end_at_router_cause_no_mark(cluster: Cluster, case: str) -> None:
    """Once per interval, a policer or an expired TTL stops one packet, whose record has output interface 0."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index, start in enumerate(START_TIMES):
        flow = build_flow(100_000, build_key(index), start, 5)
        flows = [flow + build_path(11, 5, point) for point in (EGRESS, INGRESS)]
        if index % 30 == 15:
            key = build_key(index + 9000 * (case == "control"))
            flows.append(build_flow(120, key, start + 1, 2) + build_path(11, 0, INGRESS))
        messages.append(exporter.encode_records(*flows, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_exact_and_complete(cluster, 3_000_120)


@pytest.mark.parametrize("case", ["control", "mutual-pings"])
def test_connections_from_both_hosts_cause_no_mark(cluster: Cluster, case: str) -> None:
    """One meter has each connection once. The ICMP identifier, which separates two pings, is not exported."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    key = Key(src_port=0, dst_port=0, protocol=1)
    other_key = (key._replace(dst_ip="198.51.100.2") if case == "control" else key).swap_endpoints()
    for start in START_TIMES:
        outbound = build_two_way_flow(key, start, (840, 840), build_path(5, 11, INGRESS))
        inbound = build_two_way_flow(other_key, start + 1, (420, 420), build_path(11, 5, INGRESS))
        messages.append(exporter.encode_records(outbound, inbound, export_time=start + 7))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_exact_and_complete(cluster, 75_600)
