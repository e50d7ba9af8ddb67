"""N691: one node's wrong clock changes neither the numbers nor the marks of a restore."""

import time

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_key, build_rate_records, encode_csv, format_time
from known_support import start_restored_node

pytestmark = pytest.mark.slow


def send_hour(cluster, start, key_index, *options):
    records = build_rate_records(start, [4] * 12, build_key(key_index), direction="in")
    cluster.send_file(f"{start}-{key_index}.csv", encode_csv(records), *options)


def start_and_back_up(cluster):
    cluster.start_nodes()
    send_hour(cluster, START, 1)
    cluster.publish_hours(START + HOUR)
    cluster.run_command("backup", "backup.tar.gz")


def restore_with_clock_offset(cluster, offset):
    """Restores on node-1, whose clock has `offset`. The other nodes and the commands have the right time."""
    cluster.destroy_nodes(1, 2, 3)
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    start_restored_node(cluster, offset)
    for index in (2, 3):
        cluster.start_node(index)
    assert poll_until(lambda: not cluster.run_command("release-lost-data", "--confirm", check=False).returncode, 40)


@pytest.mark.parametrize("offset", ["+0h", "-8h"], ids=["control", "clock-behind"])
def test_lost_hour_is_marked_and_renumbered(cluster, offset):
    """The hour has two files, and only one is sent again."""
    hour = START + 8 * HOUR
    start_and_back_up(cluster)
    for key_index in (2, 3):
        send_hour(cluster, hour, key_index)
    cluster.publish_hours(hour + HOUR)
    (lost_report,) = cluster.query_json("report", "--hour", hour)
    restore_with_clock_offset(cluster, offset)
    send_hour(cluster, hour, 2)
    cluster.publish_hours(hour + HOUR)
    (report,) = cluster.query_json("report", "--hour", hour)
    assert report["total_bytes"] < lost_report["total_bytes"]
    coverage = cluster.get_statement(start=hour, end=hour + HOUR)["range"]
    is_renumbered = report["version"] != lost_report["version"]
    assert (is_renumbered, coverage["is_complete"]) == (True, False), (report["version"], coverage["notes"])


@pytest.mark.parametrize("offset", ["+0h", "+8h"], ids=["control", "clock-ahead"])
def test_hour_after_restore_is_complete(cluster, offset):
    """--allow-future only saves the wait for that hour."""
    start_and_back_up(cluster)
    restore_with_clock_offset(cluster, offset)
    hour = (int(time.time()) // HOUR + 2) * HOUR
    send_hour(cluster, hour, 2, "--allow-future", "--until", format_time(hour + HOUR + 30))
    cluster.wait_until(lambda: hour in cluster.get_hourly_bytes(), "the report of the hour after the restore")
    coverage = cluster.get_statement(start=hour, end=hour + HOUR)["range"]
    assert coverage["is_complete"], coverage["notes"]
