"""Records of a failed live tap can be withdrawn after the disks of its nodes were replaced in turn."""

import signal

import pytest

from disk_faults import NodeGroup
from flow_encoding import HOUR, START, build_records, encode_csv


@pytest.mark.slow
@pytest.mark.parametrize("replaced_indexes", [[1], [1, 2]], ids=["control", "two-disks"])
def test_withdrawal_ignores_replaced_nodes(cluster, replaced_indexes):
    nodes = NodeGroup(cluster)
    path = cluster.add_watched_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    tap = cluster.start_tap("--watch", "watched")
    cluster.wait_until(lambda: not path.exists(), "the file to be sent")
    tap.stop_process(signal.SIGKILL)
    for index in replaced_indexes:
        nodes.replace_disk(index)
        nodes.wait_until_replicated()
    options = ["--tap", "a", "--from", START, "--to", START + HOUR, "--reason", "test"]
    assert cluster.query_json("records", "withdraw", *options, "--confirm")["total_bytes"] == 120_000
