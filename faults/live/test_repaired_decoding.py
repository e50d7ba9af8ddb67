"""An interval without a mark has exact bytes after idle time, a change of meter or a withdrawal."""

import signal

import pytest

from cluster_driver import send_datagrams
from flow_encoding import (
    INTERVAL,
    REQUEST,
    START,
    Exporter,
    build_asa_event,
    build_key,
    build_nfdump_row,
    encode_nfdump,
)
from interval_checker import MESSAGE_COUNT, assert_measured_intervals_exact, build_flows, get_export_time, list_samples
from known_support import withdraw_records
from test_meter_copies import EGRESS, INGRESS, build_path
from test_takeover_addresses import TAKEOVER_TIMEOUT


def withdraw_interval(cluster, index):
    time_range = ["--from", START + index * INTERVAL, "--to", START + (index + 1) * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")


def encode_copies(exporter, indexes, get_points):
    return [
        exporter.encode_records(*build_flows(index, *build_path(point)), export_time=get_export_time(index))
        for index in indexes
        for point in get_points(index)
    ]


@pytest.mark.parametrize("predecessor", ["file", "other-spool"])
@pytest.mark.parametrize("teardown_minute", [14, 40], ids=["control", "idle"])
def test_teardown_of_idle_connection_adds_nothing(cluster, teardown_minute, predecessor):
    """Connection 8 has traffic for 5 minutes, and no update while it is idle. The live tap begins at minute 11."""
    cluster.start_nodes()
    exporter, parts = Exporter(sequence=5000), ([], [])
    for minute in range(1, 61):
        end = START + 60 * minute
        events = [build_asa_event(7, REQUEST, 5, end, (1000, 0))]
        if minute <= 5:
            events.append(build_asa_event(8, build_key(1), 5, end, (80_000, 0)))
        if minute == teardown_minute:
            events.append(build_asa_event(8, build_key(1), 2, end, (400_000, 0)))
        events = [[field for field in event if field[0] < 1 << 15] for event in events]
        parts[minute > 10].append(exporter.encode_records(*events, export_time=end))
    if predecessor == "file":
        cluster.send_file("events.ipfix", b"".join(parts[0]))
    else:
        tap = cluster.start_listener(spool_directory="spool-old")
        send_datagrams(cluster.open_sender(), parts[0], tap)
        cluster.wait_until_saved(tap)
        tap.stop_process()
    cluster.export_datagrams(parts[1])
    assert_measured_intervals_exact(cluster, dict.fromkeys(range(0, 60, 5), 5000) | {0: 405_000})


@pytest.mark.parametrize("is_resent", [False, True], ids=["control", "resent"])
def test_pause_of_replaced_meter_is_counted_or_marked(cluster, is_resent):
    """The ingress meter pauses from minute 11 to 14, and is removed at minute 35. The egress meter has all packets."""
    cluster.start_nodes()
    messages = encode_copies(
        Exporter(), range(MESSAGE_COUNT), lambda index: [INGRESS] * (index < 66 or 84 <= index < 210) + [EGRESS]
    )
    cluster.send_file("flows.ipfix", b"".join(messages), "--interface", 11)
    if is_resent:
        withdraw_records(cluster)
        cluster.run_tap("flows.ipfix", "--interface", 11)
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("order", [(0, 1, 2), (1, 2, 0)], ids=["control", "oldest-last"])
def test_backfill_from_before_replaced_meter_counts(cluster, order):
    """The router has one meter at a time: egress, ingress from minute 20, and egress again from minute 40."""
    cluster.start_nodes()
    messages = encode_copies(Exporter(), range(MESSAGE_COUNT), lambda index: [INGRESS if index // 120 == 1 else EGRESS])
    for index in order:
        cluster.send_file(f"{index}.ipfix", b"".join(messages[120 * index : 120 * (index + 1)]), "--interface", 11)
    assert_measured_intervals_exact(cluster)
    assert [sample[1:] for sample in list_samples(cluster, "a")[:3]] == [("measured", 600_000)] * 3


@pytest.mark.parametrize("interval_index", [11, 10], ids=["control", "start-withdrawn"])
def test_piped_row_with_withdrawn_start_is_restored_or_refused(cluster, interval_index):
    """The last row of the first run has half of its bytes in each of the intervals 10 and 11."""
    cluster.start_nodes()
    options = ["--stdin", "--time-zone", "UTC", "--running-totals"]
    rows = [
        build_nfdump_row(START + 10, START + 40, 1000),
        build_nfdump_row(START + 11 * INTERVAL - 25, START + 11 * INTERVAL + 25, 8000, build_key(1)),
    ]
    cluster.run_tap(*options, stdin=encode_nfdump(rows).decode())
    withdraw_interval(cluster, interval_index)
    result = cluster.run_tap(*options, stdin=encode_nfdump(rows[1:]).decode(), check=False)
    cluster.publish_hours()
    assert result.returncode or cluster.get_total_bytes() == 9000, (
        list_samples(cluster, "a")[10:],
        cluster.get_defects("a"),
    )


@pytest.mark.parametrize("absent_indexes", [range(120, 360), range(138, 156)], ids=["removed", "paused"])
@pytest.mark.parametrize("has_gap", [False, True], ids=["control", "gap"])
def test_dropped_copies_are_marked_after_gap_of_standby(cluster, has_gap, absent_indexes):
    """The standby misses one datagram at minute 27.5, and takes over at minute 28."""
    cluster.start_nodes()
    exporter, sender = Exporter(), cluster.open_sender()
    first, second = (
        encode_copies(exporter, indexes, lambda index: [INGRESS] * (index not in absent_indexes) + [EGRESS])
        for indexes in (range(168), range(168, MESSAGE_COUNT))
    )
    options = ["--interface", "11", "--standby"]
    active = cluster.start_listener(*options)
    cluster.wait_until_saved(active, TAKEOVER_TIMEOUT)
    standby = cluster.start_listener(*options, spool_directory="spool-standby")
    send_datagrams(sender, first[:-5], active, standby)
    send_datagrams(sender, first[-5:-4], active, *[standby] * (not has_gap))
    send_datagrams(sender, first[-4:], active, standby)
    cluster.wait_until_saved(active)
    active.stop_process(signal.SIGKILL)
    send_datagrams(sender, second, standby)
    cluster.wait_until_saved(standby, TAKEOVER_TIMEOUT)
    standby.stop_process()
    assert_measured_intervals_exact(cluster)
