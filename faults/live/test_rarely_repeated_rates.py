"""A sampling rate that is unchanged applies until its next announcement."""

import os

import pytest

from flow_encoding import Exporter
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    encode_messages,
    get_export_time,
)

# The router repeats the rate of interface 11 every hour. A commit of its configuration sends it once more.
ANNOUNCED_MINUTES = pytest.mark.parametrize(
    "minutes", [(0, 60), (0, 1, 61), (0, 1, 5)], ids=["control", "extra-announcement", "only-commits"]
)


def encode_export(minutes, has_system_rate):
    """Interface 11 samples 1 in 100 throughout, which is announced in `minutes`. The system's interval is 1,000."""
    exporter, datagrams = Exporter(), []
    for minute in range(62):
        options = {"scope_count": 1, "export_time": get_export_time(6 * minute)}
        if has_system_rate and minute % 10 == 0:
            datagrams.append(exporter.encode_records([(144, 4, 1), (34, 4, 1000)], template_id=300, **options))
        if minute in minutes:
            datagrams.append(exporter.encode_records([(10, 4, 11), (34, 4, 100)], template_id=301, **options))
        if minute < 60:
            indexes = range(6 * minute, 6 * minute + 6)
            datagrams += encode_messages(exporter, indexes, fields=[(10, 4, 11), (14, 4, 1)])
    return datagrams


@ANNOUNCED_MINUTES
def test_system_rate_does_not_replace_interface_rate(cluster, minutes):
    cluster.start_nodes()
    cluster.export_datagrams(encode_export(minutes, True), "--interface", 11)
    assert_measured_intervals_exact(cluster, 100 * INTERVAL_BYTES)


@ANNOUNCED_MINUTES
def test_confirmed_rate_leaves_no_mark(cluster, minutes):
    cluster.start_nodes()
    cluster.export_datagrams(encode_export(minutes, False), "--interface", 11)
    assert_exact_and_complete(cluster, 100 * INTERVAL_BYTES)


def test_overdue_rate_is_not_replaced_without_mark(cluster):
    """Three announcements at equal distances look like those of a timer, which then seems to have stopped."""
    cluster.start_nodes()
    cluster.export_datagrams(encode_export((0, 1, 2, 61), True), "--interface", 11)
    assert_measured_intervals_exact(cluster, 100 * INTERVAL_BYTES)


def test_overdue_rate_is_marked_before_upgrade_is_finished(cluster):
    """Cluster version 4 cannot save the assumed rate."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_4_BINARY") or pytest.skip("SPLITPATH_0_4_BINARY is not set")
    cluster.start_nodes()
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    cluster.export_datagrams(encode_export((0, 1, 2, 61), True), "--interface", 11)
    assert cluster.query_json("status")["cluster_version"] == 4
    assert_measured_intervals_exact(cluster, 100 * INTERVAL_BYTES)


def test_change_that_is_announced_at_once_leaves_no_mark(cluster):
    """The router announces its rate only at commits. That of minute 30 changes the interval from 1,000 to 100."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        interval = 1000 if index < 180 else 100
        if index in (0, 6, 180):
            record, export_time = [(149, 4, 1), (34, 4, interval)], get_export_time(index)
            datagrams.append(exporter.encode_records(record, template_id=300, scope_count=1, export_time=export_time))
        for part in range(1000 // interval):
            datagrams += encode_messages(exporter, [index], first_key=part << 16)
    cluster.export_datagrams(datagrams)
    assert_exact_and_complete(cluster, 1000 * INTERVAL_BYTES)
