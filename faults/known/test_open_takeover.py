"""What remains of the bugs of takeovers and pipes. README.md describes each under its id."""

import signal

import pytest

from cluster_driver import MAX_DELAY, send_datagrams
from flow_encoding import START, Exporter, build_flow, build_key, build_record, encode_csv
from interval_checker import assert_measured_intervals_exact, encode_messages
from known_support import assert_exact, assert_exact_and_unmarked
from test_known_takeover import start_standby_tap, stop_when_saved
from test_open_cluster import start_unfinished_upgrade
from test_open_live import take_over_pending_sets


def test_file_lifts_marks_of_many_live_gaps(cluster):
    """K65: the live input has 39 gaps."""
    cluster.start_nodes()
    messages = Exporter().encode_stream(120)
    cluster.export_datagrams(message for index, message in enumerate(messages) if index == 0 or index % 3)
    cluster.send_file("capture.ipfix", b"".join(messages))
    cluster.publish_hours()
    assert_exact_and_unmarked(cluster, 120_000)


def test_gap_between_killed_tap_and_file_is_marked(cluster):
    """N250: messages 125 to 143 are in neither input."""
    cluster.start_nodes()
    messages, tap = encode_messages(Exporter()), cluster.start_listener()
    send_datagrams(cluster.open_sender(), messages[:125], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process(signal.SIGKILL)
    cluster.send_file("later.ipfix", b"".join(messages[144:]))
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("keys", [{"is_continuous": True}, {}], ids=["declared", "default"])
def test_rows_after_writer_that_exits_at_row_end_are_marked(cluster, keys):
    """N252: the first writer fails directly after row 400, and the second begins with row 500."""
    cluster.start_nodes()
    cluster.declare_exporter(**keys)
    records = [build_record(START + second, 1000, build_key(second)) for second in range(3600)]
    for part in (records[:400], records[500:]):
        cluster.run_tap("--stdin", "--max-delay", f"{MAX_DELAY}s", stdin=encode_csv(part).decode())
    assert_measured_intervals_exact(cluster, 300_000)


def test_pending_set_that_standby_lacks_survives_takeover(cluster):
    """K54: only the active tap has the first of 60 messages that wait for their template."""
    take_over_pending_sets(cluster)
    assert_exact(cluster, 120_000)


def test_application_names_continue_before_upgrade_is_finished(cluster):
    """K15: only the active tap has had the table of applications."""
    start_unfinished_upgrade(cluster, "a")
    exporter, sender, active = Exporter(), cluster.open_sender(), cluster.start_listener("--standby")
    table = [(95, 4, 7), (96, 16, b"bittorrent")]
    messages = [exporter.encode_records(table, template_id=300, scope_count=1, export_time=START)]
    for index in range(600):
        key, start = build_key(index), START + 5 * index
        halves = [[*build_flow(500, half, start, 1), (95, 4, 7)] for half in (key, key.swap_endpoints())]
        messages.append(exporter.encode_records(*halves, export_time=start + 2))
    send_datagrams(sender, messages[:1], active)
    cluster.wait_until_saved(active)
    standby = start_standby_tap(cluster)
    send_datagrams(sender, messages[1:301], active, standby)
    stop_when_saved(cluster, active)
    send_datagrams(sender, messages[301:], standby)
    stop_when_saved(cluster, standby)
    cluster.publish_hours()
    assert list(cluster.get_label_bytes()) == ["file-sharing"]
