"""A sampling rate that is repeated by a packet count, not by a timer, does not outlast its use."""

import pytest

from flow_encoding import Exporter
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_measured_intervals_exact,
    encode_messages,
    get_export_time,
)


def encode_rate(exporter, interval, export_time):
    return exporter.encode_records(
        [(149, 4, 1), (34, 4, interval)], template_id=300, scope_count=1, export_time=export_time
    )


@pytest.mark.parametrize("period", [5, 2, 1], ids=["control", "every-2-s", "every-second"])
def test_ended_sampling_is_marked(cluster, period):
    """The router samples 1 of 10 packets until minute 10, and repeats that rate at `period` seconds."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        if index < 60:
            times = range(get_export_time(index) - 10 + period, get_export_time(index) + 1, period)
            datagrams += [encode_rate(exporter, 10, export_time) for export_time in times]
        for part in range(1 if index < 60 else 10):
            datagrams += encode_messages(exporter, [index], first_key=part << 16)
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster, 10 * INTERVAL_BYTES)


@pytest.mark.parametrize(
    "indexes", [(0, 60, 120, 180, 240, 300), (0, 59, 120, 178, 240, 301)], ids=["control", "varying-period"]
)
def test_changed_rate_is_marked_before_its_announcement(cluster, indexes):
    """The rate is announced about every 10 minutes. Its interval changes from 10 to 5 in minute 32."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        interval = 10 if index < 192 else 5
        if index in indexes:
            datagrams.append(encode_rate(exporter, interval, get_export_time(index)))
        for part in range(10 // interval):
            datagrams += encode_messages(exporter, [index], first_key=part << 16)
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster, 10 * INTERVAL_BYTES)
