"""Other voters confirm the disk of a voter after SIGTERM (docs/operating/membership.md), but never an old copy."""

import os
import shutil
import signal
import subprocess
import time

import pytest

from cluster_driver import poll_until
from disk_faults import BASE_GROUP_ID, NodeGroup
from flow_encoding import START, build_records, encode_csv, format_time
from zone_support import private_network  # noqa: F401

pytestmark = pytest.mark.slow


def isolate_nodes(nodes, indexes):
    """Drops the packets between the nodes `indexes` and all other nodes."""
    rules = "add table ip test; add chain ip test output { type filter hook output priority 0; };"
    for source in nodes.indexes:
        for destination in nodes.indexes:
            if (source in indexes) != (destination in indexes):
                match = f"meta skgid {BASE_GROUP_ID + source} tcp dport {nodes.get_port(destination)}"
                rules += f"add rule ip test output {match} drop;"
    subprocess.run(["nft", rules], check=True)


def restore_links():
    subprocess.run(["nft", "delete table ip test"], check=True)


def wait_for_voters(nodes, indexes):
    def list_voters():
        members = nodes.get_status().get("nodes", [])
        return {int(node["name"][5:]) for node in members if node["role"] in ("leader", "voter")}

    nodes.cluster.wait_until(lambda: list_voters() == set(indexes), f"the voters {indexes}", timeout=60)
    time.sleep(2)


@pytest.mark.usefixtures("private_network")
@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL], ids=["unclaimed-record", "control"])
def test_old_disk_is_not_confirmed_after_change_of_voters(cluster, stop_signal):
    """A voter stops, loses its vote, restarts while the holders of its shutdown record are cut off, and gets its vote
    back. Later it returns with the disk of that shutdown. No other node loses data."""
    nodes = NodeGroup(cluster, "a", node_count=6)
    cluster.wait_until(lambda: len(nodes.list_nodes("leader", "voter")) == 5, "five voters")
    voters = nodes.list_nodes("leader") + nodes.list_nodes("voter")
    holders, restarted, others = voters[:2], voters[2], voters[3:]
    (spare,) = set(nodes.indexes) - set(voters)
    directory = cluster.data_directory / f"node-{restarted}"

    isolate_nodes(nodes, others)
    cluster.stop_node(restarted, stop_signal)
    restore_links()
    snapshot = shutil.copytree(directory, cluster.directory / "snapshot")
    wait_for_voters(nodes, [*holders, *others, spare])

    isolate_nodes(nodes, holders)
    nodes.start_nodes(restarted)
    time.sleep(7)
    restore_links()
    time.sleep(6)
    nodes.kill_nodes(spare)
    wait_for_voters(nodes, voters)

    isolate_nodes(nodes, holders)
    time.sleep(10)
    cluster.wait_until(cluster.has_leader, "a leader")
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)), "--home-node", f"node-{others[0]}")
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 120_000
    cluster.run_command("taps", "add", "b", "--from", format_time(START + 86_400))
    nodes.kill_nodes(restarted, *others)
    shutil.rmtree(directory)
    snapshot.rename(directory)
    restore_links()
    nodes.start_nodes(restarted)
    time.sleep(10)
    print(f"leader without the voters {others}: {cluster.has_leader()}")
    nodes.start_nodes(*others)
    cluster.wait_until(cluster.has_leader, "a leader")
    time.sleep(8)
    print(cluster.run_command("status").stdout)
    tap_names = [tap["name"] for tap in cluster.query_json("status")["taps"]]
    assert (tap_names, cluster.get_total_bytes()) == (["a", "b"], 120_000)


@pytest.mark.parametrize(
    "order", [(2, 3), (3, 2), (2, 1)], ids=["failure-after-shutdown", "control", "first-voter-fails"]
)
def test_cleanly_stopped_voter_needs_only_majority(cluster, order):
    """node-2 is stopped with SIGTERM, and another node crashes. The third keeps running, and node-2 returns."""
    cluster.start_nodes()
    time.sleep(3)
    for index in order:
        cluster.stop_node(index, signal.SIGTERM if index == 2 else signal.SIGKILL)
        time.sleep(4)
    cluster.start_node(2)
    assert poll_until(cluster.has_leader, 30), cluster.run_command("status", check=False).stderr


def test_second_holder_does_not_confirm_old_disk(cluster):
    """node-2 restarts and commits with node-1 alone. node-3 was paused meanwhile, and still has the shutdown record."""
    cluster.start_nodes()
    cluster.publish_hours()
    cluster.stop_node(2)
    directory = cluster.data_directory / "node-2"
    snapshot = shutil.copytree(directory, cluster.directory / "snapshot")
    paused_pid = cluster.get_node_pid(3)
    os.kill(paused_pid, signal.SIGSTOP)
    try:
        cluster.start_node(2)
        cluster.wait_until(cluster.has_leader, "a leader")
        cluster.run_command("taps", "add", "b", "--from", format_time(START + 86_400))
        cluster.stop_node(1, signal.SIGKILL)
        cluster.destroy_nodes(2)
    finally:
        os.kill(paused_pid, signal.SIGCONT)
    snapshot.rename(directory)
    cluster.start_node(2)
    assert not poll_until(cluster.has_leader, 15)
    cluster.start_node(1)
    cluster.wait_until(cluster.has_leader, "a leader")
    assert [tap["name"] for tap in cluster.query_json("status")["taps"]] == ["a", "b"]
