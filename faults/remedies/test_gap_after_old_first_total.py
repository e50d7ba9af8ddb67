"""PC6: the age of a flow at its first running total does not widen the marks of later gaps."""

import pytest

from flow_encoding import HOUR, REQUEST, START, Exporter, build_key, build_key_fields, build_time_fields
from review_support import issue_bill

LOST_MINUTE = 270


def build_total(key, start, end, byte_count):
    counters = [(85, 8, byte_count), (86, 8, byte_count // 1000 + 1)]
    return [*build_key_fields(key), *build_time_fields(start, end), *counters, (10, 4, 11), (14, 4, 1)]


def count_partial_intervals(cluster, flow_age):
    """By hour. Each flow has a total every 60 s, as declared. One is `flow_age` old at the tap's start."""
    cluster.start_nodes()
    cluster.declare_exporter(domains=[1], active_timeout="60s")
    exporter, datagrams = Exporter(sequence=9000), []
    flow_start = START - 30 * 60 - flow_age
    for minute in range(-30, 300):
        end = START + 60 * minute
        long_flow = build_total(REQUEST, flow_start, end, (end - flow_start) * 1000)
        short_flow = build_total(build_key(minute + 50), end - 2, end - 1, 100)
        datagram = exporter.encode_records(long_flow, short_flow, export_time=end)
        if minute != LOST_MINUTE:
            datagrams.append(datagram)
    cluster.export_datagrams(datagrams, "--interface", 11)
    cluster.publish_hours(START + 5 * HOUR)

    ranges = [
        cluster.get_statement(start=hour, end=hour + HOUR)["range"] for hour in range(START, START + 5 * HOUR, HOUR)
    ]
    return [coverage["partial_sample_count"] for coverage in ranges]


def test_old_flow_widens_mark_by_one_hour_at_most(cluster):
    partial_counts = count_partial_intervals(cluster, 20 * HOUR)
    assert partial_counts[:3] == [0, 0, 0]
    assert 2 <= sum(partial_counts) <= 14


@pytest.mark.parametrize("flow_age", [60, 20 * HOUR], ids=["control", "old-flow"])
def test_lost_datagram_leaves_earlier_hours_complete(cluster, flow_age):
    """VH4."""
    partial_counts = count_partial_intervals(cluster, flow_age)
    assert partial_counts == [0, 0, 0, 0, 2], [entry["command"] for entry in cluster.list_unproven("gap")]
    assert issue_bill(cluster).returncode == 0
