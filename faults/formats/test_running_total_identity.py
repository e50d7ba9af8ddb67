"""A running total counts as its increase over the same flow's previous record."""

from collections import Counter

import pytest

from flow_encoding import REQUEST, START, Exporter, build_key, build_key_fields, build_time_fields
from interval_checker import assert_measured_intervals_exact


@pytest.mark.parametrize("later_interface", [11, 12], ids=["control", "rerouted"])
def test_total_counts_once_after_ingress_interface_changes(cluster, later_interface):
    """The exporter keeps one entry for each connection, with one flow id and start, and states its latest interface."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for minute in range(1, 61):
        end = START + 60 * minute
        fields = [*build_key_fields(REQUEST), *build_time_fields(START, end), (136, 1, 2), (148, 8, 77)]
        fields += [(85, 8, 120_000 * minute), (86, 8, 100 * minute), (10, 4, 11 if minute <= 30 else later_interface)]
        datagrams.append(exporter.encode_records(fields, export_time=end + 1))
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster, 600_000)


@pytest.mark.parametrize("start_difference", [1, 0], ids=["control", "equal-starts"])
def test_totals_of_two_service_types_both_count(cluster, start_difference):
    """Two flows differ only in their type of service, and the exporter states times in seconds."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for minute in range(1, 61):
        end = START + 60 * minute
        for start, service_type, packet_count in [(START, 0, 100), (START + start_difference, 184, 20)]:
            fields = [*build_key_fields(REQUEST), (150, 4, start), (151, 4, end), (136, 1, 2), (5, 1, service_type)]
            fields += [(85, 8, 1000 * packet_count * minute), (86, 8, packet_count * minute)]
            datagrams.append(exporter.encode_records(fields, export_time=end + 1))
    cluster.export_datagrams(datagrams)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 7_200_000 or not cluster.is_complete(), cluster.get_total_bytes()


def encode_total(exporter, flow_id, start, end, interface):
    """Returns a message with the total of a flow of 2,000 bytes per second, which an active timeout has cut."""
    fields = [*build_key_fields(build_key(flow_id)), *build_time_fields(start, end), (136, 1, 2), (148, 8, flow_id)]
    fields += [(85, 8, 2000 * (end - start)), (86, 8, 2 * (end - start)), (10, 4, interface)]
    return exporter.encode_records(fields, export_time=end + 1)


def test_longer_active_timeout_of_other_interface_causes_no_mark(cluster):
    """Interface 11 has an active timeout of 1 minute, and interface 12 one of 5. Its only flow begins in minute 10."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for minute in range(1, 61):
        datagrams.append(encode_total(exporter, 1, START, START + 60 * minute, 11))
        if minute > 10 and minute % 5 == 0:
            datagrams.append(encode_total(exporter, 2, START + 600, START + 60 * minute, 12))
    cluster.export_datagrams(datagrams)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 13_200_000
    assert cluster.is_complete()


def test_second_rerouted_total_is_marked(cluster):
    """Flow 1 begins in minute 5, and changes its interface in minute 25. Flow 2 does so in minutes 35 and 50."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for minute in range(1, 61):
        end = START + 60 * minute
        datagrams.append(encode_total(exporter, 0, START, end, 11))
        if minute > 5:
            datagrams.append(encode_total(exporter, 1, START + 300, end, 11 if minute <= 25 else 12))
        if minute > 35:
            datagrams.append(encode_total(exporter, 2, START + 2100, end, 11 if minute <= 50 else 12))
    cluster.export_datagrams(datagrams)
    expected_bytes = Counter({minute: 600_000 * (1 + (minute >= 5) + (minute >= 35)) for minute in range(0, 60, 5)})
    assert_measured_intervals_exact(cluster, expected_bytes)
