"""Two-way records of two meters with opposite orientation count once, or leave a mark."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, Exporter, build_flow, build_key
from interval_checker import assert_measured_intervals_exact


@pytest.mark.parametrize("case", ["control", "other-active-timeout", "equal-ports"])
def test_opposite_meters_are_exact_or_marked(cluster: Cluster, case: str) -> None:
    """20 connections last the whole hour. The forward half of each meter is the input of its interface."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    keys = [build_key(index) for index in range(20)]
    if case == "equal-ports":
        keys = [key._replace(src_port=4500, dst_port=4500, protocol=17) for key in keys]
    meters = [
        ((5, 11), keys, (1000, 9000), 60),
        ((11, 5), [key.swap_endpoints() for key in keys], (9000, 1000), 120 if case == "other-active-timeout" else 60),
    ]
    for end in range(60, HOUR + 1, 60):
        for (ingress, egress), meter_keys, (forward_rate, reverse_rate), timeout in meters:
            if end % timeout == 0:
                fields = [((29305, 1), 8, reverse_rate * timeout), ((29305, 2), 8, reverse_rate * timeout // 1500 + 1)]
                fields += [(10, 4, ingress), (14, 4, egress), (61, 1, 0)]
                flows = [build_flow(forward_rate * timeout, key, START + end - timeout, timeout) for key in meter_keys]
                messages.append(exporter.encode_records(*(flow + fields for flow in flows), export_time=START + end))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_measured_intervals_exact(cluster, 60_000_000)
