"""A restore marks the lost time of every link that is active in it, until that time is withdrawn and sent again."""

import signal

import pytest

from cluster_driver import send_datagrams
from flow_encoding import HOUR, START, Exporter, build_records, encode_csv
from known_support import assert_exact_and_unmarked, assert_exact_or_marked, restore_backup, withdraw_records
from test_lost_publications import publish_hour

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    "change",
    [("restore", "a", "--from", START + 2 * HOUR), ("retire", "a", "--at", START + 9 * HOUR)],
    ids=["control", "postponed-retirement"],
)
def test_lost_time_after_scheduled_retirement_is_marked(cluster, change):
    """The backup has a scheduled retirement. `change` follows the backup, and is repeated after the restore."""
    cluster.start_nodes("a", "b")
    publish_hour(cluster, START)
    cluster.run_command("taps", "retire", "a", "--at", START + 2 * HOUR)
    cluster.run_command("backup", "backup.tar.gz")
    cluster.run_command("taps", *change)
    start = START + 4 * HOUR
    cluster.send_file("lost.csv", encode_csv(build_records(range(0, 120, 2), 1000, start)))
    restore_backup(cluster)
    cluster.run_command("taps", *change)
    cluster.send_file("kept.csv", encode_csv(build_records(range(1, 120, 2), 1000, start)))
    cluster.publish_hours(start + HOUR)
    assert_exact_or_marked(cluster, 120_000, start=start, end=start + HOUR)


@pytest.mark.parametrize("is_running_at_backup", [False, True], ids=["control", "open-stream"])
def test_resent_hour_is_complete_before_tap_restarts(cluster, is_running_at_backup):
    """The live tap's host is lost with the site. Its hour is withdrawn and sent as a file before it runs again."""
    cluster.start_nodes()
    tap, datagrams = cluster.start_listener(), Exporter().encode_stream(120)
    send_datagrams(cluster.open_sender(), datagrams, tap)
    cluster.wait_until_saved(tap)
    if not is_running_at_backup:
        tap.stop_process()
    cluster.run_command("backup", "backup.tar.gz")
    tap.stop_process(signal.SIGKILL)
    restore_backup(cluster)
    withdraw_records(cluster)
    cluster.run_command("tap", "--name", "a", cluster.write_file("hour.ipfix", b"".join(datagrams)))
    cluster.publish_hours()
    assert_exact_and_unmarked(cluster, 120_000)
