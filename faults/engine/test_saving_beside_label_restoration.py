"""The restoration of shed labels does not stop saving."""

import os

import pytest

from cluster_driver import Cluster
from configured_cluster import start_configured_nodes
from flow_encoding import HOUR, START
from test_shedding_delay import encode_costly_rules

TRACE_OPTIONS = ("--rate", 200, "--duration", "55m", "--unique-name-share", 0.9)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("disk_budget_bytes", "is_upgrading"),
    [(1_000_000_000, False), (60_000_000, False), (60_000_000, True)],
    ids=["control", "small_budget", "unfinished-upgrade"],
)
@pytest.mark.timed
def test_taps_save_while_labels_are_restored(cluster: Cluster, disk_budget_bytes: int, is_upgrading: bool) -> None:
    """The small budget holds the log of the first hour, but not that of all four."""
    cluster.write_file("rules.toml", encode_costly_rules())
    current_binary = cluster.binary
    if is_upgrading:
        cluster.binary = os.environ.get("SPLITPATH_0_3_BINARY") or pytest.skip("SPLITPATH_0_3_BINARY is not set")
    nodes = start_configured_nodes(
        cluster,
        ["link01", "link02"],
        thread_count=1,
        engine_settings={"max_classification_lag_ms": 2000},
        storage_settings={"disk_budget_bytes": disk_budget_bytes},
    )
    if is_upgrading:
        for process in nodes.values():
            process.terminate()
            process.wait()
        cluster.binary = current_binary
        cluster.start_nodes()
    cluster.send_generated_trace(START, START + HOUR, *TRACE_OPTIONS)
    cluster.wait_until(lambda: cluster.query_json("status")["correction"], "the restoration of the labels", timeout=90)

    for start in range(START + HOUR, START + 4 * HOUR, HOUR):
        cluster.send_generated_trace(start, start + HOUR, *TRACE_OPTIONS)
