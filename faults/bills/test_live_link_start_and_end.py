"""A healthy live link with a long active timeout can be added and retired without a mark (VA5)."""

import time

import pytest

from billing_support import send_constant_rate
from cluster_driver import send_datagrams
from flow_encoding import HOUR, Exporter, build_flow, build_key


def assert_complete_statement(cluster, start, end):
    cluster.run_command("statement", "--from", start, "--to", end, "--require-complete")


def close_hours(cluster, start, end):
    """The other link, b, closes the hours, so that the test need not wait for their end."""
    send_constant_rate(cluster, start, end, 100, name="b")
    cluster.run_command("tap", "--name", "b", "--allow-future", "--until", end + 30)
    cluster.wait_until_published()


@pytest.mark.parametrize("active_timeout", [60, 1800], ids=["control", "30-minutes"])
def test_new_link_has_no_partial_interval_before_its_start(cluster, active_timeout):
    cluster.start_nodes("b")
    cluster.run_command("links", "apply", cluster.write_file("links.toml", b"[link.a]\ninterfaces = [{ index = 11 }]"))
    tap = cluster.start_listener(max_delay=active_timeout + 60)
    exporter, sender, now = Exporter(), cluster.open_sender(), int(time.time())

    def send_message():
        export_time = int(time.time())
        flow = build_flow(10**6, build_key(exporter.sequence), export_time - active_timeout, active_timeout)
        send_datagrams(
            sender, [exporter.encode_records([*flow, (10, 4, 11), (14, 4, 3)], export_time=export_time)], tap
        )
        return "added from" in cluster.run_command("status").stdout

    cluster.wait_until(send_message, "the start of link a")
    cluster.wait_until_saved(tap)
    tap.stop_process()
    start, end = now // HOUR * HOUR - HOUR, now // HOUR * HOUR + HOUR
    cluster.run_command("tap", "--name", "a", "--allow-future", "--until", end + 30)
    close_hours(cluster, start, end)
    assert_complete_statement(cluster, start, now // 300 * 300)


@pytest.mark.parametrize("max_delay", [600, 1860], ids=["control", "31-minutes"])
def test_retirement_at_watermark_leaves_no_partial_interval(cluster, max_delay):
    """taps.md: set --max-delay "above the exporter's active timeout"."""
    cluster.start_nodes("a", "b")
    now = int(time.time())
    start, end = now // HOUR * HOUR - HOUR, now // HOUR * HOUR + HOUR
    tap, exporter = cluster.start_listener(max_delay=max_delay), Exporter()
    messages = [
        exporter.encode_records(build_flow(1000, build_key(index), record_time, 1), export_time=record_time + 2)
        for index, record_time in enumerate(range(start, now - 2, 10))
    ]
    send_datagrams(cluster.open_sender(), messages, tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.run_command("taps", "retire", "a")
    close_hours(cluster, start, end)
    assert_complete_statement(cluster, start, end)
