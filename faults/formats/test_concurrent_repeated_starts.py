"""Concurrent flows of one 5-tuple keep their own predecessors if the exporter repeats starts."""

import pytest

from flow_encoding import START, Exporter, Key, build_flow, build_nfdump_row, encode_nfdump
from interval_checker import list_samples

TUNNEL = Key(src_port=0, dst_port=0, protocol=47)
MINUTE_BYTES = 120_000


@pytest.mark.parametrize("route", ["udp", "nfdump"])
@pytest.mark.parametrize("service_types", [[0], [0, 184]], ids=["control", "two-service-types"])
def test_tunnel_with_constant_rate_has_equal_intervals(cluster, service_types, route):
    """The type of service is a flow key on routers, so a tunnel has one flow for each class that it carries."""
    cluster.start_nodes()
    exporter, datagrams, rows = Exporter(), [], []
    for minute in range(1, 61):
        for index, service_type in enumerate(service_types):
            start, end, byte_count = (
                START + 3 * index,
                START + 60 * minute + 3 * index,
                MINUTE_BYTES // len(service_types),
            )
            fields = [*build_flow(byte_count, TUNNEL, start, end - start), (5, 1, service_type), (136, 1, 2)]
            datagrams.append(exporter.encode_records(fields, export_time=end + 1))
            rows.append(build_nfdump_row(start, end, byte_count, TUNNEL, src_tos=service_type))
    if route == "udp":
        cluster.export_datagrams(datagrams)
    else:
        cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC")
    cluster.publish_hours()
    byte_counts = [byte_count for _, _, byte_count in list_samples(cluster)]
    assert byte_counts == pytest.approx([5 * MINUTE_BYTES] * 12, rel=0.01), byte_counts
