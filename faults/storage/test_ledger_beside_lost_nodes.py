"""T5: a tap continues while two nodes are down that hold none of its batches (docs/reference/guarantees.md)."""

import signal
from contextlib import suppress
from pathlib import Path

import pytest

from cluster_driver import find_values
from configured_cluster import find_leader
from disk_faults import NodeGroup
from flow_encoding import HOUR, START, build_records, encode_csv, format_time
from known_support import assert_exact_and_unmarked, set_node_settings

pytestmark = pytest.mark.slow


def send_records(cluster, indexes, home_index=3):
    content = encode_csv(build_records(indexes, 1000))
    cluster.send_file(
        f"{indexes.start}-{indexes.stop}-{indexes.step}.csv", content, "--home-node", f"node-{home_index}"
    )


def start_five_voters(cluster):
    cluster.start_nodes(node_count=5)
    cluster.wait_until(
        lambda: all(node["role"] in ("leader", "voter") for node in cluster.query_json("status")["nodes"]), "5 voters"
    )


def count_missing_copies(cluster):
    status = cluster.query_json("status")
    return sum(find_values(status, "under_replicated_batch_count") + find_values(status, "under_replicated_blob_count"))


def read_blobs(cluster, read_path, node_index="?"):
    """Returns `read_path(path)` by path. Running nodes rename their temporary files, and delete unused blobs."""
    values = {}
    for path in cluster.data_directory.glob(f"node-{node_index}/storage/blobs/*"):
        with suppress(FileNotFoundError):
            if path.suffix != ".tmp":
                values[path] = read_path(path)
    return values


def test_tap_continues_without_two_other_nodes(cluster):
    """Each file adds a page, and the last file needs all of them."""
    start_five_voters(cluster)
    for first_index in range(5):
        send_records(cluster, range(first_index, 120, 6))
    cluster.destroy_nodes(1, 2)
    send_records(cluster, range(5, 120, 6))
    cluster.publish_hours(START + HOUR)
    assert_exact_and_unmarked(cluster, 120_000)


def test_log_decides_while_page_is_on_stopped_nodes(cluster):
    """The tap has moved to another home node. Its first batches have other copies, but their page has none."""
    nodes = NodeGroup(cluster, node_count=5, storage="repair_delay_ms = 0")
    cluster.wait_until(lambda: len(nodes.list_nodes("leader", "voter")) == 5, "5 voters")
    send_records(cluster, range(60), home_index=1)
    (page_name,) = {path.name for path, content in read_blobs(cluster, Path.read_bytes).items() if content[:1] == b"P"}
    send_records(cluster, range(60, 61))
    for index in (1, 2):
        nodes.kill_nodes(index)
        cluster.wait_until_down(index)
        cluster.wait_until(lambda: not count_missing_copies(cluster), "the repair")
    for path in cluster.data_directory.glob(f"node-[345]/storage/blobs/{page_name}"):
        path.unlink()
    # These are more files than the ledger has pages, so it would merge the unavailable one.
    for index in range(61, 76):
        send_records(cluster, range(index, index + 1))
    send_records(cluster, range(120))
    cluster.publish_hours(START + HOUR)
    assert_exact_and_unmarked(cluster, 120_000)


def test_report_is_recomputed_without_holders_of_open_sums(cluster):
    """The leader stores the open hour's sums on itself and on one more node. The batches are on the next two."""
    start_five_voters(cluster)
    set_node_settings(cluster, "engine", commit_interval_ms=1)
    leader_index = int(find_leader(cluster).removeprefix("node-"))
    options = ["--home-node", f"node-{leader_index % 5 + 1}", "--until", START + HOUR - 30]
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)), *options)
    processed_until = format_time(START + HOUR - 30)
    cluster.wait_until(lambda: cluster.query_json("status")["processed_until"] == processed_until, "the sums")
    write_times_ns = read_blobs(cluster, lambda path: path.stat().st_mtime_ns, leader_index)
    sums_name = max(write_times_ns, key=write_times_ns.get).name
    for path in list(cluster.data_directory.glob(f"node-?/storage/blobs/{sums_name}"))[:2]:
        cluster.stop_node(int(path.parents[2].name.removeprefix("node-")), signal.SIGKILL)
    cluster.publish_hours(START + HOUR, timeout=60)
    assert_exact_and_unmarked(cluster, 120_000)
