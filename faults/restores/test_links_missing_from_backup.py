"""OT2, OT4: restores a backup that is older than a change of a live tap's links (docs/operating/backup.md).

Requires libfaketime.
"""

import re
import shlex
import time
from pathlib import Path

import pytest

from cluster_driver import poll_until
from flow_encoding import DAY, HOUR, START
from interval_checker import list_samples
from mapping_support import INTERVAL_BYTES, POLL_DELAY, Router, apply_links

pytestmark = pytest.mark.slow

LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
BACKUP_FILE = "backup.tar.gz"


def set_clock(cluster, timestamp):
    """Sets the clock of the processes that start from now on."""
    if not LIBRARY:
        pytest.skip("requires libfaketime")
    offset = f"{round(timestamp - time.time()):+}"
    cluster.environment |= {"LD_PRELOAD": str(LIBRARY), "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def restore_destroyed_nodes(cluster):
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", BACKUP_FILE)
    for index in (1, 2, 3):
        cluster.start_node(index)
    cluster.wait_until(cluster.has_leader, "a leader", timeout=60)
    cluster.wait_until(
        lambda: not cluster.run_command("release-lost-data", "--confirm", check=False).returncode, "the release"
    )


def publish_hour(cluster, tap):
    time.sleep(POLL_DELAY)
    tap.stop_process()
    for name in cluster.tap_names:
        cluster.run_command("tap", "--name", name, "--allow-future", "--until", START + HOUR + 30)
    cluster.wait_until_published()


@pytest.mark.parametrize("is_in_backup", [False, True], ids=["added-after-backup", "control"])
def test_running_tap_exits_without_panic(cluster, is_in_backup):
    cluster.start_nodes()
    if not is_in_backup:
        cluster.run_command("backup", BACKUP_FILE)
    cluster.run_command("taps", "add", "b", "--from", START)
    if is_in_backup:
        cluster.run_command("backup", BACKUP_FILE)
    tap = cluster.start_listener("--interface", 12, name="b")
    Router(cluster).send_until(10, tap)
    cluster.wait_until_saved(tap)

    cluster.destroy_nodes(1, 2, 3)
    restore_destroyed_nodes(cluster)

    poll_until(lambda: not tap.is_running(), 30)
    assert "panicked at" not in cluster.tap_log_path.read_text()


@pytest.mark.parametrize("case", ["pending-in-backup", "applied-again", "control"])
def test_lost_time_of_stored_link_is_incomplete(cluster, case):
    """Link b begins at START, and the nodes are lost with its first hour."""
    set_clock(cluster, START - 200)
    cluster.start_nodes()
    apply_links(cluster, a=[11])
    if case == "applied-again":
        cluster.run_command("backup", BACKUP_FILE)
    apply_links(cluster, a=[11], b=[12])
    if case == "pending-in-backup":
        cluster.run_command("backup", BACKUP_FILE)
    tap = cluster.start_listener()
    cluster.wait_until(lambda: "pending" not in cluster.run_command("status").stdout, "the start of link b")
    if case == "control":
        cluster.run_command("backup", BACKUP_FILE)
    Router(cluster).send_until(60, tap)
    cluster.tap_names = ["a", "b"]
    publish_hour(cluster, tap)
    assert sum(byte_count for _, _, byte_count in list_samples(cluster, "b")) == 12 * INTERVAL_BYTES[12]

    cluster.destroy_nodes(1, 2, 3)
    set_clock(cluster, START + 2 * HOUR)
    restore_destroyed_nodes(cluster)
    if case == "applied-again":
        apply_links(cluster, a=[11], b=[12])
    tap = cluster.start_listener(spool_directory="new-spool")
    cluster.wait_until(lambda: "pending" not in cluster.run_command("status").stdout, "the start of link b")
    publish_hour(cluster, tap)

    statement = cluster.get_statement("b")["range"]
    assert not statement["is_complete"], f"the lost hour of link b is complete: {statement}"


@pytest.mark.parametrize("day_count", [0, 8], ids=["printed-commands", "later-week"])
def test_new_link_after_restore_is_complete(cluster, day_count):
    """Link b never had input before the hour at START, which follows the restore by `day_count` days and 2 hours."""
    restored_at = START - day_count * DAY - 2 * HOUR
    set_clock(cluster, restored_at - 2 * HOUR)
    cluster.start_nodes()
    cluster.run_command("backup", BACKUP_FILE)
    cluster.destroy_nodes(1, 2, 3)
    set_clock(cluster, restored_at)
    restore_destroyed_nodes(cluster)
    cluster.stop_nodes()
    set_clock(cluster, START - 200)
    cluster.start_nodes()
    apply_links(cluster, a=[11], b=[12])
    tap = cluster.start_listener()
    cluster.wait_until(lambda: "pending" not in cluster.run_command("status").stdout, "the start of link b")
    Router(cluster).send_until(60, tap)
    cluster.tap_names = ["a", "b"]
    publish_hour(cluster, tap)

    commands = re.findall(r"`splitpath (taps [^`]+)`", cluster.tap_log_path.read_text())
    assert cluster.is_complete("b", start=restored_at - HOUR) == (not commands) == (day_count > 0)
    for command in commands:
        cluster.run_command(*shlex.split(command))
    cluster.wait_until_published()
    assert cluster.is_complete("b", start=restored_at - HOUR)
    assert sum(byte_count for _, _, byte_count in list_samples(cluster, "b")) == 12 * INTERVAL_BYTES[12]
