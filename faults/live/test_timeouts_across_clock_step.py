"""A step of the tap's clock to the right time neither suspends nor shortens its timeouts."""

import pytest

from cluster_driver import poll_until, send_datagrams
from flow_encoding import HOUR, START, Exporter, build_flow
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact, encode_messages
from known_support import build_clock_environment


def start_tap_with_offset(cluster, clock_offset):
    cluster.start_nodes()
    offset_path = cluster.directory / cluster.write_file("clock-offset", f"{clock_offset:+}".encode())
    tap = cluster.start_listener("--allow-exporter", "127.0.0.1", **build_clock_environment(offset_path))
    cluster.wait_until(cluster.get_watermark, "a watermark")
    return tap


def correct_clock(cluster, clock_offset, send_input=lambda: None):
    """Calls `send_input` repeatedly until the tap has followed the step."""
    send_input()
    (cluster.directory / cluster.write_file("new-offset", b"+0")).rename(cluster.directory / "clock-offset")

    def has_followed_step():
        send_input()
        return not clock_offset or "stepped to the cluster's" in cluster.tap_log_path.read_text()

    cluster.wait_until(has_followed_step, "the clock step")


@pytest.mark.parametrize("clock_offset", [0, 8 * HOUR], ids=["control", "backward-step"])
def test_lost_datagram_is_marked_after_clock_step(cluster, clock_offset):
    """A datagram of an earlier hour is lost within 2 s before the step, and one of this hour after it."""
    tap = start_tap_with_offset(cluster, clock_offset)
    sender, exporter = cluster.open_sender(), Exporter(9)

    def send_after_gap():
        for _ in range(2):
            exporter.sequence += 1
            datagram = exporter.encode_records(build_flow(1000, start=START - 910), export_time=START - 900)
            send_datagrams(sender, [datagram], tap, rate=20)

    correct_clock(cluster, clock_offset, send_after_gap)
    gap_count = exporter.sequence // 2
    datagrams = encode_messages(exporter)
    send_datagrams(sender, datagrams[:200] + datagrams[210:], tap)
    poll_until(lambda: cluster.get_defects().get("sequence_gaps") == gap_count, 20)
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("clock_offset", [0, 8 * HOUR], ids=["control", "backward-step"])
def test_refused_export_is_counted_after_clock_step(cluster, clock_offset):
    tap = start_tap_with_offset(cluster, clock_offset)
    correct_clock(cluster, clock_offset)
    send_datagrams(cluster.open_sender("127.0.0.2"), encode_messages(Exporter(), range(10)), tap)
    assert poll_until(lambda: cluster.get_defects().get("socket_drops"), 20), cluster.get_defects()


@pytest.mark.parametrize("clock_offset", [0, -HOUR], ids=["control", "forward-step"])
def test_data_waits_for_template_across_clock_step(cluster, clock_offset):
    tap = start_tap_with_offset(cluster, clock_offset)
    sender, datagrams = cluster.open_sender(), encode_messages(Exporter(), template_indexes=[150])
    send_datagrams(sender, datagrams[:100], tap)
    correct_clock(cluster, clock_offset)
    send_datagrams(sender, datagrams[100:150], tap, rate=20)
    send_datagrams(sender, datagrams[150:], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_exact_and_complete(cluster)
