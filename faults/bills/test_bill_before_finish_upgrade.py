"""A node of 0.5.0 shows each bill that an upgraded node has issued before `finish-upgrade` (VA8)."""

import os

import pytest

from billing_support import get_bill, send_constant_rate
from flow_encoding import HOUR, START, format_time


@pytest.mark.parametrize("link_start", [START, START + HOUR], ids=["control", "records-before-start"])
def test_previous_release_shows_bill(cluster, link_start):
    current_binary, month, end = cluster.binary, format_time(START)[:7], START + 3 * HOUR
    previous_binary = os.environ.get("SPLITPATH_0_5_BINARY") or pytest.skip("SPLITPATH_0_5_BINARY is not set")
    cluster.binary = previous_binary
    cluster.start_nodes()
    cluster.run_command("taps", "add", "b", "--from", link_start)
    cluster.tap_names = ["a", "b"]
    send_constant_rate(cluster, START, end, 100, name="b")
    cluster.run_command("contracts", "set", "b", "--currency", "USD", "--price", 1200, "--from", START, "--to", end)
    cluster.publish_hours(end)

    def restart_nodes(binary):
        cluster.stop_nodes()
        cluster.binary = binary
        for index in (1, 2, 3):
            cluster.start_node(index)
        cluster.wait_until(cluster.has_leader, "a leader")
        assert cluster.query_json("status")["cluster_version"] == 5

    restart_nodes(current_binary)
    cluster.run_command("bills", "issue", "b", "--month", month, "--allow-incomplete")
    restart_nodes(previous_binary)
    assert get_bill(cluster, month, "b")["charges"]["total"]
