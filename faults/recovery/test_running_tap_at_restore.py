"""A tap that runs through a restore names that cause of its exit, and its next run loses nothing."""

import pytest

from flow_encoding import build_records, encode_csv
from known_support import restore_backup
from test_restored_watched_directory import deliver_file

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("starts_before_backup", [True, False], ids=["tap-before-backup", "tap-after-backup"])
def test_fenced_tap_names_restore(cluster, starts_before_backup):
    cluster.start_nodes()
    if not starts_before_backup:
        cluster.run_command("backup", "backup.tar.gz")
    tap = cluster.start_tap("--watch", "watched")
    deliver_file(cluster, "first.csv", encode_csv(build_records(range(120), 1000)))
    if starts_before_backup:
        cluster.run_command("backup", "backup.tar.gz")
    deliver_file(cluster, "second.csv", encode_csv(build_records(range(120, 240), 7)))

    restore_backup(cluster)

    cluster.wait_until(lambda: not tap.is_running(), "the exit of the tap", timeout=90)
    log = cluster.tap_log_path.read_text()
    assert "restored from a backup" in log and "another process" not in log, log[-800:]
    tap = cluster.start_tap("--watch", "watched")
    cluster.wait_until_saved(tap)
    cluster.start_tap("--listen-udp", f"127.0.0.1:{next(cluster.free_ports)}", spool_directory="other-spool")
    cluster.wait_until(lambda: not tap.is_running(), "the exit of the replaced tap")
    assert "another process has started" in cluster.tap_log_path.read_text()
