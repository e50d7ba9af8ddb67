"""N95: the printed options reproduce a statement, also while the nodes still run 0.4.0."""

import json
import os

import pytest

from billing_support import send_constant_rate
from flow_encoding import HOUR, START


@pytest.mark.parametrize("has_old_nodes", [False, True], ids=["control", "old-nodes"])
def test_unpublished_from_is_applied(cluster, has_old_nodes):
    current_binary = cluster.binary
    if has_old_nodes:
        cluster.binary = os.environ.get("SPLITPATH_0_4_BINARY") or pytest.skip("SPLITPATH_0_4_BINARY is not set")
    cluster.start_nodes()
    cluster.binary = current_binary
    send_constant_rate(cluster, START, START + HOUR, 100)
    cluster.publish_hours(START + HOUR)
    command = ["statement", "--from", START, "--to", START + 3 * HOUR, "--missing", "zero"]
    instruction = cluster.run_command(*command).stdout.split("Reproduce this range with ")[1]
    printed_options = instruction.splitlines()[0].rstrip(".").split()
    cluster.publish_hours(START + 3 * HOUR)

    result = cluster.run_command(*command, *printed_options, "--format", "json")

    assert json.loads(result.stdout)["sample_count"] == 12
