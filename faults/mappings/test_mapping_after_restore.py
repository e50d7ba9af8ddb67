"""OT3: restores a backup that is older than a change of a live tap's links (docs/operating/backup.md).

Requires libfaketime.
"""

import time
from pathlib import Path

import pytest

from flow_encoding import HOUR, INTERVAL, START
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


@pytest.mark.parametrize("is_in_backup", [False, True], ids=["changed-after-backup", "control"])
def test_tap_does_not_silently_return_to_mapping_of_backup(cluster, is_in_backup):
    """The restore takes place before the hour at START, so it marks none of that hour."""
    set_clock(cluster, START - 4 * INTERVAL)
    cluster.start_nodes()
    apply_links(cluster, a=[11])
    if not is_in_backup:
        cluster.run_command("backup", BACKUP_FILE)
    apply_links(cluster, a=[11, 13])
    if is_in_backup:
        cluster.run_command("backup", BACKUP_FILE)
    tap = cluster.start_listener()
    cluster.wait_until((cluster.directory / "spool-a/stored-links.json").exists, "the tap's copy of its links")
    tap.stop_process()

    cluster.destroy_nodes(1, 2, 3)
    restore_destroyed_nodes(cluster)
    tap = cluster.start_listener()
    time.sleep(POLL_DELAY)
    Router(cluster).send_until(60, tap)
    publish_hour(cluster, tap)
    cluster.run_command("links", "confirm-restore")

    expected_bytes = INTERVAL_BYTES[11] + INTERVAL_BYTES[13]
    samples = list_samples(cluster)
    errors = [sample for sample in samples if sample[1] == "measured" and sample[2] != expected_bytes]
    assert not errors, f"is_complete={cluster.is_complete()}, and {expected_bytes=} in {errors}"
    assert not is_in_backup or any(coverage == "measured" for _, coverage, _ in samples), samples
