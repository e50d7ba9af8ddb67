"""A router whose export lacks nothing of a link leaves that link complete."""

import pytest

from flow_encoding import START, Exporter, build_flow, build_key, build_time_fields
from interval_checker import MESSAGE_COUNT, MESSAGE_PERIOD, assert_exact_and_complete, encode_messages, get_export_time


@pytest.mark.parametrize("ingress_interface", [12, 22], ids=["control", "unmapped-interfaces"])
def test_records_without_addresses_on_no_link_are_no_loss(cluster, ingress_interface):
    """The router also meters MPLS pseudowires, whose records have labels and interfaces, but no IP addresses."""
    cluster.start_nodes("a", "b")
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        datagrams += encode_messages(exporter, [index], fields=[(10, 4, 11), (14, 4, 21)])
        if index % 6 == 0:
            start = START + index * MESSAGE_PERIOD
            fields = [(70, 3, 16001 << 4), (10, 4, ingress_interface), (14, 4, 21), (1, 8, 500), (2, 8, 1)]
            fields += build_time_fields(start, start + 1)
            datagrams.append(exporter.encode_records(fields, template_id=259, export_time=get_export_time(index)))
    cluster.export_datagrams(datagrams, "--interface", 11, "--interface", "12=b")
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("former_interval", [4096, 100], ids=["control", "interval-raised"])
def test_sparse_pair_is_no_meter_pause_after_rate_change(cluster, former_interval):
    """Ingress and egress meters sample 1 in 4,096 independently, and each selects one packet of the pair per minute.
    Until 2 hours before, they had `former_interval`."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(-3 * MESSAGE_COUNT, 2 * MESSAGE_COUNT, 3):
        interval = former_interval if index < -2 * MESSAGE_COUNT else 4096
        flow = build_flow(1000, build_key(index + 10_000), START + index * MESSAGE_PERIOD, 0)
        fields = [*flow, (10, 4, 11), (14, 4, 21), (61, 1, index % 2), (34, 4, interval)]
        datagrams.append(exporter.encode_records(fields, export_time=get_export_time(index)))
    cluster.export_datagrams(datagrams, "--interface", 11)
    assert_exact_and_complete(cluster, 5 * 4096 * 1000)


@pytest.mark.parametrize("forwarding_status", [130, 195], ids=["control", "consumed"])
def test_packets_for_the_router_itself_are_no_unknown_interface(cluster, forwarding_status):
    """An idle line card meters only the routing protocols of a backup link. Status 195 is "consumed, for us" and 130
    is a drop (RFC 7270 section 4.12), so neither has an egress interface."""
    cluster.start_nodes()
    exporter, idle_exporter, datagrams = Exporter(), Exporter(domain=2), []
    for index in range(MESSAGE_COUNT):
        datagrams += encode_messages(exporter, [index], fields=[(10, 4, 11), (14, 4, 21), (89, 1, 64)])
        if index % 6 == 0:
            flow = build_flow(59, start=START + index * MESSAGE_PERIOD, duration=0)
            fields = [*flow, (10, 4, 31), (14, 4, 0), (89, 1, forwarding_status)]
            datagrams.append(idle_exporter.encode_records(fields, export_time=get_export_time(index)))
    cluster.export_datagrams(datagrams, "--interface", 11)
    assert_exact_and_complete(cluster)
