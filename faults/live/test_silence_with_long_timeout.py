"""The marks of a silent domain reach as far back as its unexported flows."""

import pytest

from flow_encoding import HOUR, START, Exporter, build_flow, build_key
from interval_checker import assert_measured_intervals_exact, list_samples


@pytest.mark.parametrize("active_timeout", [60, 1800], ids=["control", "30-minutes"])
def test_cached_flows_of_failed_line_card_are_marked(cluster, active_timeout):
    """One of two line cards fails at minute 50, with the flows of one active timeout in its cache."""
    cluster.start_nodes()
    exporters, datagrams = [Exporter(domain=domain, sequence=5000) for domain in (1, 2)], []
    for index, end in enumerate(range(START - 1800, START + 3 * HOUR, 60)):
        for exporter in exporters[: 1 if end > START + 3000 else 2]:
            flow = build_flow(60_000, build_key(exporter.domain << 16 | index), end - active_timeout, active_timeout)
            datagrams.append(exporter.encode_records(flow, export_time=end + 1))
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster)
    measured_minutes = [minute for minute, coverage, _ in list_samples(cluster) if coverage == "measured"]
    assert measured_minutes == list(range(0, 45 if active_timeout == 60 else 20, 5))
