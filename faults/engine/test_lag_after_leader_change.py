"""A change of leader does not restart the classification lag. Belongs in engine/."""

import subprocess
import time
from os import sched_getaffinity

import pytest

from cluster_driver import Cluster
from configured_cluster import find_leader, start_configured_nodes
from flow_encoding import HOUR, START, format_time
from test_shedding_delay import encode_costly_rules

MAX_LAG = 40
# The documented bound, plus 20 s for the failover and the repeated work.
MAX_DELAY = 1.25 * MAX_LAG + 20


@pytest.mark.slow
@pytest.mark.parametrize("stopped", ["control", "follower", "leader"])
@pytest.mark.timed
def test_report_follows_backlog_within_lag(cluster: Cluster, stopped: str) -> None:
    cluster.write_file("rules.toml", encode_costly_rules())
    settings = {"max_classification_lag_ms": MAX_LAG * 1000, "commit_bytes": 30_000, "checkpoint_interval_ms": 3000}
    nodes = start_configured_nodes(cluster, ["link01", "link02", "a"], thread_count=1, engine_settings=settings)
    until = START + HOUR + 30
    cluster.send_generated_trace(START, until, "--rate", 200, "--duration", "55m", "--unique-name-share", 0.5)
    cores = sorted(sched_getaffinity(0))
    core = cores[cluster.base_port // 50 % len(cores)]
    for process in nodes.values():
        subprocess.run(["taskset", "-apc", str(core), str(process.pid)], capture_output=True, check=False)
    cluster.run_tap("--until", format_time(until))
    started_at = time.monotonic()
    time.sleep(MAX_LAG - 5)
    leader = find_leader(cluster)
    if stopped != "control":
        nodes[leader if stopped == "leader" else min(set(nodes) - {leader})].terminate()
    cluster.wait_until(lambda: cluster.query_json("report"), "the report", timeout=55)
    delay = time.monotonic() - started_at
    print(f"{stopped=} {delay=}")
    assert delay < MAX_DELAY
