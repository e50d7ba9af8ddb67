"""The files that a watching tap sends again after a restore leave no wrong total without a mark."""

import shutil

import pytest

from flow_encoding import HOUR, START, build_key, build_record, build_records, encode_csv
from known_support import assert_exact_or_marked, describe_range, get_range_bytes, is_marked, withdraw_records
from test_restored_watched_directory import deliver_file

pytestmark = pytest.mark.slow


def deliver_files(cluster, **records_by_name):
    """Delivers each file after the previous one is sent, and waits for the reports."""
    tap = cluster.start_tap("--watch", "watched")
    for name, records in records_by_name.items():
        deliver_file(cluster, f"{name}.csv", encode_csv(records))
    cluster.wait_until(lambda: not list(cluster.watched_directory.glob("*.csv")), "an empty watched directory")
    tap.stop_process()
    cluster.publish_hours(timeout=90)


def restore_cluster(cluster, backup_name, processes=()):
    """Replaces the nodes, including `processes`, runs the watching tap, and returns the new node processes."""
    cluster.stop_nodes()
    for process in processes:
        process.kill()
        process.wait()
    for index in (1, 2, 3):
        shutil.rmtree(cluster.data_directory / f"node-{index}")
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", f"{backup_name}.tar.gz")
    processes = [cluster.start_process("node", "--config", f"cluster/node-{index}.toml") for index in (1, 2, 3)]
    command = ["release-lost-data", "--confirm"]
    cluster.wait_until(lambda: not cluster.run_command(*command, check=False).returncode, "the release", timeout=90)
    deliver_files(cluster, **{f"after-{backup_name}": build_records(range(10), 1, START + 3 * HOUR + 60)})
    return processes


@pytest.mark.parametrize("is_replaced", [False, True], ids=["control", "replaced"])
def test_replacement_does_not_count_beside_restored_original(cluster, is_replaced):
    """N371. After the backup, another link's file is withdrawn and deleted, and the right one is delivered."""
    cluster.start_nodes()
    deliver_files(cluster, wrong=build_records(range(120), 1000))
    cluster.run_command("backup", "backup.tar.gz")
    withdraw_records(cluster)
    (cluster.watched_directory / "sent/wrong.csv").unlink()
    if is_replaced:
        records = [build_record(START + 30 * index, 2000, build_key(500 + index)) for index in range(120)]
        deliver_files(cluster, right=records)

    restore_cluster(cluster, "backup")

    assert get_range_bytes(cluster) in (120_000, 240_000) or is_marked(cluster), describe_range(cluster)


@pytest.mark.parametrize("backup_names", [["newer"], ["older", "newer"]], ids=["control", "older-backup-first"])
def test_late_file_counts_after_restore_of_newer_backup(cluster, backup_names):
    """N372."""
    cluster.start_nodes()
    deliver_files(cluster, flows=build_records(range(120), 1000))
    cluster.run_command("backup", "older.tar.gz")
    deliver_files(cluster, **{str(index): [build_record(START, 10, build_key(900 + index))] for index in range(8)})
    cluster.run_command("backup", "newer.tar.gz")
    deliver_files(cluster, late=[build_record(START + 600, 500_000, build_key(999))])

    processes = []
    for backup_name in backup_names:
        processes = restore_cluster(cluster, backup_name, processes)

    assert_exact_or_marked(cluster, 620_080)
