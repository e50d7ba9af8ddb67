"""Sequence numbers decide whether equal records at a file rotation are distinct."""

import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import HOUR, START, Exporter, build_flow, build_key
from known_support import assert_exact_and_unmarked, withdraw_records


def encode_messages(indexes):
    """Returns one message for each index. Consecutive flows overlap in time."""
    exporter = Exporter()
    flows = (build_flow(1000, build_key(index), START + 29 * index, 40) for index in indexes)
    return [exporter.encode_records(flow, export_time=START + HOUR) for flow in flows]


@pytest.mark.parametrize("delay", [8, 0], ids=["control", "just-received"])
def test_record_of_live_tap_counts_once(cluster, delay):
    """A live tap receives the first message of second.ipfix `delay` seconds before that file is sent."""
    cluster.start_nodes()
    messages = encode_messages(range(120))
    cluster.send_file("first.ipfix", b"".join(messages[:65]))
    tap = cluster.start_listener()
    time.sleep(4)
    send_datagrams(cluster.open_sender(), messages[65:66], tap)
    time.sleep(delay)
    cluster.send_file("second.ipfix", b"".join(messages[65:]))
    tap.stop_process()
    cluster.publish_hours()
    assert_exact_and_unmarked(cluster, 120_000)


@pytest.mark.parametrize("is_withdrawn", [False, True], ids=["control", "withdrawn"])
def test_equal_records_both_count_when_sent_again(cluster, is_withdrawn):
    """The last message of first.ipfix and the first one of second.ipfix have equal records."""
    cluster.start_nodes()
    messages = encode_messages([*range(65), *range(64, 120)])
    cluster.send_file("first.ipfix", b"".join(messages[:65]))
    cluster.send_file("second.ipfix", b"".join(messages[65:]))
    if is_withdrawn:
        withdraw_records(cluster)
    cluster.run_tap("first.ipfix", "second.ipfix")
    cluster.publish_hours()
    assert_exact_and_unmarked(cluster, 121_000)


@pytest.mark.parametrize("order", ["012", "210", "021"])
def test_equal_records_count_once_each_in_any_order(cluster, order):
    """Files 0 and 1 have equal records at their rotation. Repeating the files, or a part of one, adds nothing."""
    cluster.start_nodes()
    messages = encode_messages([*range(65), *range(64, 120)])
    for name, part in [("0", messages[:65]), ("1", messages[65:90]), ("2", messages[90:]), ("part", messages[65:80])]:
        cluster.write_file(f"{name}.ipfix", b"".join(part))
    names = [f"{index}.ipfix" for index in order]
    for _ in range(2):
        cluster.run_tap(*names)
        cluster.run_tap(*names, "part.ipfix")
        cluster.publish_hours()
        assert_exact_and_unmarked(cluster, 121_000)
        withdraw_records(cluster, START + 1800, START + 2100)
