"""A lost datagram marks only times that its records can have."""

import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import DAY, HOUR, START, Exporter, build_flow, build_key, build_records, encode_csv

YEAR_2000 = 946_684_900


@pytest.mark.parametrize("boot_clock", [START + 2 * HOUR - 10, YEAR_2000], ids=["control", "year-2000"])
def test_gap_at_clock_synchronization_marks_no_earlier_hour(cluster, boot_clock):
    """A router boots with `boot_clock`, sends five records, and loses a datagram as it gets the time. The hour at
    START ended an hour before that boot, and has all of its records."""
    cluster.start_nodes()
    cluster.send_file("earlier.csv", encode_csv(build_records(range(120), 1000)))
    tap, exporter = cluster.start_listener(), Exporter()
    messages = [
        exporter.encode_records(build_flow(1000, build_key(index), start, 1), export_time=start + 2)
        for index, start in enumerate(range(boot_clock, boot_clock + 5))
    ]
    send_datagrams(cluster.open_sender(), messages + exporter.encode_stream(120, start=START + 2 * HOUR)[1:], tap)
    time.sleep(3)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert cluster.is_complete(), cluster.get_defects()


@pytest.mark.parametrize("has_stepped", [True, False], ids=["clock-step", "replay"])
def test_uptime_decides_duration_of_gap(cluster, has_stepped):
    """The export times around a lost NetFlow v9 datagram are 2 days apart. Only in a replay are the uptimes too."""
    cluster.start_nodes()
    cluster.send_file("earlier.csv", encode_csv(build_records(range(120), 1000)))
    start = START + 2 * HOUR
    exporter = Exporter(9, boot_time=start - 2 * DAY - 600)
    messages = exporter.encode_stream(1, start=start - 2 * DAY)
    exporter.boot_time += 2 * DAY * has_stepped
    cluster.export_datagrams(messages + exporter.encode_stream(120, start=start)[1:])
    cluster.publish_hours()
    assert cluster.is_complete() == has_stepped, cluster.get_defects()
    assert "sequence_gaps" in cluster.get_defects()
