"""Distinct connections of one two-way meter all count, also if the first two resemble each other."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter, Key, build_key
from interval_checker import list_samples
from test_cross_pair_flows import INGRESS, START_TIMES, build_path, build_two_way_flow


@pytest.mark.parametrize("byte_count", [77, 76], ids=["control", "equal-bytes"])
def test_similar_first_connections_do_not_merge_meters(cluster: Cluster, byte_count: int) -> None:
    """Each connection has one record. A remote peer exchanges one packet with each of two local hosts."""
    cluster.start_nodes()
    exporter = Exporter()
    outbound, inbound = build_path(5, 11, INGRESS), build_path(11, 5, INGRESS)
    first = build_two_way_flow(Key("192.0.2.1", "198.51.100.9", 4000, 6881, 17), START, (76, 76), outbound)
    second = build_two_way_flow(Key("198.51.100.9", "192.0.2.2", 6881, 5000, 17), START, (byte_count,) * 2, inbound)
    messages = [exporter.encode_records(first, second, export_time=START + 6)]
    for index, start in enumerate(START_TIMES):
        flows = [
            build_two_way_flow(build_key(index), start, (1000, 9000), outbound),
            build_two_way_flow(build_key(5000 + index).swap_endpoints(), start, (8000, 1100), inbound),
        ]
        messages.append(exporter.encode_records(*flows, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    cluster.publish_hours()
    samples = list_samples(cluster)[1:]
    assert [sample[1:] for sample in samples] == [("measured", 573_000)] * 11, str(samples)
