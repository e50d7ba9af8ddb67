"""A sampling rate that is unchanged applies until its next announcement (LIVE-24, LIVE-25, COV-9)."""

import pytest

from flow_encoding import Exporter
from interval_checker import (
    INTERVAL_BYTES,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    encode_messages,
    get_export_time,
)

# The router repeats the rate of interface 11 every hour. A commit of its configuration sends it once more.
ANNOUNCED_MINUTES = pytest.mark.parametrize("minutes", [(0, 60), (0, 1, 61)], ids=["control", "extra-announcement"])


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
