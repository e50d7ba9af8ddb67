"""CA5: a delayed copy of a `counters import` must not replace the samples of a later import (PH1)."""

import json
import os
import signal

import pytest

from cluster_driver import poll_until
from configured_cluster import find_leader
from fault_injection import retry_command
from flow_encoding import HOUR, INTERVAL, START, build_rate_records, encode_csv, format_time

MEGABIT_BYTES = 125_000 * INTERVAL
ROUND_COUNT = 8


def import_counters(cluster, megabit_rate):
    rows = (f"{format_time(START + index * INTERVAL)},{index * megabit_rate * MEGABIT_BYTES},0" for index in range(13))
    path = cluster.write_file("counters.csv", "\n".join(["time,ifHCInOctets,ifHCOutOctets", *rows]).encode())
    retry_command(cluster, "counters", "import", "--link", "a", path)


def get_counter_rate(cluster):
    result = retry_command(cluster, "reconcile", "--from", START, "--to", START + HOUR, "--format", "json")
    return sum(row["counter_bytes"] for row in json.loads(result.stdout)["rows"]) // 12 // MEGABIT_BYTES


def are_all_nodes_up(cluster):
    return cluster.has_leader() and all(node["state"] != "down" for node in cluster.query_json("status")["nodes"])


@pytest.mark.slow
@pytest.mark.parametrize("is_delayed", [False, True], ids=["control", "request-at-paused-leader"])
def test_delayed_import_replaces_no_later_one(cluster, is_delayed):
    """The resumed leader applies the request only if it reads it before it learns of its successor, so this repeats."""
    cluster.start_nodes()
    cluster.send_file("flows.csv", encode_csv(build_rate_records(START, [100] * 12, direction="in", packets=2_500_000)))
    cluster.publish_hours()
    for index in range(ROUND_COUNT if is_delayed else 3):
        # These connect the followers to the leader.
        for _ in range(6):
            import_counters(cluster, 50)
        leader = find_leader(cluster)
        pid = cluster.get_node_pid(int(leader.removeprefix("node-")))
        os.kill(pid, signal.SIGSTOP)
        try:
            if not is_delayed:
                cluster.wait_until(lambda old=leader: cluster.has_leader() and find_leader(cluster) != old, "a leader")
            import_counters(cluster, 100)
            import_counters(cluster, 900)
            assert get_counter_rate(cluster) == 900
        finally:
            os.kill(pid, signal.SIGCONT)
        cluster.wait_until(lambda: are_all_nodes_up(cluster), "the resumed node")
        assert not poll_until(lambda: get_counter_rate(cluster) != 900, 2), (
            f"round {index}: the counters have {get_counter_rate(cluster)} Mbit/s, is_complete: {cluster.is_complete()}"
        )
