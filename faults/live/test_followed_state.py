"""State that a tap follows, inherits or copies changes no result of healthy input."""

import signal
import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import (
    INTERVAL,
    START,
    Exporter,
    build_flow,
    build_key,
    build_key_fields,
    build_nfdump_row,
    build_time_fields,
    encode_nfdump,
)
from interval_checker import MESSAGE_COUNT, assert_exact_and_complete, build_flows, get_export_time, list_samples
from test_known_takeover import start_standby_tap, stop_when_saved
from test_meter_continuity import encode_lagging_copies
from test_meter_copies import EGRESS, INGRESS, build_path
from test_takeover_addresses import TAKEOVER_TIMEOUT, start_taps
from test_upgraded_history import start_release


def export_with_rolling_restart(cluster, datagrams, downtime_indexes, takeover_index):
    """The standby is down during `downtime_indexes`. The active tap saves all datagrams before `takeover_index`."""
    cluster.start_nodes()
    (active, standby), sender = start_taps(cluster, "--interface", "11"), cluster.open_sender()
    send_datagrams(sender, datagrams[: downtime_indexes.start], active, standby)
    if downtime_indexes:
        standby.stop_process()
        send_datagrams(sender, datagrams[downtime_indexes.start : downtime_indexes.stop], active)
        options = ["--standby", "--interface", "11"]
        standby = cluster.start_listener(*options, spool_directory="spool-standby", port=standby.port)
    send_datagrams(sender, datagrams[downtime_indexes.stop : takeover_index], active, standby)
    cluster.wait_until_saved(active)
    active.stop_process()
    send_datagrams(sender, datagrams[takeover_index:], standby)
    cluster.wait_until_saved(standby, TAKEOVER_TIMEOUT)
    standby.stop_process()


def encode_alternating_bursts():
    """Each meter exports once a minute, the egress meter 30 s after the ingress meter. Also returns the offset of the
    egress datagram of each index."""
    exporter = Exporter()
    copies = sorted(
        (index + (2 + 3 * point - index) % 6, point, index)
        for index in range(MESSAGE_COUNT)
        for point in (INGRESS, EGRESS)
    )
    datagrams = [
        exporter.encode_records(*build_flows(index, *build_path(point)), export_time=get_export_time(export_index))
        for export_index, point, index in copies
    ]
    egress_offsets = {index: offset for offset, (_, point, index) in enumerate(copies) if point == EGRESS}
    return datagrams, egress_offsets


@pytest.mark.parametrize("missed_count", [0, 6], ids=["control", "standby-down-30-s"])
def test_standby_downtime_is_no_meter_pause(cluster, missed_count):
    datagrams = encode_lagging_copies(Exporter(), range(MESSAGE_COUNT))
    export_with_rolling_restart(cluster, datagrams, range(201, 201 + missed_count), 231)
    assert_exact_and_complete(cluster)


