"""Records of the uncounted meter that are no copies count, or leave a mark."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import MESSAGE_COUNT, assert_measured_intervals_exact, build_flows, get_export_time

INGRESS, EGRESS = 0, 1
FORWARDED, DROPPED = 64, 129
# (element 61, element 89, flows) of each message of a period, which has 20 flows.
MESSAGES = {
    "control": [(INGRESS, FORWARDED, slice(10)), (INGRESS, DROPPED, slice(10, 20)), (EGRESS, FORWARDED, slice(10))],
    "dropped": [(EGRESS, FORWARDED, slice(10)), (INGRESS, FORWARDED, slice(10)), (INGRESS, DROPPED, slice(10, 20))],
    "subset": [(INGRESS, FORWARDED, slice(1)), (EGRESS, FORWARDED, slice(20))],
}


@pytest.mark.parametrize("case", MESSAGES)
def test_records_without_counted_original_are_not_lost(cluster: Cluster, case: str) -> None:
    cluster.start_nodes()
    exporter = Exporter()
    messages = [
        exporter.encode_records(
            *build_flows(index, (10, 4, 11), (14, 4, 5), (61, 1, point), (89, 1, status))[flows],
            export_time=get_export_time(index),
        )
        for index in range(MESSAGE_COUNT)
        for point, status, flows in MESSAGES[case]
    ]
    cluster.export_datagrams(messages, "--interface", 11)
    assert_measured_intervals_exact(cluster)
