"""Two short records with one start do not move the ordinary deltas after a change of input."""

import time

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import HOUR, INTERVAL, START, Exporter, build_flow, build_key
from interval_checker import list_samples

FLOW_COUNT = 10
BYTES_PER_SECOND = 1000
CHANGE_TIME = START + HOUR // 2


def encode_messages(active_timeout: int, start_difference: int) -> dict[int, bytes]:
    """Returns messages by export time. Each delta of the steady flows starts at the end of its predecessor.

    In minute 20, one further 5-tuple has two records of 500 bytes, as with two types of service.
    """
    exporter, messages = Exporter(sequence=1000), {}
    step = active_timeout // FLOW_COUNT
    for index, end in enumerate(range(START, START + HOUR + active_timeout, step)):
        key, start = build_key(index % FLOW_COUNT), max(end - active_timeout, START - 1)
        records = [[*build_flow(BYTES_PER_SECOND * (end - start), key, start, end - start), (5, 1, 0)]]
        if end == START + 1260:
            records.append([*build_flow(500, build_key(99), START + 1210, 1), (5, 1, 0)])
            records.append([*build_flow(500, build_key(99), START + 1210 + start_difference, 3), (5, 1, 32)])
        messages[end] = exporter.encode_records(*records, export_time=end)
    return messages


def assert_steady_samples(cluster: Cluster) -> None:
    cluster.publish_hours()
    steady_bytes = FLOW_COUNT * BYTES_PER_SECOND * INTERVAL
    errors = [
        (minute, coverage, byte_count)
        for minute, coverage, byte_count in list_samples(cluster)
        if (coverage, byte_count) != ("measured", steady_bytes + 1000 * (minute == 20))
    ]
    assert not errors, f"expected {steady_bytes} bytes, got {errors}; is_estimate: {cluster.has_estimate()}"


@pytest.mark.parametrize("routes", ["file-udp", "udp-file"])
@pytest.mark.parametrize("active_timeout", [60, 300, 1800])
@pytest.mark.parametrize("start_difference", [0, 1], ids=["equal-starts", "control"])
def test_change_of_input_keeps_stated_starts(
    cluster: Cluster, start_difference: int, active_timeout: int, routes: str
) -> None:
    messages = encode_messages(active_timeout, start_difference)
    parts = [[message for time, message in messages.items() if (time > CHANGE_TIME) == is_late] for is_late in (0, 1)]
    cluster.start_nodes()
    for route, part in zip(routes.split("-"), parts, strict=True):
        if route == "udp":
            cluster.export_datagrams(part)
        else:
            cluster.send_file("part.ipfix", b"".join(part))
    assert_steady_samples(cluster)


@pytest.mark.parametrize("start_difference", [0, 1], ids=["equal-starts", "control"])
def test_takeover_keeps_stated_starts(cluster: Cluster, start_difference: int) -> None:
    """The standby misses one message, 1 minute before the active tap is stopped."""
    messages, sender = encode_messages(60, start_difference), cluster.open_sender()

    def send_range(start: int, end: int, *taps) -> None:
        send_datagrams(sender, (message for time, message in messages.items() if start <= time < end), *taps)

    cluster.start_nodes()
    active = cluster.start_listener("--standby")
    cluster.wait_until_saved(active)
    standby = cluster.start_listener("--standby", spool_directory="spool-standby")
    send_range(0, CHANGE_TIME - 60, active, standby)
    send_range(CHANGE_TIME - 60, CHANGE_TIME - 54, active)
    send_range(CHANGE_TIME - 54, CHANGE_TIME + 1, active, standby)
    cluster.wait_until_saved(active)
    time.sleep(5)
    active.stop_process()
    send_range(CHANGE_TIME + 1, 2**32, standby)
    cluster.wait_until_saved(standby)
    standby.stop_process()
    assert_steady_samples(cluster)
