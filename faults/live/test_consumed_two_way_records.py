"""The router's replies leave by the link, although it consumes the requests."""

import pytest

from flow_encoding import Exporter, build_key
from interval_checker import assert_exact_and_complete
from test_cross_pair_flows import INGRESS, START_TIMES, build_path, build_two_way_flow


@pytest.mark.parametrize("forwarding_status", [192, 195], ids=["control", "for-us"])
def test_reverse_half_of_consumed_flow_counts(cluster, forwarding_status):
    """Every other connection ends at the router. Status 192 is "consumed", and 195 is "consumed, for us" (RFC 7270)."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    path = [*build_path(11, 0, INGRESS), (89, 1, forwarding_status)]
    for index, start in enumerate(START_TIMES):
        flow = build_two_way_flow(build_key(index), start, (1000, 9000), path)
        forwarded = build_two_way_flow(build_key(1000 + index), start, (500_000, 700_000), build_path(11, 5, INGRESS))
        messages.append(exporter.encode_records(flow, [*forwarded, (89, 1, 64)], export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_exact_and_complete(cluster, 30 * 1_210_000)
