"""One node's slow clock must not shorten the marks of a restore, or repeat a version number.

Requires libfaketime.
"""

import time

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_records, encode_csv
from known_support import (
    assert_exact_and_unmarked,
    assert_exact_or_marked,
    build_clock_environment,
    start_restored_node,
)

pytestmark = pytest.mark.slow
# About 5 hours ago, and so after the slow clock's present.
LOST_HOUR = START + 7 * HOUR
OFFSETS = [pytest.param("+0", id="control"), pytest.param("-8h", id="slow-clock")]


def restore_with_clock_offset(cluster, offset):
    """Loses half of LOST_HOUR by a restore, and returns the version of that hour that a reader saw before."""
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours(START + HOUR)
    cluster.run_command("backup", "backup.tar.gz")
    cluster.send_file("lost.csv", encode_csv(build_records(range(0, 120, 2), 2000, LOST_HOUR)))
    cluster.publish_hours(LOST_HOUR + HOUR)
    (lost_report,) = cluster.query_json("report", "--hour", LOST_HOUR)

    cluster.destroy_nodes(1, 2, 3)
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    start_restored_node(cluster, offset)
    for index in (2, 3):
        cluster.start_node(index)
    cluster.wait_until(cluster.has_leader, "a leader", timeout=60)
    assert poll_until(lambda: not cluster.run_command("release-lost-data", "--confirm", check=False).returncode, 60, 1)
    cluster.write_file("offset", b"+0")

    cluster.send_file("kept.csv", encode_csv(build_records(range(1, 120, 2), 1000, LOST_HOUR)))
    cluster.publish_hours(LOST_HOUR + HOUR)
    return lost_report


@pytest.mark.parametrize("offset", OFFSETS)
def test_lost_hour_is_marked(cluster, offset):
    restore_with_clock_offset(cluster, offset)
    assert_exact_or_marked(cluster, 180_000, start=LOST_HOUR, end=LOST_HOUR + HOUR)


@pytest.mark.parametrize("offset", OFFSETS)
def test_version_number_is_not_repeated(cluster, offset):
    lost_report = restore_with_clock_offset(cluster, offset)
    (report,) = cluster.query_json("report", "--hour", LOST_HOUR)
    assert report["total_bytes"] != lost_report["total_bytes"]
    assert report["version"] != lost_report["version"]


@pytest.mark.parametrize("offset", [pytest.param("+0", id="control"), pytest.param("+8h", id="fast-clock")])
def test_hour_after_restore_is_complete(cluster, offset):
    """`--allow-future` replaces a wait of several hours."""
    restore_with_clock_offset(cluster, offset)
    start = START + 16 * HOUR
    content = encode_csv(build_records(range(120), 1000, start))
    cluster.send_file("later.csv", content, "--allow-future", "--until", start + HOUR + 30)
    cluster.wait_until_published()
    assert_exact_and_unmarked(cluster, 120_000, start=start, end=start + HOUR)


@pytest.mark.parametrize(("index", "offset"), [(1, "-8h"), (2, "+8h")], ids=["slow-restored-node", "fast-second-node"])
def test_third_node_that_joins_late_decides_time_of_restore(cluster, index, offset):
    """Node `index` has a wrong clock. The marks cover LOST_HOUR, and no hour after the restore."""
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours(START + HOUR)
    cluster.run_command("backup", "backup.tar.gz")
    cluster.destroy_nodes(1, 2, 3)
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    start_two_nodes(cluster, index, offset)
    wait_for_up_count(cluster, 2)
    time.sleep(3)
    cluster.start_node(3)
    wait_for_up_count(cluster, 3)
    assert poll_until(lambda: not cluster.run_command("release-lost-data", "--confirm", check=False).returncode, 60, 1)

    start = START + 16 * HOUR
    content = encode_csv(build_records(range(120), 1000, LOST_HOUR) + build_records(range(120), 1000, start))
    cluster.send_file("later.csv", content, "--allow-future", "--until", start + HOUR + 30)
    cluster.wait_until_published()
    assert_exact_or_marked(cluster, 180_000, start=LOST_HOUR, end=LOST_HOUR + HOUR)
    assert_exact_and_unmarked(cluster, 120_000, start=start, end=start + HOUR)


def start_two_nodes(cluster, index, offset):
    """Starts the restored node-1, and node-2. Node `index` has `offset` added to its clock."""
    if index == 1:
        start_restored_node(cluster, offset)
        cluster.start_node(2)
    else:
        environment = build_clock_environment(cluster.directory / cluster.write_file("offset", offset.encode()))
        cluster.start_node(1)
        cluster.start_process("node", "--config", "cluster/node-2.toml", **environment)


def wait_for_up_count(cluster, node_count):
    def count_up_nodes():
        return sum(node["state"] == "up" for node in cluster.query_json("status")["nodes"])

    cluster.wait_until(
        lambda: cluster.has_leader() and count_up_nodes() == node_count, f"{node_count} nodes", timeout=60
    )


def test_marks_stay_when_slow_majority_is_corrected(cluster):
    """The restored node has the only right clock, until the two others step forward."""
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours(START + HOUR)
    cluster.run_command("backup", "backup.tar.gz")
    cluster.destroy_nodes(1, 2, 3)
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    cluster.start_node(1)
    environment = build_clock_environment(cluster.directory / cluster.write_file("offset", b"-8h"))
    for index in (2, 3):
        cluster.start_process("node", "--config", f"cluster/node-{index}.toml", **environment)
    wait_for_up_count(cluster, 3)
    assert poll_until(lambda: not cluster.run_command("release-lost-data", "--confirm", check=False).returncode, 60, 1)
    # Covers the cache of libfaketime (1 s).
    time.sleep(3)
    cluster.write_file("offset", b"+0")
    time.sleep(3)

    cluster.send_file("kept.csv", encode_csv(build_records(range(120), 1000, LOST_HOUR)))
    cluster.publish_hours(LOST_HOUR + HOUR)
    assert_exact_or_marked(cluster, 180_000, start=LOST_HOUR, end=LOST_HOUR + HOUR)
