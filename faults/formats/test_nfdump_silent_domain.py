"""A silent observation domain marks its link through nfdump too."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, build_key, build_nfdump_row, encode_nfdump
from interval_checker import (
    MESSAGE_COUNT,
    MESSAGE_PERIOD,
    assert_measured_intervals_exact,
)

FAULT_INDEX = 140


@pytest.mark.parametrize("case", ["control", "line-card"])
def test_silent_domain_is_marked_through_nfdump(cluster: Cluster, case: str) -> None:
    """nfdump gives each observation domain its own `export_sysid`. In `control`, the two also have two addresses."""
    cluster.start_nodes()
    rows = [
        build_nfdump_row(start, start + 1, 10_000, build_key(2 * index + system_id), export_sysid=system_id)
        | {"ip4_router": f"192.0.2.{system_id if case == 'control' else 1}"}
        for index, start in enumerate(range(START, START + MESSAGE_COUNT * MESSAGE_PERIOD, MESSAGE_PERIOD))
        for system_id in ([1, 2] if index < FAULT_INDEX else [1])
    ]
    cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC")
    assert_measured_intervals_exact(cluster)
