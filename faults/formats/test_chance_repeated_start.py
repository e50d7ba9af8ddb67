"""Two short records with one start make no estimates of an exporter's exact long records."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, build_key, build_nfdump_row, encode_nfdump


@pytest.mark.parametrize("start_offset", [2, 0], ids=["control", "same-second"])
def test_concurrent_deltas_cause_no_estimate(cluster: Cluster, start_offset: int) -> None:
    """The exporter has an active timeout of 30 minutes, and gives each record a new start."""
    cluster.start_nodes()
    rows = [
        build_nfdump_row(start, start + 1800, 6000, build_key(index))
        for start in (START, START + 1800)
        for index in range(9)
    ]
    rows[9:9] = [
        build_nfdump_row(START + 2000, START + 2001, 100),
        build_nfdump_row(START + 2000 + start_offset, START + 2005, 100),
    ]
    cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC")
    cluster.publish_hours()
    assert (cluster.get_total_bytes(), cluster.has_estimate()) == (108_200, False)
