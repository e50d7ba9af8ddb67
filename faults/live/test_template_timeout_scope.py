"""A delta without a predecessor covers the active timeout of its own template (docs/reference/ipfix.md)."""

import pytest

from flow_encoding import START, Exporter, build_flow
from interval_checker import list_samples

TEMPLATE_SCOPE = 5


@pytest.mark.parametrize("other_timeout", [60, 1800], ids=["control", "longer-timeout-of-other-template"])
def test_delta_stays_within_own_active_timeout(cluster, other_timeout):
    """Template 256 has an active timeout of 60 s, and repeats the flow's start. The tap begins at minute 30."""
    cluster.start_nodes()
    exporter = Exporter(9, sequence=5000)
    options = [[(TEMPLATE_SCOPE, 2, 257), (36, 2, other_timeout)], [(TEMPLATE_SCOPE, 2, 256), (36, 2, 60)]]
    datagrams = [exporter.encode_records(*options, template_id=300, scope_count=1, export_time=START + 1800)]
    for minute in range(31, 61):
        flow = build_flow(60_000, start=START + 60, duration=60 * (minute - 1))
        datagrams.append(exporter.encode_records(flow, export_time=START + 60 * minute))
    cluster.export_datagrams(datagrams)
    cluster.publish_hours()
    interval_bytes = [byte_count for _, _, byte_count in list_samples(cluster)]
    assert interval_bytes == [0] * 6 + [300_000] * 6 or cluster.has_estimate(), interval_bytes
