"""K4: a watching tap sends again the files that a restore has lost, and only those."""

import pytest

from flow_encoding import HOUR, START, build_key, build_record, build_records, encode_csv
from known_support import assert_exact, is_marked, restore_backup, withdraw_records

pytestmark = pytest.mark.slow


def deliver_file(cluster, name, content, subdirectory="sent"):
    cluster.add_watched_file(name, content)
    cluster.wait_until((cluster.watched_directory / subdirectory / name).exists, f"{subdirectory}/{name}")


@pytest.mark.parametrize("starts_early", [False, True], ids=["tap-after-release", "tap-before-release"])
def test_late_file_counts_after_restore(cluster, starts_early):
    """The withdrawn file stays in sent/, and must not count again."""
    cluster.start_nodes()
    tap = cluster.start_tap("--watch", "watched")
    deliver_file(cluster, "flows.csv", encode_csv(build_records(range(120), 1000)))
    deliver_file(cluster, "withdrawn.csv", encode_csv(build_records(range(120), 7, START + HOUR)))
    tap.stop_process()
    cluster.publish_hours()
    withdraw_records(cluster, START + HOUR, START + 2 * HOUR)
    cluster.run_command("backup", "backup.tar.gz")
    tap = cluster.start_tap("--watch", "watched")
    deliver_file(cluster, "late.csv", encode_csv([build_record(START + 600, 500_000, build_key(999))]))
    tap.stop_process()

    if starts_early:
        cluster.destroy_nodes(1, 2, 3)
        cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
        for index in (1, 2, 3):
            cluster.start_node(index)
        tap = cluster.start_tap("--watch", "watched")
        cluster.wait_until(cluster.has_leader, "a leader", timeout=60)
        cluster.release_lost_data()
    else:
        restore_backup(cluster)
        tap = cluster.start_tap("--watch", "watched")
    cluster.wait_until(lambda: cluster.get_total_bytes() >= 620_000, "the correction", timeout=90)
    cluster.wait_until((cluster.watched_directory / "sent/late.csv").exists, "sent/late.csv")
    tap.stop_process()
    cluster.watch_files({"next.csv": encode_csv(build_records(range(10), 1, START + 3 * HOUR))})
    cluster.publish_hours(START + 4 * HOUR)

    assert_exact(cluster, 620_000, end=START + 2 * HOUR)
    assert is_marked(cluster)
    cluster.run_command("links", "confirm-restore")
    assert not is_marked(cluster)
    assert cluster.tap_log_path.read_text().count("so it is sent again") == 1


def test_refused_file_is_marked_after_restore(cluster):
    cluster.start_nodes()
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours()
    cluster.run_command("backup", "backup.tar.gz")
    tap = cluster.start_tap("--watch", "watched")
    deliver_file(cluster, "version.csv", encode_csv(build_records(range(120), 2000)), "refused")
    tap.stop_process()

    restore_backup(cluster)
    cluster.start_tap("--watch", "watched")

    cluster.wait_until(lambda: is_marked(cluster), "the mark", timeout=90)
    assert_exact(cluster, 120_000)
