"""Copies that count twice because one meter states interface 0 leave a mark."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter, build_flow, build_key
from interval_checker import assert_measured_intervals_exact
from test_cross_pair_flows import EGRESS, INGRESS, START_TIMES, build_path


@pytest.mark.parametrize("local_count", [0, 20], ids=["control", "local-flows"])
def test_copies_beside_local_flows_are_marked(cluster: Cluster, local_count: int) -> None:
    """For each forwarded flow, the router sends `local_count` small flows itself, which only the egress meter has."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index, start in enumerate(START_TIMES):
        flow = build_flow(90_000, build_key(index), start, 5)
        flows = [flow + build_path(5, 11, INGRESS), flow + build_path(0, 11, EGRESS)]
        local_keys = [build_key(1000 + local_count * index + offset) for offset in range(local_count)]
        flows += [build_flow(100, key, start, 5) + build_path(0, 11, EGRESS) for key in local_keys]
        messages.append(exporter.encode_records(*flows, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_measured_intervals_exact(cluster, 30 * (90_000 + 100 * local_count))


def test_copies_beside_flows_to_router_are_marked(cluster: Cluster) -> None:
    """The ingress meter states output 0, for forwarded flows and for the many small ones that end at the router."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index, start in enumerate(START_TIMES):
        flow = build_flow(90_000, build_key(index), start, 5)
        flows = [flow + build_path(11, 0, INGRESS), flow + build_path(11, 5, EGRESS)]
        local_keys = [build_key(1000 + 20 * index + offset) for offset in range(20)]
        flows += [build_flow(100, key, start, 5) + build_path(11, 0, INGRESS) for key in local_keys]
        messages.append(exporter.encode_records(*flows, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_measured_intervals_exact(cluster, 30 * 92_000)
