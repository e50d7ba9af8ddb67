"""Cases of the known issues of live taps. Each asserts the right behaviour, and is listed in bug-cases.tsv."""

import signal
import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import (
    DAY,
    HOUR,
    INTERVAL,
    START,
    Exporter,
    Key,
    build_data_set,
    build_flow,
    build_key,
    build_key_fields,
    build_records,
    build_time_fields,
    encode_csv,
)
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_exact_and_complete,
    build_flows,
    get_export_time,
)
from known_support import (
    assert_exact,
    assert_exact_and_unmarked,
    assert_exact_or_marked,
    describe_range,
    encode_running_totals,
    withdraw_records,
)
from test_backfill_meters import FLOW_BYTES, FLOW_COUNT, encode_messages
from test_known_repeats import send_file_beside_live_tap
from test_known_takeover import start_tap_pair, stop_when_saved
from test_meter_copies import EGRESS, INGRESS, build_path
from test_piped_withdrawal import pipe_rows
from test_sampling_changes import MESSAGE_BYTES, encode_rate, encode_sample


def test_live_copies_of_other_meter_count_once_after_file(cluster):
    """F9: a live tap receives the records of a sent file, and begins with an egress copy."""
    cluster.start_nodes()
    messages = encode_messages()
    cluster.send_file("flows.ipfix", b"".join(messages), "--interface", 11)
    cluster.export_datagrams(messages[21:], "--interface", 11)
    cluster.publish_hours()
    assert_exact(cluster, FLOW_COUNT * FLOW_BYTES)


def test_file_beside_live_tap_counts_once_before_upgrade_is_finished(cluster):
    """K6: a command and a live tap save the same records at once, on nodes of release 0.3.0."""
    send_file_beside_live_tap(cluster, "command-finishes", has_old_nodes=True)
    assert_exact(cluster, 120_000)


@pytest.mark.parametrize("is_announced", [True, False], ids=["announced-timeout", "unknown-timeout"])
def test_short_running_total_counts_once_if_start_drifts(cluster, is_announced):
    """M7: a flow without an id has two totals. The second follows after 15 s, and its start has moved by 1 ms."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    if is_announced:
        messages.append(
            exporter.encode_records([(149, 4, 1), (36, 2, 60)], template_id=300, scope_count=1, export_time=START)
        )
    for start, duration in [(START, 60), (START + 0.001, 75)]:
        counters = [(85, 8, 1000 * duration), (86, 8, duration), (136, 1, 2 if duration == 60 else 3)]
        fields = [*build_key_fields(), *build_time_fields(start, START + duration), *counters]
        messages.append(exporter.encode_records(fields, export_time=START + duration))
    cluster.export_datagrams(messages)
    cluster.publish_hours()
    assert_exact(cluster, 75_000)


def test_copies_across_udp_tunnel_count_once_or_are_marked(cluster):
    """N120: the ingress meter sees IPv6 packets, and the egress meter sees them inside VXLAN over IPv4."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index in range(120):
        inner_key = Key("2001:db8::1", "2001:db8:1::1", 1024 + index)
        outer_key = Key("203.0.113.1", "198.51.100.1", 1024 + index, 4789, 17)
        for point, key in [(INGRESS, inner_key), (EGRESS, outer_key)]:
            flow = [*build_flow(1000, key, START + 30 * index, 1), *build_path(point)]
            messages.append(exporter.encode_records(flow, template_id=256 + point, export_time=START + 30 * index + 2))
    cluster.export_datagrams(messages, "--interface", 11)
    cluster.publish_hours()
    assert_exact_or_marked(cluster, 120_000)


