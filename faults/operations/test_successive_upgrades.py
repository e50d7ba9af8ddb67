"""A cluster that reaches this release through 0.3.0 gives the same results as one that is upgraded directly."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import (
    HOUR,
    START,
    Exporter,
    build_key,
    build_rate_records,
    build_record,
    build_records,
    encode_csv,
    format_time,
)
from known_support import assert_exact_and_unmarked, describe_range, withdraw_records
from test_upgraded_history import send_hour_with_late_row
from test_upgraded_ledger import (
    RELEASE_0_1,
    RELEASE_0_2,
    assert_file_counts_once,
    expire_first_hour,
    start_release,
    upgrade_cluster,
)

pytestmark = [pytest.mark.slow, pytest.mark.parametrize("is_direct", [True, False], ids=["control", "through-0.3.0"])]


def run_intermediate_release(cluster, is_direct):
    if not is_direct:
        start_release(cluster, "SPLITPATH_0_3_BINARY")
        cluster.run_command("nodes", "finish-upgrade")
        cluster.wait_until_published()


def test_partial_mark_outlasts_upgrade(cluster, is_direct):
    """0.1.0 rejects a row of minute 10 that arrives at minute 40, and marks the hour."""
    start_release(cluster, RELEASE_0_1)
    send_hour_with_late_row(cluster, "invalid", has_floor=False)
    cluster.publish_hours()
    run_intermediate_release(cluster, is_direct)
    time_range = {"start": START + 600, "end": START + 900}
    assert is_direct or not cluster.is_complete(**time_range), "0.3.0 lacks the mark"
    upgrade_cluster(cluster)
    cluster.publish_hours(START + 4 * HOUR)
    assert not cluster.is_complete(**time_range), describe_range(cluster)


def test_withdrawal_lifts_marks_of_first_release(cluster, is_direct):
    """The published hour has one rejected row. It is withdrawn within retention, and sent again."""
    start_release(cluster, RELEASE_0_1)
    records = [*build_records(range(60), 1000), build_record(START + 600, "invalid")]
    cluster.run_tap("--stdin", "--until", START + 1800, stdin=encode_csv(records).decode())
    cluster.publish_hours()
    run_intermediate_release(cluster, is_direct)
    upgrade_cluster(cluster)
    cluster.wait_until_published()
    withdraw_records(cluster)
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1001)))
    cluster.publish_hours(START + 4 * HOUR)
    assert_exact_and_unmarked(cluster, 120_120)


def test_live_records_after_withdrawal_count_once(cluster, is_direct):
    """Under 0.2.0, a live tap saves 30 records of an hour after its withdrawal. The hour is sent past retention."""
    datagrams = Exporter().encode_stream(120)
    start_release(cluster, RELEASE_0_2)
    tap, sender = cluster.start_listener(), cluster.open_sender()
    send_datagrams(sender, datagrams[:60], tap)
    cluster.wait_until_saved(tap)
    withdraw_records(cluster)
    send_datagrams(sender, datagrams[60:90], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    run_intermediate_release(cluster, is_direct)
    upgrade_cluster(cluster)
    expire_first_hour(cluster)
    assert_file_counts_once(cluster, "hour.ipfix", b"".join(datagrams), 120_000)


def test_watched_file_of_first_release_counts_once(cluster, is_direct):
    """The whole hour is sent past retention, and includes the records of a file that 0.1.0 has watched."""
    records = build_records(range(120), 1000)
    start_release(cluster, RELEASE_0_1)
    cluster.watch_files({"part.csv": encode_csv(records[30:90])})
    run_intermediate_release(cluster, is_direct)
    cluster.watch_files({"later.csv": encode_csv([build_record(START + 2 * HOUR, 1)])})
    upgrade_cluster(cluster)
    expire_first_hour(cluster)
    assert_file_counts_once(cluster, "hour.csv", encode_csv(records), 120_001)


def release_loss_in_first_release(cluster):
    """100 of the link's 101 Mbit/s are destroyed and released under 0.1.0."""
    cluster.tap_names, cluster.node_count = ["a", "b"], 5
    start_release(cluster, RELEASE_0_1)
    lost_records = build_rate_records(START, [100] * 12, direction="in")
    cluster.send_file("lost.csv", encode_csv(lost_records), "--home-node", "node-4", "--until", START)
    cluster.destroy_nodes(4, 5)
    cluster.wait_until_down(4, 5)
    cluster.release_lost_data(4, 5)
    cluster.send_file("kept.csv", encode_csv(build_rate_records(START, [1] * 12, build_key(1), direction="in")))
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 450_000_000


def test_loss_that_first_release_released_is_marked(cluster, is_direct):
    release_loss_in_first_release(cluster)
    run_intermediate_release(cluster, is_direct)
    upgrade_cluster(cluster)
    cluster.wait_until_published()
    assert not cluster.is_complete(), describe_range(cluster)


def test_archived_loss_of_first_release_is_marked(cluster, is_direct):
    """A restore reports a later loss for each of 260 taps. The control state keeps only the last 256 losses."""
    release_loss_in_first_release(cluster)
    if is_direct:
        upgrade_cluster(cluster)
    run_intermediate_release(cluster, is_direct)
    for index in range(260):
        cluster.run_command("taps", "add", f"link{index}", "--from", format_time(START + 3 * HOUR))
    cluster.run_command("backup", "backup.tar.gz")
    cluster.destroy_nodes(*range(1, 6))
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    cluster.start_nodes()
    cluster.wait_until(cluster.has_leader, "a leader", timeout=60)
    cluster.wait_until(
        lambda: not cluster.run_command("release-lost-data", "--confirm", check=False).returncode, "the release"
    )
    cluster.wait_until_published()
    if not is_direct:
        upgrade_cluster(cluster)
    cluster.wait_until_published()
    assert not cluster.is_complete(), describe_range(cluster)
