"""Interim deltas of nfdump continue their flow although its type of service changes."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, build_nfdump_row, encode_nfdump


@pytest.mark.parametrize("later_value", [0, 2, 32], ids=["control", "ecn", "dscp"])
def test_deltas_with_repeated_starts_keep_their_intervals(cluster: Cluster, later_value: int) -> None:
    """The type of service is no key field of the exporter, and changes at minute 30."""
    cluster.start_nodes()
    rows = [
        build_nfdump_row(START, START + 60 * minute, 1000, src_tos=later_value * (minute >= 30))
        for minute in range(1, 61)
    ]
    cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC")
    cluster.publish_hours()
    samples = cluster.get_statement("a", "--samples")["samples"]
    assert [sample["unknown_direction_bytes"] for sample in samples] == [5000] * 12
    assert not cluster.has_estimate()
