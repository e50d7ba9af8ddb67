"""A live tap whose spool survives a restore keeps its decoder state, although the spool is newer than the backup."""

import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import HOUR, INTERVAL, START, Exporter, build_flow, build_key
from known_support import assert_exact, encode_running_totals, get_range_bytes, restore_backup

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("variant", ["control", "restarted-tap"])
def test_running_totals_count_once_in_restored_hour(cluster, variant):
    """10 flows have 1,000 bytes per minute from START on. The backup follows minute 70, and the restore minute 80."""
    cluster.start_nodes()
    exporter, sender = Exporter(), cluster.open_sender()
    max_delay = int(time.time()) - (START + HOUR + 60)

    def send_minutes(minutes):
        send_datagrams(sender, encode_running_totals(exporter, minutes), tap)
        cluster.wait_until_saved(tap)

    tap = cluster.start_listener(max_delay=max_delay)
    send_minutes(range(70))
    cluster.wait_until(lambda: get_range_bytes(cluster) == 600_000, "the first hour", timeout=60)
    cluster.run_command("backup", "backup.tar.gz")
    if variant != "control":
        tap.stop_process()
        tap = cluster.start_listener(max_delay=max_delay)
    send_minutes(range(70, 80))
    tap.stop_process()
    restore_backup(cluster)
    tap = cluster.start_listener(max_delay=max_delay)
    send_minutes(range(80, 90))
    tap.stop_process()
    cluster.publish_hours()
    assert_exact(cluster, 600_000)


@pytest.mark.parametrize("variant", ["control", "restarted-tap"])
def test_sampling_rate_of_spool_outlasts_restore(cluster, variant):
    """The rate changes from 100 to 1,000 after the backup. Like a rotation, a restart deletes the backup's segment."""
    cluster.start_nodes()
    exporter, sender = Exporter(), cluster.open_sender()
    max_delay = int(time.time()) - (START + HOUR + 60)

    def announce_rate(rate, export_time):
        fields = [(149, 4, exporter.domain), (34, 4, rate)]
        send_datagrams(
            sender, [exporter.encode_records(fields, template_id=300, scope_count=1, export_time=export_time)], tap
        )

    def send_flows(start):
        flows = [build_flow(1000, build_key(index), start, 1) for index in range(10)]
        send_datagrams(sender, [exporter.encode_records(flow, export_time=start + 2) for flow in flows], tap)
        cluster.wait_until_saved(tap)

    tap = cluster.start_listener(max_delay=max_delay)
    announce_rate(100, START + HOUR - 60)
    send_flows(START + HOUR - 60)
    cluster.wait_until(lambda: get_range_bytes(cluster) == 1_000_000, "the first hour", timeout=60)
    cluster.run_command("backup", "backup.tar.gz")
    announce_rate(1000, START + HOUR + INTERVAL)
    send_flows(START + HOUR + INTERVAL)
    if variant != "control":
        tap.stop_process()
        tap = cluster.start_listener(max_delay=max_delay)
    send_flows(START + HOUR + 2 * INTERVAL)
    tap.stop_process()
    restore_backup(cluster)
    tap = cluster.start_listener(max_delay=max_delay)
    start = START + HOUR + 3 * INTERVAL
    send_flows(start)
    tap.stop_process()
    cluster.publish_hours()
    assert_exact(cluster, 10_000_000, start=start, end=start + INTERVAL)
