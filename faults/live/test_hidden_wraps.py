"""A 32-bit running total that wraps and still grows is not reported as exact."""

import pytest

from flow_encoding import START, Exporter, build_key_fields, build_uptime_fields

# 100 Mbit/s for an active timeout of 30 minutes.
PERIOD_BYTES = 22_500_000_000


@pytest.mark.parametrize("counter_length", [8, 4], ids=["control", "32-bit"])
def test_wrapped_total_that_grows_is_counted_or_marked(cluster, counter_length):
    """The second record adds 15 million packets, and its total modulo 2^32 exceeds that of the first."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(9), []
    for end, total_bytes in [(START + 1800, 1_500_000_000), (START + 3600, 1_500_000_000 + PERIOD_BYTES)]:
        counters = [(1, counter_length, total_bytes % 256**counter_length), (2, 4, total_bytes // 1500)]
        record = [*build_key_fields(), *build_uptime_fields(START, end), *counters]
        datagrams.append(exporter.encode_records(record, export_time=end))
    cluster.export_datagrams(datagrams, "--running-totals")
    cluster.publish_hours()
    total_bytes = cluster.get_total_bytes()
    assert total_bytes == 1_500_000_000 + PERIOD_BYTES or not cluster.is_complete(), total_bytes
