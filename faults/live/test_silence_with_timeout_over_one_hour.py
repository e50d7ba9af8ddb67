"""The marks of a silent domain cover its unexported flows, also with an active timeout over an hour."""

import pytest

from flow_encoding import HOUR, START, Exporter, build_flow, build_key
from interval_checker import assert_measured_intervals_exact


@pytest.mark.parametrize("active_timeout", [HOUR, 2 * HOUR], ids=["control", "2-hours"])
def test_cached_flows_of_failed_meter_are_marked(cluster, active_timeout):
    """One of two meters fails in minute 110. Each of its records lasts `active_timeout` seconds."""
    cluster.start_nodes()
    exporters, datagrams = [Exporter(domain=domain, sequence=5000) for domain in (1, 2)], []
    for index, end in enumerate(range(START - 1800, START + 4 * HOUR, 60)):
        for exporter in exporters[: 1 if end > START + 6600 else 2]:
            flow = build_flow(60_000, build_key(exporter.domain << 16 | index), end - active_timeout, active_timeout)
            datagrams.append(exporter.encode_records(flow, export_time=end + 1))
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster)
