"""CA2: a former leader that resumes must not delete the counters that its successor has saved."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from configured_cluster import find_leader
from flow_encoding import DAY, HOUR, INTERVAL, START, build_rate_records, encode_csv, format_time

MEGABIT_BYTES = 125_000 * INTERVAL
HOURS = range(START, START + 5 * HOUR, HOUR)
# With this many clients, the leader nearly always has an import in progress.
CLIENT_COUNT = 6
MAX_IMPORT_COUNT = 200


def write_counters(cluster, name, start, duration):
    indexes = range(duration // INTERVAL + 1)
    rows = (f"{format_time(start + index * INTERVAL)},{index * 900 * MEGABIT_BYTES},0" for index in indexes)
    return cluster.write_file(name, "\n".join(["time,ifHCInOctets,ifHCOutOctets", *rows]).encode())


def import_other_link(cluster, stop_event, results):
    while not stop_event.is_set() and len(results) < MAX_IMPORT_COUNT:
        results.append(cluster.run_command("counters", "import", "--link", "b", "b.csv", check=False, timeout=120))


def import_hour(cluster, hour, client_count, is_paused):
    """Imports `hour` of link a. With `is_paused`, the leader is paused meanwhile, and its successor saves the hour."""
    leader = find_leader(cluster)
    pid = cluster.get_node_pid(int(leader.removeprefix("node-")))
    stop_event, results = threading.Event(), []
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        try:
            futures = [executor.submit(import_other_link, cluster, stop_event, results) for _ in range(client_count)]
            cluster.wait_until(lambda: len(results) >= 1.5 * client_count, "the first imports of link b", 90)
            if is_paused:
                os.kill(pid, signal.SIGSTOP)
                stop_event.set()
                cluster.wait_until(lambda: cluster.has_leader() and find_leader(cluster) != leader, "a new leader")
            cluster.run_command("counters", "import", "--link", "a", write_counters(cluster, "a.csv", hour, HOUR))
        finally:
            stop_event.set()
            os.kill(pid, signal.SIGCONT)
    for future in futures:
        future.result()
    cluster.wait_until(lambda: all(node["state"] != "down" for node in cluster.query_json("status")["nodes"]), "nodes")


@pytest.mark.parametrize(
    ("client_count", "is_paused"),
    [(0, True), (CLIENT_COUNT, False), (CLIENT_COUNT, True)],
    ids=["control-idle-leader", "control-no-pause", "paused-during-import"],
)
@pytest.mark.slow
def test_saved_counters_survive_resumed_leader(cluster, client_count, is_paused):
    cluster.start_nodes("a", "b")
    write_counters(cluster, "b.csv", START - 25 * DAY, 25 * DAY)
    for hour in HOURS:
        import_hour(cluster, hour, client_count, is_paused)
    records = build_rate_records(START, [100] * 12 * len(HOURS), direction="in", packets=2_500_000)
    cluster.send_file("flows.csv", encode_csv(records))
    cluster.publish_hours(HOURS.stop)

    complete_hours = [format_time(hour) for hour in HOURS if cluster.is_complete(start=hour, end=hour + HOUR)]
    checked_periods = cluster.get_statement(end=HOURS.stop)["checked_periods"]
    assert not complete_hours, f"complete with 100 of the imported 900 Mbit/s; {checked_periods=}"
