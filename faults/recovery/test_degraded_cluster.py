"""Backups, forced quorums, upgrades and live input while several nodes are down."""

import signal
import tarfile

import pytest

from cluster_driver import poll_until, send_datagrams
from flow_encoding import HOUR, START, Exporter, build_flow, build_key, build_records, encode_csv
from known_support import assert_exact, assert_exact_or_marked
from test_upgraded_history import start_release

pytestmark = pytest.mark.slow


def test_quorum_is_not_forced_on_vote_only_node_alone(cluster):
    """N296. node-3 has no reports, so a cluster that continues from it alone cannot publish."""
    cluster.resources.callback(cluster.stop_nodes)
    options = ["--nodes", 3, "--vote-only", 3, "--taps", "a", "--base-port", cluster.base_port]
    cluster.run_command("cluster", "up", "--data-dir", "cluster", *options)
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours()
    for index in (1, 2):
        cluster.stop_node(index, signal.SIGKILL)

    def is_refused():
        result = cluster.run_confirmed("nodes", "force-quorum", "--accept-data-loss", check=False)
        assert result.returncode, result.stderr
        return "only votes" in result.stderr

    cluster.wait_until(is_refused, "the refusal", timeout=90)
    for index in (1, 2):
        cluster.start_node(index)
    cluster.wait_until(cluster.has_leader, "a leader")
    assert_exact(cluster, 120_000)


def test_backup_is_restorable_while_ledger_holders_are_down(cluster):
    """N297, U16. The restored cluster lacks a part of the ledger, and must not count the file again."""
    cluster.start_nodes(node_count=5)
    cluster.wait_until(
        lambda: all(node["role"] in ("leader", "voter") for node in cluster.query_json("status")["nodes"]), "5 voters"
    )
    content = encode_csv(build_records(range(120), 1000))
    cluster.send_file("flows.csv", content)
    cluster.publish_hours()
    blobs = list(cluster.data_directory.glob("node-?/storage/blobs/*"))
    cluster.run_command("backup", "complete.tar.gz")
    with tarfile.open(cluster.directory / "complete.tar.gz") as archive:
        digest = next(name for name in archive.getnames() if name.startswith("storage/blobs/")).split("/")[-1]
    holder_indexes = [int(path.parents[2].name[-1]) for path in blobs if path.name == digest]
    # A hedged write can have left a third copy.
    for index in holder_indexes[2:]:
        (cluster.data_directory / f"node-{index}/storage/blobs/{digest}").unlink()
    for index in holder_indexes[:2]:
        cluster.stop_node(index, signal.SIGKILL)
    cluster.wait_until_down(*holder_indexes[:2])

    result = cluster.run_command("backup", "backup.tar.gz", check=False, timeout=120)
    assert result.returncode and "--allow-incomplete" in result.stderr
    assert not (cluster.directory / "backup.tar.gz").exists()
    cluster.run_command("backup", "--allow-incomplete", "backup.tar.gz", timeout=120)

    cluster.start_nodes()
    cluster.destroy_nodes(*range(1, 6))
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    for index in range(1, 6):
        cluster.start_node(index)
    command = ["release-lost-data", "--confirm"]
    cluster.wait_until(lambda: not cluster.run_command(*command, check=False).returncode, "the release", timeout=90)
    cluster.send_file("flows.csv", content, check=False)
    cluster.publish_hours(START + 4 * HOUR)
    assert_exact(cluster, 120_000)


def test_orderly_stop_logs_no_raft_error(cluster):
    """N298."""
    cluster.start_nodes()
    cluster.publish_hours()
    cluster.stop_node(3)
    assert "ERROR openraft::raft::" not in (cluster.data_directory / "node-3.log").read_text()


@pytest.mark.parametrize("indexes", [(1, 2), (1, 2, 3)], ids=["majority", "control"])
def test_upgrade_from_first_release_resumes(cluster, indexes):
    """K32. The voters `indexes` are upgraded, and any other keeps running 0.1.0."""
    current_binary = cluster.binary
    start_release(cluster, "SPLITPATH_0_1_BINARY")
    cluster.binary = current_binary
    for index in indexes:
        cluster.stop_node(index)
        cluster.start_node(index)
    assert poll_until(cluster.has_leader, 40)


@pytest.mark.parametrize(
    "assert_result", [assert_exact, assert_exact_or_marked], ids=["spool-limit", "spool-limit-marked"]
)
def test_datagrams_survive_outage(cluster, assert_result):
    """N295. While all nodes are down, 60 MB of padded records exceed the spool and the socket's buffer."""
    cluster.start_nodes()
    tap, exporter = cluster.start_listener("--spool-limit-mib", 1), Exporter()
    cluster.wait_until_saved(tap)
    cluster.stop_nodes()
    records = ([*build_flow(10, build_key(index), START + index, 1), (210, 20_000, 0)] for index in range(3000))
    datagrams = [exporter.encode_records(record, export_time=START + index + 2) for index, record in enumerate(records)]
    sender = cluster.open_sender()
    send_datagrams(sender, datagrams[:-1], tap)
    cluster.start_nodes()
    cluster.wait_until_saved(tap, timeout=90)
    send_datagrams(sender, datagrams[-1:], tap)
    cluster.wait_until_saved(tap, timeout=90)
    tap.stop_process()
    cluster.publish_hours()
    assert_result(cluster, 30_000)
