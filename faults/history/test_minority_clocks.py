"""The cluster's clock is the median of five nodes, so two wrong clocks do not move it."""

import time

import pytest

from cluster_driver import Cluster
from flow_encoding import format_time
from known_support import build_clock_environment

OFFSET = 1800
# Each command reads the clock again, and the order of the nodes' responses varies.
COMMAND_COUNT = 200
WRONG_INDEXES = [pytest.param((1,), id="control"), pytest.param((1, 2), id="two_of_five")]


def start_skewed_nodes(cluster: Cluster, wrong_indexes: tuple[int, ...], offset: int) -> None:
    """Starts five nodes. Those of `wrong_indexes` share a time source that is wrong by `offset` seconds."""
    cluster.start_nodes(node_count=5)
    environment = build_clock_environment(cluster.directory / cluster.write_file("offset", f"{offset:+}".encode()))
    for index in wrong_indexes:
        cluster.stop_node(index)
        cluster.start_process("node", "--config", f"cluster/node-{index}.toml", **environment)
        time.sleep(5)
    cluster.wait_until(lambda: all(node["state"] == "up" for node in cluster.query_json("status")["nodes"]), "5 nodes")


@pytest.mark.parametrize("wrong_indexes", WRONG_INDEXES)
def test_past_watermark_is_accepted(cluster: Cluster, wrong_indexes: tuple[int, ...]) -> None:
    start_skewed_nodes(cluster, wrong_indexes, -OFFSET)

    results = [cluster.run_tap("--until", format_time(time.time() - 60), check=False) for _ in range(COMMAND_COUNT)]

    errors = [result.stderr for result in results if result.returncode]
    assert not errors, f"{len(errors)} of {COMMAND_COUNT} commands failed: {errors[0]}"
