"""Optional elements remove no forwarded bytes from a link without a mark."""

import pytest

from flow_encoding import INTERVAL, START, Exporter, build_flow, build_key

REVERSE = 29305


def assert_bytes_exact_or_marked(cluster, fields, mapping, expected_bytes):
    """Sends one record of 1,000 bytes with `fields` in each interval of the hour."""
    cluster.start_nodes()
    exporter, content = Exporter(), b""
    for index in range(12):
        start = START + index * INTERVAL + 10
        content += exporter.encode_records([*build_flow(1000, build_key(index), start, 1), *fields], export_time=start)
        # Another template keeps the interval measured.
        other = [*build_flow(100, build_key(100 + index), start, 1), (10, 4, 11), (14, 4, 1), (58, 2, 100)]
        content += exporter.encode_records(other, template_id=257, export_time=start)
    cluster.send_file("flows.ipfix", content, "--interface", mapping)
    cluster.publish_hours()
    if cluster.is_complete() and not cluster.has_estimate():
        assert cluster.get_total_bytes() == expected_bytes + 1200


@pytest.mark.parametrize("reverse_vlans", [{58: 200, 59: 100}, {58: 200}], ids=["control", "only-reverse-ingress"])
def test_reply_leaves_by_ingress_vlan_of_request(cluster, reverse_vlans):
    """The request is routed from 11.100 to 1.200, and its reply of 9,000 bytes the opposite way."""
    fields = [((REVERSE, 1), 8, 9000), (10, 4, 11), (14, 4, 1), (58, 2, 100), (59, 2, 200)]
    fields += [((REVERSE, element), 2, vlan) for element, vlan in reverse_vlans.items()]
    assert_bytes_exact_or_marked(cluster, fields, "11.100", 120_000)


@pytest.mark.parametrize("dropped_bytes", [500, 1500], ids=["control", "more-dropped-than-counted"])
def test_forwarded_bytes_count_beside_dropped_bytes(cluster, dropped_bytes):
    """If element 132 exceeds element 1, it cannot be a part of it, so element 1 has only the forwarded bytes."""
    assert_bytes_exact_or_marked(cluster, [(132, 8, dropped_bytes), (10, 4, 1), (14, 4, 11)], "11", 12_000)
