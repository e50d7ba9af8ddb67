"""N94: a node with a small disk budget stays near it while the other nodes have space."""

import os
import subprocess

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_key, build_record, encode_csv
from known_support import set_node_settings

BUDGET_BYTES = 32 << 20
# Allows for blobs, Raft and reports, which may exceed the budget.
MAX_USED_BYTES = 40 << 20


@pytest.mark.parametrize("node_pattern", ["*", "[12]"], ids=["control", "two-small-disks"])
def test_node_stays_within_disk_budget(cluster, node_pattern):
    """The nodes in `node_pattern` have BUDGET_BYTES. Each hour adds about 6 MB, which node-1 is asked to hold."""
    cluster.start_nodes("a", "b", node_count=5)
    set_node_settings(cluster, "storage", node_pattern, disk_budget_bytes=BUDGET_BYTES)
    for start in range(START, START + 9 * HOUR, HOUR):
        records = [
            build_record(start + index // 20, 1, build_key(index), server_name=os.urandom(100).hex())
            for index in range(30_000)
        ]
        cluster.send_file("flows.csv", encode_csv(records), "--home-node", "node-1")
        cluster.publish_hours(start + HOUR)

    def get_used_bytes():
        result = subprocess.run(["du", "-sB1", cluster.data_directory / "node-1"], capture_output=True, text=True)
        return int(result.stdout.split()[0])

    poll_until(lambda: get_used_bytes() <= MAX_USED_BYTES, 20)
    assert get_used_bytes() <= MAX_USED_BYTES
