"""Withdrawals within the documented limits leave the feed and the reports readable."""

import pytest

from billing_support import parse_date, send_constant_rate
from flow_encoding import HOUR, format_time
from test_upgraded_history import start_release, upgrade_nodes
from thread_faults import suspend_background_threads

pytestmark = pytest.mark.slow

WITHDRAWAL_COUNT = 250
WITHDRAWAL_DURATION = 4 * HOUR


def withdraw_hours(cluster, starts, reason_length):
    """Withdraws the time from each element of the range `starts` to the next."""
    for index, timestamp in enumerate(starts):
        options = ["--from", format_time(timestamp), "--to", format_time(timestamp + starts.step)]
        reason = f"ticket {index} ".ljust(reason_length, "x")
        cluster.run_command("records", "withdraw", "--tap", "a", *options, "--reason", reason, "--confirm")


def read_feed(cluster):
    versions, page = [], {"has_more": True, "next_since": 0}
    while page["has_more"]:
        page = cluster.query_json("versions", "feed", "--since", page["next_since"])
        versions += page["versions"]
    return versions


@pytest.mark.parametrize("reason_length", [500, 20], ids=["long_reasons", "control"])
def test_feed_continues_after_many_withdrawals(cluster, reason_length):
    start = parse_date("2026-10-01")
    end = start + WITHDRAWAL_COUNT * WITHDRAWAL_DURATION
    cluster.start_nodes()
    send_constant_rate(cluster, start, end, 100)
    cluster.publish_hours(end)
    withdraw_hours(cluster, range(start, end, WITHDRAWAL_DURATION), reason_length)
    cluster.wait_until_published(180)
    read_feed(cluster)
    assert cluster.get_total_bytes() == 0


def test_oversized_reasons_of_previous_release_are_readable(cluster):
    """0.3.0 stores the reasons of all pending withdrawals in each version, here 48 MB in each of two corrections."""
    start = parse_date("2026-10-01")
    starts = range(start, start + 1500 * HOUR, 6 * HOUR)
    start_release(cluster, "SPLITPATH_0_3_BINARY")
    send_constant_rate(cluster, start, starts.stop, 100)
    cluster.publish_hours(starts.stop)
    # The correction of the first part starts the background threads.
    for part in (starts[:1], starts[1:125], starts[125:]):
        with suspend_background_threads(*map(cluster.get_node_pid, (1, 2, 3))):
            withdraw_hours(cluster, part, 500)
        cluster.wait_until_published(180)
    upgrade_nodes(cluster)
    assert cluster.get_total_bytes() == 0
    listed_digests = sorted(version["digest"] for version in cluster.query_json("versions", "list"))
    assert sorted(version["digest"] for version in read_feed(cluster)) == listed_digests
