"""From 64 members on, a tap still compares its input with saved batches on any node."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, build_records, encode_csv
from test_asymmetric_partitions import enter_network_namespace  # noqa: F401 (an autouse fixture)

pytestmark = pytest.mark.slow

# The ports of so many nodes exceed a block of the `cluster` fixture. They are free in the private network namespace.
NODE_BASE_PORT = 4000
RECORD_BYTES = 1000
FILES = [build_records(range(30), RECORD_BYTES, START + index * HOUR) for index in range(3)]
SAVED_RECORDS = [record for records in FILES for record in records]
NODE_COUNTS = [pytest.param(63, id="control"), pytest.param(64, id="large_cluster")]


def save_files(cluster: Cluster, node_count: int) -> str:
    """Saves each of FILES with its own home node. Returns a fourth home node."""
    cluster.base_port = NODE_BASE_PORT
    cluster.start_nodes(node_count=node_count)

    def list_owners() -> list[str]:
        return [node["name"] for node in cluster.query_json("status")["nodes"] if node["partitions"]]

    cluster.wait_until(lambda: len(list_owners()) == (node_count if node_count < 64 else node_count - 5), "the owners")
    home_nodes = list_owners()[10::12]
    for index, records in enumerate(FILES):
        cluster.send_file(f"part-{index}.csv", encode_csv(records), "--home-node", home_nodes[index])
    return home_nodes[3]


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_overlapping_file_is_saved_after_home_node_changes(cluster: Cluster, node_count: int) -> None:
    home_node = save_files(cluster, node_count)

    content = encode_csv(SAVED_RECORDS + build_records(range(30, 40), RECORD_BYTES, START + 2 * HOUR))
    cluster.send_file("all.csv", content, "--home-node", home_node)

    cluster.publish_hours()
    assert cluster.get_total_bytes() == (len(SAVED_RECORDS) + 10) * RECORD_BYTES


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_live_tap_skips_saved_records_after_home_node_changes(cluster: Cluster, node_count: int) -> None:
    home_node = save_files(cluster, node_count)

    content = encode_csv(SAVED_RECORDS)
    cluster.run_tap("--stdin", "--max-delay", "1d", "--home-node", home_node, stdin=content.decode(), timeout=60)

    cluster.publish_hours()
    assert cluster.get_total_bytes() == len(SAVED_RECORDS) * RECORD_BYTES
