"""Two meters that both see all bytes count them once, without a mark."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, Exporter, Field, build_flow, build_key
from interval_checker import MESSAGE_COUNT, assert_exact_and_complete, build_flows, get_export_time

INGRESS, EGRESS = 0, 1
FORWARDED, DROPPED_BY_POLICER = 64, 138


def build_path(point: int) -> list[Field]:
    return [(10, 4, 11), (14, 4, 5), (61, 1, point)]


@pytest.mark.parametrize("points", [(INGRESS, EGRESS), (EGRESS, INGRESS)], ids=["control", "egress-first"])
def test_dropped_packets_of_both_meters_count_once(cluster: Cluster, points: tuple[int, int]) -> None:
    """Both meters report the packets that the output interface discards, with element 89."""
    cluster.start_nodes()
    exporter = Exporter()
    messages = [
        exporter.encode_records(
            *build_flows(index, *build_path(point), (89, 1, status))[flows], export_time=get_export_time(index)
        )
        for index in range(MESSAGE_COUNT)
        for point in points
        for status, flows in [(FORWARDED, slice(15)), (DROPPED_BY_POLICER, slice(15, 20))]
    ]
    cluster.export_datagrams(messages, "--interface", 11)
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("ingress_packet_count", [60, 10], ids=["control", "coalesced-packets"])
def test_equal_bytes_in_fewer_packets_cause_no_mark(cluster: Cluster, ingress_packet_count: int) -> None:
    """Generic receive offload coalesces segments before the ingress meter."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index, start in enumerate(range(START, START + HOUR, 10)):
        flow = build_flow(90_000, build_key(index), start, 5)[:-1]
        flows = [
            [*flow, (2, 8, packet_count), *build_path(point)]
            for point, packet_count in [(INGRESS, ingress_packet_count), (EGRESS, 60)]
        ]
        flows += [build_flow(100, start=start, duration=0) + build_path(point) for point in (INGRESS, EGRESS)]
        messages.append(exporter.encode_records(*flows, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_exact_and_complete(cluster, 2_703_000)


@pytest.mark.parametrize("ingress_timeout", [60, 1800], ids=["control", "longer-active-timeout"])
def test_different_active_timeouts_cause_no_mark(cluster: Cluster, ingress_timeout: int) -> None:
    """One flow lasts the whole hour, beside short ones."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index, end in enumerate(range(START + 10, START + HOUR + 1, 10)):
        for point, timeout in [(INGRESS, ingress_timeout), (EGRESS, 60)]:
            flows = build_flows(index, *build_path(point))
            if (end - START) % timeout == 0:
                flows.append(build_flow(100_000 * timeout, start=end - timeout, duration=timeout) + build_path(point))
            messages.append(exporter.encode_records(*flows, export_time=end))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_exact_and_complete(cluster, 30_600_000)
