"""An exporter's options continue when a link changes between IPFIX files and a socket."""

from collections import Counter

import pytest

from flow_encoding import Exporter
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    encode_messages,
    get_export_time,
    list_samples,
)


def send_part(cluster, route, part_index, messages, *arguments):
    """`route` is "udp" or "file"."""
    if route == "udp":
        cluster.export_datagrams(messages, *arguments)
    else:
        cluster.send_file(f"{part_index}.ipfix", b"".join(messages), *arguments)


def encode_rate(exporter, interval, index):
    record = [(149, 4, exporter.domain), (34, 4, interval)]
    return exporter.encode_records(record, template_id=300, scope_count=1, export_time=get_export_time(index))


def encode_loss_totals(exporter, packet_count, index):
    record = [(149, 4, 1), (164, 8, packet_count), (165, 8, 1000 * packet_count)]
    return exporter.encode_records(record, template_id=257, scope_count=1, export_time=get_export_time(index))


@pytest.mark.parametrize("routes", ["file-udp", "udp-file"])
@pytest.mark.parametrize("later_count", [10, 500], ids=["constant", "rising"])
def test_only_growth_of_loss_totals_is_marked(cluster, routes, later_count):
    """Each input has 30 minutes. The total is 10 packets in the first one, and `later_count` from minute 31."""
    cluster.start_nodes()
    exporter = Exporter(sequence=5000)
    for part_index, route in enumerate(routes.split("-")):
        messages = []
        for index in range(180 * part_index, 180 * part_index + 180):
            messages += encode_messages(exporter, [index])
            if index % 30 == 6:
                messages.append(encode_loss_totals(exporter, later_count if part_index else 10, index))
        send_part(cluster, route, part_index, messages)
    cluster.publish_hours()
    partial_minutes = [minute for minute, coverage, _ in list_samples(cluster) if coverage != "measured"]
    assert partial_minutes == ([] if later_count == 10 else [25, 30])


def test_rate_of_latest_file_continues_across_restart(cluster):
    """The second file changes the interval from 10 to 100, and the first one is sent last."""
    cluster.start_nodes()
    exporter = Exporter()
    first_file = [encode_rate(exporter, 10, 0), *encode_messages(exporter, range(60))]
    second_file = [encode_rate(exporter, 100, 60), *encode_messages(exporter, range(60, 120))]
    send_part(cluster, "file", 1, second_file)
    send_part(cluster, "file", 0, first_file)
    for first_index in (120, 240):
        send_part(cluster, "udp", 2, encode_messages(exporter, range(first_index, first_index + 120)))
    cluster.publish_hours()
    assert [byte_count // INTERVAL_BYTES for _, _, byte_count in list_samples(cluster)] == [10] * 2 + [100] * 10


def test_other_sequence_takes_no_rate_of_files(cluster):
    """The socket's exporter has the same domain id, and does not sample."""
    cluster.start_nodes()
    exporter = Exporter(sequence=5000)
    send_part(cluster, "file", 0, [encode_rate(exporter, 100, 0), *encode_messages(exporter, range(180))])
    send_part(cluster, "udp", 1, encode_messages(Exporter(), range(180, MESSAGE_COUNT)))
    expected_bytes = Counter({minute: INTERVAL_BYTES * (100 if minute < 30 else 1) for minute in range(0, 60, 5)})
    assert_measured_intervals_exact(cluster, expected_bytes)


def test_ignored_rate_is_not_inherited(cluster):
    """The exporter scales its own counters. Only the live tap ignores its announcement."""
    cluster.start_nodes()
    exporter = Exporter()
    send_part(
        cluster,
        "file",
        0,
        [encode_rate(exporter, 100, -6), *encode_messages(exporter, range(-6, 0), [-6], first_key=1 << 16)],
    )
    send_part(cluster, "udp", 1, encode_messages(exporter), "--field", "ignore=34")
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("routes", ["file-udp-file", "udp-file-udp", "file-file-udp"])
def test_return_to_first_input_leaves_no_mark(cluster, routes):
    """Each input has 20 minutes of one sequence, and no message is missing."""
    cluster.start_nodes()
    messages = encode_messages(Exporter(sequence=5000))
    for part_index, route in enumerate(routes.split("-")):
        send_part(cluster, route, part_index, messages[120 * part_index : 120 * part_index + 120])
    assert_exact_and_complete(cluster)
