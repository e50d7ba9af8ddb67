"""Reports continue on the majority side of a partition, whatever a tap at the other site does."""

import time

import pytest

from cluster_driver import LiveTap, poll_until
from flow_encoding import DAY, HOUR, START, build_key, build_record, encode_csv
from test_zone_partitions import send_hour
from zone_support import ZonedNodes, private_network  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("private_network")]


def start_sites(cluster):
    """Returns the nodes, the leader's zone and the other site's zone."""
    nodes = ZonedNodes(cluster, "a")
    time.sleep(2)
    leader_zone = nodes.zones[nodes.get_leader() - 1]
    return nodes, leader_zone, "west" if leader_zone == "east" else "east"


def start_zone_tap(nodes, zone, *options):
    home_node = f"node-{nodes.list_zone_nodes(zone)[0]}"
    return nodes.start_process(zone, "tap", "--name", "a", "--home-node", home_node, *options)


def start_zone_listener(nodes, zone):
    options = ["--spool-dir", f"spool-{zone}", "--max-delay", "24h"]
    options += ["--listen-udp", f"127.0.0.1:{next(nodes.cluster.free_ports)}"]
    return LiveTap("a", start_zone_tap(nodes, zone, *options), DAY)


@pytest.mark.parametrize("delay", [55, 15], ids=["after-55-s", "control"])
def test_tap_moves_to_leader_site_without_link(cluster, delay):
    """`delay` seconds after the link has failed, the operator starts the other site's tap at the leader's site."""
    nodes, leader_zone, other_zone = start_sites(cluster)
    cluster.wait_until_saved(first := start_zone_listener(nodes, other_zone))
    assert poll_until(nodes.survives_zone_loss, 20)
    nodes.cut_link("east", "west")
    time.sleep(delay)
    try:
        cluster.wait_until_saved(start_zone_listener(nodes, leader_zone), timeout=45)
    finally:
        print(f"exit code of the first tap: {first.process.poll()}")


@pytest.mark.parametrize("case", ["other-site", "control"])
def test_file_is_saved_with_majority_and_two_nodes(cluster, case):
    """The command reaches its site's two nodes and three of five voters. The control runs at the leader's site."""
    nodes, leader_zone, other_zone = start_sites(cluster)
    send_hour(cluster, nodes, other_zone, 0)
    assert poll_until(nodes.survives_zone_loss, 20)
    nodes.cut_link("east", "west")
    time.sleep(10)
    start = START + 600 + HOUR
    name = cluster.write_file("next.csv", encode_csv([build_record(start, 7, build_key(999))]))
    started_at = time.monotonic()
    process = start_zone_tap(nodes, leader_zone if case == "control" else other_zone, name)
    poll_until(lambda: process.poll() is not None, 100)
    print(f"exit code {process.poll()} after {time.monotonic() - started_at:.0f} s: {cluster.tap_log_path.read_text()}")
    assert process.poll() == 0


def test_hour_of_other_site_is_published_without_link(cluster):
    """The second command repeats the file, so it also reads the ledger and compares its records with the log."""
    nodes, _, other_zone = start_sites(cluster)
    nodes.cut_link("east", "west")
    cluster.wait_until_down(*nodes.list_zone_nodes(other_zone))
    for _ in range(2):
        send_hour(cluster, nodes, other_zone, 0, timeout=100)