def test_new_interface_pair_counts_once_if_standby_lost_datagram(cluster):
    """N121: the standby loses the first ingress copy of a new pair, and takes over before its egress copy."""
    active, standby = start_tap_pair(cluster, "--interface", 11)
    exporter, sender = Exporter(), cluster.open_sender()
    previous_path = [(10, 4, 6), (14, 4, 11), (61, 1, INGRESS)]
    exports = [(index, build_flows(index, *previous_path)) for index in range(MESSAGE_COUNT)]
    exports.insert(20, (20, build_flows(20, *build_path(INGRESS), first_key=100_000)))
    exports.insert(24, (23, build_flows(20, *build_path(EGRESS), first_key=100_000)))
    messages = [exporter.encode_records(*flows, export_time=get_export_time(index)) for index, flows in exports]
    send_datagrams(sender, messages[:20], active, standby)
    send_datagrams(sender, messages[20:21], active)
    send_datagrams(sender, messages[21:24], active, standby)
    stop_when_saved(cluster, active)
    send_datagrams(sender, messages[24:], standby)
    stop_when_saved(cluster, standby)
    cluster.publish_hours()
    assert_exact_or_marked(cluster, INTERVAL_BYTES + 20_000, end=START + INTERVAL)


def test_renamed_application_continues_after_takeover(cluster):
    """K15: the standby misses the announcement that renames application id 7 to bittorrent."""
    active, standby = start_tap_pair(cluster)
    exporter, sender = Exporter(), cluster.open_sender()
    messages = [
        exporter.encode_records([(95, 4, 7), (96, 16, name)], template_id=300, scope_count=1, export_time=START)
        for name in (b"http", b"bittorrent")
    ]
    for index in range(120):
        key, start = build_key(index), START + 30 * index
        halves = [[*build_flow(500, half, start, 1), (95, 4, 7)] for half in (key, key.swap_endpoints())]
        messages.append(exporter.encode_records(*halves, export_time=start + 2))
    send_datagrams(sender, messages[:1], active, standby)
    send_datagrams(sender, messages[1:2], active)
    send_datagrams(sender, messages[2:62], active, standby)
    stop_when_saved(cluster, active)
    send_datagrams(sender, messages[62:], standby)
    stop_when_saved(cluster, standby)
    cluster.publish_hours()
    assert cluster.get_label_bytes() == {"file-sharing": 120_000}


def test_running_totals_continue_if_active_tap_is_killed(cluster):
    """K52: the standby misses one datagram, which the active tap saves before it is killed."""
    active, standby = start_tap_pair(cluster)
    messages, sender = encode_running_totals(Exporter(), range(60)), cluster.open_sender()
    send_datagrams(sender, messages[:587], active, standby)
    send_datagrams(sender, messages[587:588], active)
    send_datagrams(sender, messages[588:590], active, standby)
    cluster.wait_until_saved(active)
    active.stop_process(signal.SIGKILL)
    send_datagrams(sender, messages[590:], standby)
    stop_when_saved(cluster, standby)
    cluster.publish_hours()
    assert_exact(cluster, 600_000)


def take_over_pending_sets(cluster):
    """K54: 60 messages wait for their template. The standby lacks the first, so it has 119 of all 120 records."""
    active, standby = start_tap_pair(cluster)
    exporter, sender, messages = Exporter(), cluster.open_sender(), []
    for index in range(120):
        flow = build_flow(1000, build_key(index), START + 30 * index, 1)
        sets = [exporter.build_template_set(256, flow)] if index >= 60 else []
        messages.append(exporter.encode_sets(*sets, build_data_set(256, flow), export_time=START + 30 * index + 2))
    send_datagrams(sender, messages[:1], active)
    send_datagrams(sender, messages[1:60], active, standby)
    time.sleep(3)
    active.stop_process(signal.SIGKILL)
    send_datagrams(sender, messages[60:], standby)
    stop_when_saved(cluster, standby)
    cluster.publish_hours()


def test_pending_data_survives_takeover_if_copies_differ(cluster):
    take_over_pending_sets(cluster)
    assert cluster.get_total_bytes() in (119_000, 120_000), describe_range(cluster)


