"""Distinct packets that a router discards on ingress and on egress all count, or leave a mark."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter, build_flow, build_key
from interval_checker import assert_exact_and_complete
from test_cross_pair_flows import EGRESS, INGRESS, START_TIMES, build_path

# Values of element 89 (forwardingStatus).
FORWARDED, DISCARDED = 64, 128


def export_records(cluster: Cluster, first_point: int, records: list[tuple[int, int, int, int]]) -> None:
    """Each record is a flow, its bytes, the metering point and the status. The link counts the meter `first_point`."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    records = [(0, 10_000, first_point, FORWARDED), (0, 10_000, 1 - first_point, FORWARDED), *records]
    for index, start in enumerate(START_TIMES):
        flows = [
            [*build_flow(byte_count, build_key(3 * index + flow), start, 5), *build_path(11, 5, point), (89, 1, status)]
            for flow, byte_count, point, status in records
        ]
        messages.append(exporter.encode_records(*flows, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)


@pytest.mark.parametrize("first_point", [INGRESS, EGRESS], ids=["control", "egress-counted"])
def test_distinct_discarded_packets_count(cluster: Cluster, first_point: int) -> None:
    """An input policer and an output queue each discard one flow."""
    records = [(1, 5000, INGRESS, DISCARDED), (2, 3000, INGRESS, FORWARDED), (2, 3000, EGRESS, DISCARDED)]
    export_records(cluster, first_point, records)
    assert_exact_and_complete(cluster, 30 * 18_000)


@pytest.mark.parametrize("single_point", [INGRESS, EGRESS], ids=["input-policer", "output-queue"])
def test_discards_of_one_meter_count_beside_those_of_both(cluster: Cluster, single_point: int) -> None:
    """Both meters report the discards of one flow, and only `single_point` those of another."""
    records = [(1, 5000, EGRESS, DISCARDED), (1, 5000, INGRESS, DISCARDED), (2, 3000, single_point, DISCARDED)]
    export_records(cluster, EGRESS, records + [(2, 3000, INGRESS, FORWARDED)] * (single_point == EGRESS))
    assert_exact_and_complete(cluster, 30 * 18_000)
