"""A withdrawal in the restored backup stays in effect beside a watching tap."""

import pytest

from flow_encoding import HOUR, START, build_key, build_record, build_records
from known_support import assert_exact_or_marked, withdraw_records
from test_resent_watched_files import deliver_files, restore_cluster


@pytest.mark.slow
@pytest.mark.parametrize("backup_names", [["newer"], ["older", "newer"]], ids=["control", "older-backup-first"])
def test_withdrawn_file_is_not_sent_again(cluster, backup_names):
    """Between the backups, a wrong file is delivered, withdrawn and replaced. It stays in sent/."""
    cluster.start_nodes()
    deliver_files(cluster, first=build_records(range(20, 30), 1, START + 3 * HOUR + 60))
    cluster.run_command("backup", "older.tar.gz")
    deliver_files(cluster, wrong=build_records(range(120), 1000))
    withdraw_records(cluster)
    deliver_files(
        cluster, right=[build_record(START + 30 * index, 2000, build_key(500 + index)) for index in range(120)]
    )
    cluster.run_command("backup", "newer.tar.gz")
    processes = []
    for backup_name in backup_names:
        processes = restore_cluster(cluster, backup_name, processes)
    assert_exact_or_marked(cluster, 240_000)


@pytest.mark.slow
@pytest.mark.parametrize("file_name", ["late", "flows"], ids=["control", "reused-name"])
def test_file_that_follows_first_restore_is_sent_again(cluster, file_name):
    """The older backup is restored, sent/ is cleaned, and a late file is delivered. Then the newer one is restored."""
    cluster.start_nodes()
    deliver_files(cluster, first=build_records(range(20, 30), 1, START + 3 * HOUR + 60))
    cluster.run_command("backup", "older.tar.gz")
    deliver_files(cluster, flows=build_records(range(120), 1000))
    cluster.run_command("backup", "newer.tar.gz")
    processes = restore_cluster(cluster, "older")
    (cluster.watched_directory / "sent/flows.csv").unlink()
    deliver_files(cluster, **{file_name: [build_record(START + 600, 500_000, build_key(999))]})
    restore_cluster(cluster, "newer", processes)
    assert_exact_or_marked(cluster, 620_000)
