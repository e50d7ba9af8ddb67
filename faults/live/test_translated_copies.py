"""Ingress and egress copies count once per link, also if the router translates their address family."""

import pytest

from flow_encoding import START, Exporter, Key, build_flow
from interval_checker import MESSAGE_COUNT, MESSAGE_PERIOD, assert_measured_intervals_exact, get_export_time

# 198.51.100.1 after each shorter prefix of RFC 6052.
TRANSLATED_ADDRESSES = {
    "prefix-32": "2001:db8:c633:6401::",
    "prefix-40": "2001:db8:1c6:3364:1::",
    "prefix-48": "2001:db8:122:c633:64:100::",
    "prefix-56": "2001:db8:122:3c6:33:6401::",
    "prefix-64": "2001:db8:122:344:c6:3364:100:0",
}


@pytest.mark.parametrize(
    "inside_addresses",
    [
        ("100.64.0.1", "198.51.100.1"),
        ("2001:db8::1", "64:ff9b::c633:6401"),
        *(("2001:db8::1", address) for address in TRANSLATED_ADDRESSES.values()),
    ],
    ids=["control", "nat64", *TRANSLATED_ADDRESSES],
)
def test_copies_of_translated_packets_count_once(cluster, inside_addresses):
    """The ingress meter sees the packets before their translation, and the egress meter after it."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        for point, addresses in enumerate([inside_addresses, ("203.0.113.1", "198.51.100.1")]):
            flow = build_flow(20_000, Key(*addresses, 1024 + index), START + index * MESSAGE_PERIOD, 1)
            flow += [(10, 4, 5), (14, 4, 11), (61, 1, point)]
            datagrams.append(exporter.encode_records(flow, template_id=256 + point, export_time=get_export_time(index)))
    cluster.export_datagrams(datagrams, "--interface", "11")
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("is_translated", [True, False], ids=["nat64", "dual-stack"])
def test_either_meter_confirms_no_translated_copies(cluster, is_translated):
    """Each meter sees all packets. Without a translation, each reports first for one address family."""
    cluster.start_nodes()
    cluster.declare_exporter(meter="either")
    ipv6, ipv4 = ("2001:db8::1", "64:ff9b::c633:6401"), ("203.0.113.1", "198.51.100.1")
    paths = [(0, ipv6), (1, ipv4)] + ([] if is_translated else [(1, ipv6), (0, ipv4)])
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        for point, addresses in paths:
            key = Key(*addresses, 1024 + index)
            flow = build_flow(40_000 // len(paths), key, START + index * MESSAGE_PERIOD, 1)
            flow += [(10, 4, 5), (14, 4, 11), (61, 1, point)]
            template_id = 256 + (addresses == ipv4)
            datagrams.append(exporter.encode_records(flow, template_id=template_id, export_time=get_export_time(index)))
    cluster.export_datagrams(datagrams, "--interface", "11")
    assert_measured_intervals_exact(cluster)
    assert cluster.is_complete() != is_translated
    assert bool(cluster.list_unproven("meter")) == is_translated
