"""Distinct connections that one two-way meter reports once cause no mark."""

import random

import pytest

from flow_encoding import HOUR, START, Exporter, Key, build_flow
from interval_checker import list_samples
from test_cross_pair_flows import INGRESS, build_path

CONNECTION_COUNT = 20


def build_connection(key, start, duration, byte_counts, is_outbound):
    """`key` and `byte_counts` begin with the outbound half. `is_outbound` is the direction of the first packet."""
    if not is_outbound:
        key, byte_counts = key.swap_endpoints(), byte_counts[::-1]
    path = build_path(5, 11, INGRESS) if is_outbound else build_path(11, 5, INGRESS)
    reverse_fields = [((29305, 1), 8, byte_counts[1]), ((29305, 2), 8, byte_counts[1] // 1500 + 1)]
    return [*build_flow(byte_counts[0], key, start, duration), *reverse_fields, *path]


@pytest.mark.parametrize("case", ["control", "shared-server", "mutual-pings"])
def test_distinct_connections_cause_no_mark(cluster, case):
    """Each minute has 20 media streams with random times, half of which begin with an inbound packet. Two hosts
    also send 30 pings each, to each other only in `mutual-pings`."""
    cluster.start_nodes()
    generator, exporter, messages = random.Random(1), Exporter(), []
    expected_bytes = 60 * 4 * 2520
    for minute, start in enumerate(range(START, START + HOUR, 60)):
        flows = []
        for index in range(CONNECTION_COUNT):
            server = f"198.51.100.{10 + index * (case != 'shared-server')}"
            key = Key(f"10.0.{minute}.{index}", server, generator.randrange(30_000, 60_000), 8801, 17)
            duration = generator.uniform(10, 30)
            byte_counts = [int(duration * rate * generator.uniform(0.9, 1.1)) for rate in (10_000, 30_000)]
            flows.append(build_connection(key, start + generator.uniform(0, 25), duration, byte_counts, index % 2))
            expected_bytes += sum(byte_counts)
        for index in range(2):
            key = Key(dst_ip=f"198.51.100.{1 + index * (case != 'mutual-pings')}", src_port=0, dst_port=0, protocol=1)
            flows.append(build_connection(key, start + 0.3 * index, 29, (2520, 2520), index))
        messages += [exporter.encode_records(flow, export_time=start + 58) for flow in flows]
    cluster.export_datagrams(messages, "--interface", 11)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == expected_bytes
    assert cluster.is_complete(), str(list_samples(cluster))