def test_records_before_sampling_rate_in_new_session_are_scaled_or_estimates(cluster):
    """K58: after an hour of records, the exporter announces a sampling interval of 1,000 from another port."""
    cluster.start_nodes()
    exporter, sender, tap = Exporter(), cluster.open_sender(), cluster.start_listener()
    send_datagrams(sender, exporter.encode_stream(120), tap)
    exporter, sender = Exporter(), cluster.open_sender()
    options = [(149, 4, 1), (34, 4, 1000)]
    announcement = exporter.encode_records(options, template_id=300, scope_count=1, export_time=START + HOUR)
    send_datagrams(sender, [announcement, *exporter.encode_stream(120, start=START + HOUR)], tap)
    stop_when_saved(cluster, tap)
    cluster.publish_hours()
    statement = cluster.get_statement()
    assert statement["total_bytes"] == 120_000_000 or statement["range"]["is_estimate"], describe_range(cluster)


def test_copies_between_meter_removal_and_takeover_are_counted(cluster):
    """K59: the counted ingress meter is removed at minute 20, and the standby takes over at minute 25."""
    active, standby = start_tap_pair(cluster, "--interface", 11)
    exporter, sender = Exporter(), cluster.open_sender()
    messages = [
        exporter.encode_records(*build_flows(index, *build_path(point)), export_time=get_export_time(index))
        for index in range(MESSAGE_COUNT)
        for point in ([EGRESS] if index >= 120 else [INGRESS, EGRESS])
    ]
    send_datagrams(sender, messages[:270], active, standby)
    stop_when_saved(cluster, active)
    send_datagrams(sender, messages[270:], standby)
    stop_when_saved(cluster, standby)
    cluster.publish_hours()
    assert_exact(cluster, 12 * INTERVAL_BYTES)


def test_gap_at_clock_step_of_two_days_marks_no_earlier_hour(cluster):
    """G5: a router boots an hour after a complete hour, 2 days slow, and loses a datagram as its clock is set."""
    cluster.start_nodes()
    cluster.send_file("earlier.csv", encode_csv(build_records(range(120), 1000)))
    exporter, tap = Exporter(), cluster.start_listener()
    messages = exporter.encode_stream(1, start=START + 2 * HOUR - 2 * DAY)
    messages += exporter.encode_stream(120, start=START + 2 * HOUR)[1:]
    send_datagrams(cluster.open_sender(), messages, tap)
    # Exceeds the 2 s after which the tap reports a sequence gap.
    time.sleep(3)
    stop_when_saved(cluster, tap)
    cluster.publish_hours()
    assert_exact_and_unmarked(cluster, 120_000)


def test_withdrawn_totals_of_last_minutes_are_restored_from_pipe(cluster):
    """N83: the last interval of piped nfdump rows is withdrawn, and its row is piped in again."""
    cluster.start_nodes()
    pipe_rows(cluster, range(12))
    index = 11
    withdraw_records(cluster, START + index * INTERVAL, START + (index + 1) * INTERVAL)
    result = pipe_rows(cluster, [index], check=False)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 12_000, result.stderr


def test_rate_change_after_late_datagram_leaves_no_mark(cluster):
    """N185: a datagram of minute 1 is 4 s late. The sampling interval changes at minute 30."""
    cluster.start_nodes()
    exporter, sender, tap, messages = Exporter(), cluster.open_sender(), cluster.start_listener(), []
    for index in range(MESSAGE_COUNT):
        interval = 1000 if index < 180 else 100
        if index in (0, 180):
            messages.append(encode_rate(exporter, index, 1, interval))
        messages.append(encode_sample(exporter, index, 1, interval))
    send_datagrams(sender, messages[:6] + messages[7:9], tap)
    time.sleep(4)
    send_datagrams(sender, [messages[6], *messages[9:]], tap)
    stop_when_saved(cluster, tap)
    assert_exact_and_complete(cluster, 30 * MESSAGE_BYTES)
