"""The partitions of a node that fails repeatedly move to the others."""

import time

import pytest

from cluster_driver import FAILURE_DETECTION_DELAY, Cluster, poll_until
from configured_cluster import find_leader, start_configured_nodes
from flow_encoding import HOUR, START, format_time
from test_shedding_delay import encode_costly_rules

UPTIME = 3
TIMEOUT = 150


@pytest.mark.slow
@pytest.mark.parametrize(
    "downtime", [pytest.param(FAILURE_DETECTION_DELAY, id="control"), pytest.param(2, id="supervised")]
)
@pytest.mark.timed
def test_hour_is_published_beside_crash_loop(cluster: Cluster, downtime: int) -> None:
    """One follower is killed UPTIME seconds after each start, which is less than its share of the join takes."""
    cluster.write_file("rules.toml", encode_costly_rules())
    nodes = start_configured_nodes(cluster, ["link01", "link02", "a"], thread_count=1)
    name = max(set(nodes) - {find_leader(cluster)})
    until = START + HOUR + 30
    cluster.send_generated_trace(START, until, "--rate", 20, "--duration", "55m", "--unique-name-share", 0.9)
    cluster.run_tap("--until", format_time(until))

    started_at = time.monotonic()
    while not poll_until(lambda: cluster.query_json("report"), UPTIME):
        assert time.monotonic() - started_at < TIMEOUT, cluster.run_command("status").stdout
        nodes[name].kill()
        nodes[name].wait()
        time.sleep(downtime)
        nodes[name] = cluster.start_process("node", "--config", f"cluster/{name}.toml")
