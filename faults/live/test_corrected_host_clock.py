"""A takeover loses nothing if the clocks of both hosts agree, whatever they showed earlier."""

import signal

import pytest

from cluster_driver import poll_until, send_datagrams
from flow_encoding import HOUR, Exporter
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, encode_messages
from known_support import build_clock_environment

# At this rate the hour takes 36 s, so the export continues throughout the takeover.
DATAGRAMS_PER_SECOND = 10
# A spool segment has a sixteenth of the limit. With the padding it holds 2 s of input; at a link's peak, 3 s.
TAP_OPTIONS = ["--standby", "--spool-limit-mib", 12]
PADDING_FIELD = (210, 1600, b"")


def start_standby(cluster, index, clock_offset):
    offset_path = set_clock_offset(cluster, index, clock_offset)
    environment = build_clock_environment(offset_path)
    return cluster.start_listener(*TAP_OPTIONS, spool_directory=f"spool-{index}", **environment)


def set_clock_offset(cluster, index, seconds):
    path = cluster.directory / cluster.write_file("new-offset", f"{seconds:+}".encode())
    return path.rename(cluster.directory / f"clock-offset-{index}")


def start_with_corrected_clock(cluster, clock_offset):
    """The active tap's host boots with a hardware clock in local time, and NTP then corrects it."""
    cluster.start_nodes()
    active = start_standby(cluster, 0, clock_offset)
    cluster.wait_until_saved(active)
    set_clock_offset(cluster, 0, 0)
    if clock_offset:
        cluster.wait_until(lambda: "stepped to the cluster's" in cluster.tap_log_path.read_text(), "the clock step")
    return active


def check_takeover(cluster, active, standby):
    cluster.wait_until(lambda: cluster.get_tap_status()["standby_count"] == 1, "a standby")
    sender, messages = cluster.open_sender(), encode_messages(Exporter(), fields=[PADDING_FIELD])
    send_datagrams(sender, messages[:80], active, standby, rate=DATAGRAMS_PER_SECOND)
    # The active tap is 4 s behind at its failure, which a takeover tolerates.
    send_datagrams(sender, messages[80:120], standby, rate=DATAGRAMS_PER_SECOND)
    active.stop_process(signal.SIGKILL)
    send_datagrams(sender, messages[120:], standby, rate=DATAGRAMS_PER_SECOND)
    # The watermark can be ahead by the former offset, so it does not show that the input is saved.
    poll_until(lambda: cluster.get_tap_status()["standby_count"] == 0, 40)
    standby.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 12 * INTERVAL_BYTES, cluster.get_defects()


@pytest.mark.parametrize("clock_offset", [0, -60], ids=["control", "standby-was-behind"])
def test_takeover_is_exact_after_standby_clock_is_corrected(cluster, clock_offset):
    """A suspended or migrated virtual machine has the same step, because its monotonic clock stands still."""
    cluster.start_nodes()
    active = start_standby(cluster, 0, 0)
    cluster.wait_until_saved(active)
    standby = start_standby(cluster, 1, clock_offset)
    cluster.wait_until(lambda: cluster.get_tap_status()["standby_count"] == 1, "a standby")
    set_clock_offset(cluster, 1, 0)
    check_takeover(cluster, active, standby)


@pytest.mark.parametrize("clock_offset", [0, 8 * HOUR], ids=["control", "active-was-ahead"])
def test_takeover_is_exact_after_active_clock_is_corrected(cluster, clock_offset):
    active = start_with_corrected_clock(cluster, clock_offset)
    check_takeover(cluster, active, start_standby(cluster, 1, 0))


@pytest.mark.parametrize("clock_offset", [0, 8 * HOUR], ids=["control", "active-was-ahead"])
def test_exporter_of_standby_alone_is_marked_after_clock_is_corrected(cluster, clock_offset):
    """One of the link's two routers reaches only the standby."""
    active = start_with_corrected_clock(cluster, clock_offset)
    standby = start_standby(cluster, 1, 0)
    cluster.wait_until(lambda: cluster.get_tap_status()["standby_count"] == 1, "a standby")
    send_datagrams(cluster.open_sender(), encode_messages(Exporter()), active, standby)
    send_datagrams(cluster.open_sender("127.0.0.2"), encode_messages(Exporter(domain=2), first_key=1 << 16), standby)
    poll_until(lambda: cluster.get_defects().get("listening_gaps", 0) >= 12, 45)
    standby.stop_process()
    active.stop_process()
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)