def test_standby_downtime_beside_previous_release_is_no_meter_pause(cluster):
    """The active tap runs 0.4.0."""
    current_binary = cluster.binary
    start_release(cluster, "SPLITPATH_0_4_BINARY")
    active = cluster.start_listener("--standby", "--interface", 11)
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    cluster.wait_until_saved(active, TAKEOVER_TIMEOUT)
    standby, sender = start_standby_tap(cluster, "--interface", 11), cluster.open_sender()
    datagrams = encode_lagging_copies(Exporter(), range(MESSAGE_COUNT))
    send_datagrams(sender, datagrams[:201], active, standby)
    send_datagrams(sender, datagrams[201:207], active)
    send_datagrams(sender, datagrams[207:231], active, standby)
    stop_when_saved(cluster, active)
    send_datagrams(sender, datagrams[231:], standby)
    stop_when_saved(cluster, standby)
    cluster.run_command("nodes", "finish-upgrade")
    cluster.declare_exporter(meter="either")
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("has_downtime", [False, True], ids=["control", "standby-down-15-min"])
def test_standby_downtime_keeps_counted_meter(cluster, has_downtime):
    datagrams, offsets = encode_alternating_bursts()
    downtime_indexes = range(offsets[59] + 1 if has_downtime else offsets[150], offsets[150])
    export_with_rolling_restart(cluster, datagrams, downtime_indexes, offsets[155] + 1)
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("case", ["control", "both-meters", "meter-removed"])
def test_return_to_first_address_counts_once(cluster, case):
    """One tap runs throughout. From minute 15 to minute 40, the export has another source address."""
    cluster.start_nodes()
    datagrams, offsets = encode_alternating_bursts()
    if case != "both-meters":
        exporter, datagrams = Exporter(), []
        for index in range(MESSAGE_COUNT):
            offsets[index] = len(datagrams)
            for point in [INGRESS, EGRESS] if index < 60 else [EGRESS]:
                flows = build_flows(index, *build_path(point))
                datagrams.append(exporter.encode_records(*flows, export_time=get_export_time(index)))
    tap, sender = cluster.start_listener("--interface", "11"), cluster.open_sender("127.0.0.2")
    other_sender = sender if case == "control" else cluster.open_sender("127.0.0.3")
    send_datagrams(sender, datagrams[: offsets[90]], tap)
    send_datagrams(other_sender, datagrams[offsets[90] : offsets[240]], tap)
    send_datagrams(sender, datagrams[offsets[240] :], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() <= 7_200_000, str(list_samples(cluster))


@pytest.mark.parametrize("has_copies", [False, True], ids=["control", "two-meters"])
def test_takeover_with_totals_is_no_meter_pause(cluster, has_copies):
    """Each 10 s, 20 short flows end with total counters. The egress meter exports them 30 s later."""
    exporter, datagrams = Exporter(), []
    points = [INGRESS, EGRESS] if has_copies else [INGRESS]
    for export_index, point, index in sorted((i + 3 * p, p, i) for i in range(MESSAGE_COUNT) for p in points):
        fields = [*build_time_fields(START + 10 * index, START + 10 * index + 1), (85, 8, 1000), (86, 8, 1)]
        keys = map(build_key, range(20 * index, 20 * index + 20))
        flows = [[*build_key_fields(key), *fields, *build_path(point)] for key in keys]
        datagrams.append(exporter.encode_records(*flows, export_time=get_export_time(export_index)))
    cluster.start_nodes()
    (active, standby), sender = start_taps(cluster, "--interface", "11"), cluster.open_sender()
    send_datagrams(sender, datagrams[:201], active, standby)
    # The last 40 s before the takeover are sent in real time.
    takeover_index = 201 + 4 * len(points)
    for datagram in datagrams[201:takeover_index]:
        time.sleep(10 / len(points))
        send_datagrams(sender, [datagram], active, standby)
    active.stop_process()
    send_datagrams(sender, datagrams[takeover_index:], standby)
    cluster.wait_until_saved(standby, TAKEOVER_TIMEOUT)
    standby.stop_process()
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("case", ["control", "killed-after-announcement", "active-misses-announcement"])
def test_checkpoint_does_not_replace_newer_application_name(cluster, case):
    """Application id 7 gets another name before its first record. The standby receives every message."""
    cluster.start_nodes()
    (active, standby), sender, exporter = start_taps(cluster), cluster.open_sender(), Exporter()

    def announce_name(name, *taps):
        table = [(95, 4, 7), (96, 16, name)]
        message = exporter.encode_records(table, template_id=300, scope_count=1, export_time=START)
        send_datagrams(sender, [message], *taps)

    def send_flows(indexes, application_id, *taps):
        for index in indexes:
            key, start = build_key(index), START + 30 * index
            halves = [[*build_flow(500, k, start, 1), (95, 4, application_id)] for k in (key, key.swap_endpoints())]
            send_datagrams(sender, [exporter.encode_records(*halves, export_time=start + 2)], *taps)

    announce_name(b"ssh", active, standby)
    time.sleep(5)
    announce_name(b"bittorrent", *([standby] if case == "active-misses-announcement" else [active, standby]))
    send_flows(range(20), 8, active, standby)
    time.sleep(0.5 if case == "killed-after-announcement" else 5)
    active.stop_process(signal.SIGKILL)
    send_flows(range(20, 120), 7, standby)
    cluster.wait_until_saved(standby, TAKEOVER_TIMEOUT)
    standby.stop_process()
    cluster.publish_hours()
    label_bytes = cluster.get_label_bytes()
    assert label_bytes.get("file-sharing") == 100_000, f"{label_bytes}, {list_samples(cluster)}"


@pytest.mark.parametrize("first_minute", [31, 30], ids=["control", "one-repeated-minute"])
def test_piped_totals_continue_after_earlier_withdrawal(cluster, first_minute):
    """Ten flows last the whole hour. Minutes 5 to 10 are withdrawn, and none of their rows is piped in again."""

    def pipe_minutes(minutes):
        rows = [
            build_nfdump_row(START, START + 60 * minute, 1000 * minute, build_key(index), in_packets=minute)
            for minute in minutes
            for index in range(10)
        ]
        cluster.run_tap("--stdin", "--time-zone", "UTC", "--running-totals", stdin=encode_nfdump(rows).decode())

    cluster.start_nodes()
    pipe_minutes(range(1, 31))
    time_range = ["--from", START + INTERVAL, "--to", START + 2 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    pipe_minutes(range(first_minute, 46))
    pipe_minutes(range(46, 61))
    cluster.publish_hours()
    samples = list_samples(cluster)
    assert [sample[1:] for sample in samples if sample[0] != 5] == [("measured", 50_000)] * 11, str(samples)
    assert cluster.get_total_bytes() == 550_000, str(samples)


@pytest.mark.slow
@pytest.mark.parametrize("is_restarted", [False, True], ids=["control", "tap-restarted"])
def test_alarm_lasts_while_skipped_files_exist(cluster, is_restarted):
    def run_listener(**options):
        tap = cluster.start_listener(**options)
        cluster.wait_until_saved(tap)
        return tap

    cluster.start_nodes()
    cluster.export_datagrams(Exporter().encode_stream(10))
    for _ in range(10):
        run_listener(spool_directory="other").stop_process()
    tap = run_listener()
    cluster.wait_until(lambda: list(cluster.directory.glob("spool-a/skipped-*")), "a skipped file")
    if is_restarted:
        tap.stop_process()
        run_listener()
    time.sleep(12)
    assert any("skipped-" in alarm for alarm in cluster.query_json("status")["alarms"])
