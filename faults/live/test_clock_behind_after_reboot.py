"""A rebooted router whose clock is set late leaves no measured interval that lacks traffic."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import HOUR, START, Exporter, build_flow, build_key
from interval_checker import MESSAGE_COUNT, MESSAGE_PERIOD, assert_measured_intervals_exact, get_export_time


@pytest.mark.parametrize("version", [9, 10])
@pytest.mark.parametrize(
    "offsets",
    [(-8 * HOUR, -8 * HOUR), (-8 * HOUR, -HOUR), (-8 * HOUR, -7 * HOUR)],
    ids=["control", "two-steps", "hour"],
)
def test_time_before_last_clock_step_is_marked(cluster, offsets, version):
    """The router is down from minute 16 to 21. Its clock has `offsets` until the minutes 23 and 31."""
    cluster.start_nodes()
    tap = cluster.start_listener()
    for indexes, exporter in (
        (range(100), Exporter(version, sequence=10_000_000)),
        (range(130, MESSAGE_COUNT), Exporter(version)),
    ):
        datagrams = []
        for index in indexes:
            offset = offsets[index >= 140] if 130 <= index < 190 else 0
            if index >= 130:
                exporter.boot_time = START + 1200 + offset
            flow = build_flow(20_000, build_key(index), START + index * MESSAGE_PERIOD + offset, 1)
            datagrams.append(exporter.encode_records(flow, export_time=get_export_time(index) + offset))
        send_datagrams(cluster.open_sender(), datagrams, tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster)
