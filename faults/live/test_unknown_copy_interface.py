"""Ingress and egress copies count once although one meter does not know the other interface."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import MESSAGE_COUNT, assert_measured_intervals_exact, build_flows, get_export_time

# (ingress interface, egress interface, element 61) of each record of the same packets.
OBSERVATIONS = {
    "control": [(5, 11, 0), (5, 11, 1)],
    "egress-copy-without-input": [(5, 11, 0), (0, 11, 1)],
    "multicast": [(11, 0, 0), (11, 5, 1), (11, 6, 1)],
}


@pytest.mark.parametrize("case", OBSERVATIONS)
def test_copies_with_interface_0_count_once(cluster: Cluster, case: str) -> None:
    cluster.start_nodes()
    exporter = Exporter()
    messages = [
        exporter.encode_records(
            *build_flows(index, (10, 4, ingress), (14, 4, egress), (61, 1, point)), export_time=get_export_time(index)
        )
        for index in range(MESSAGE_COUNT)
        for ingress, egress, point in OBSERVATIONS[case]
    ]
    cluster.export_datagrams(messages, "--interface", 11)
    assert_measured_intervals_exact(cluster)
