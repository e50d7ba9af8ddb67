"""The restart of an owner during a backlog does not double the delay of the report."""

import time

import pytest

from cluster_driver import Cluster
from configured_cluster import find_leader, start_configured_nodes
from flow_encoding import HOUR, START, format_time
from test_shedding_delay import encode_costly_rules

MAX_LAG = 80
# The documented bound, plus 20 s for the restart and the shed slices.
MAX_DELAY = 1.25 * MAX_LAG + 20


@pytest.mark.slow
@pytest.mark.parametrize("is_restarted", [pytest.param(False, id="control"), pytest.param(True, id="restarted")])
@pytest.mark.timed
def test_report_follows_backlog_within_lag(cluster: Cluster, is_restarted: bool) -> None:
    """As with the default settings, `checkpoint_interval_ms` equals the maximum lag."""
    cluster.write_file("rules.toml", encode_costly_rules())
    settings = {"max_classification_lag_ms": MAX_LAG * 1000, "checkpoint_interval_ms": MAX_LAG * 1000}
    nodes = start_configured_nodes(cluster, ["link01", "link02", "a"], thread_count=1, engine_settings=settings)
    until = START + HOUR + 30
    cluster.send_generated_trace(START, until, "--rate", 600, "--duration", "55m", "--unique-name-share", 0.9)
    cluster.run_tap("--until", format_time(until))
    started_at = time.monotonic()
    time.sleep(0.85 * MAX_LAG)

    if is_restarted:
        name = min(set(nodes) - {find_leader(cluster)})
        nodes[name].terminate()
        nodes[name].wait()
        cluster.start_process("node", "--config", f"cluster/{name}.toml")

    cluster.wait_until(lambda: cluster.query_json("report"), "the report", timeout=2 * MAX_LAG)
    delay = time.monotonic() - started_at
    print(f"{delay=}")
    assert delay < MAX_DELAY
