"""CA1: a lowered counter tolerance must mark the published hours, also after a failover or a reverted change."""

import signal
import time

import pytest

from configured_cluster import find_leader
from flow_encoding import DAY, HOUR, INTERVAL, START, build_rate_records, encode_csv, format_time

MEGABIT_BYTES = 125_000 * INTERVAL
# Longer than the check of 73 hours, and much shorter than that of 90 days.
COMMAND_INTERVAL = 0.4


def is_caught_up(cluster):
    return cluster.has_leader() and cluster.query_json("status")["is_caught_up"]


def set_tolerance(cluster, period, percent):
    cluster.run_command("links", "set-counter-tolerance", percent, "a", "--from", period.start, "--to", period.stop)


def publish_mismatch(cluster, day_count):
    """Returns the intervals' starts. The flows have 100 of the counters' 900 Mbit/s, under a tolerance of 100."""
    period = range(START + HOUR - day_count * DAY, START + HOUR, INTERVAL)
    cluster.start_nodes()
    set_tolerance(cluster, period, 100)
    times = [*period, period.stop]
    rows = (f"{format_time(time)},{index * 900 * MEGABIT_BYTES},0" for index, time in enumerate(times))
    path = cluster.write_file("counters.csv", "\n".join(["time,ifHCInOctets,ifHCOutOctets", *rows]).encode())
    cluster.run_command("counters", "import", "--link", "a", path)
    records = build_rate_records(period.start, [100] * len(period), direction="in", packets=2_500_000)
    cluster.send_file("flows.csv", encode_csv(records))
    cluster.publish_hours(period.stop, timeout=90)
    assert cluster.is_complete(start=period.start, end=period.stop)
    return period


def assert_all_partial(cluster, period):
    cluster.wait_until(lambda: is_caught_up(cluster), "is_caught_up", 90)
    statement = cluster.get_statement(start=period.start, end=period.stop)
    (usage,) = statement["usage"]
    assert usage["partial_sample_count"] == len(period), (
        f"is_complete: {usage['is_complete']}, billable: {usage['billable_bits_per_second']}, "
        f"checked: {statement['checked_periods']}"
    )


@pytest.mark.parametrize("fault", ["control", "SIGKILL", "SIGTERM"])
def test_restored_tolerance_marks_hours_after_failover(cluster, fault):
    period = publish_mismatch(cluster, 20)
    leader_index = int(find_leader(cluster).removeprefix("node-"))
    set_tolerance(cluster, period, 3)
    if fault == "control":
        cluster.wait_until_published()
    cluster.stop_node(leader_index, signal.SIGTERM if fault == "SIGTERM" else signal.SIGKILL)
    cluster.start_node(leader_index)
    assert_all_partial(cluster, period)


@pytest.mark.slow
@pytest.mark.parametrize("is_waiting", [True, False], ids=["control", "consecutive-commands"])
def test_reverted_tolerance_marks_hours(cluster, is_waiting):
    """No node fails. The last two changes arrive while the leader checks the hours for the first one."""
    period = publish_mismatch(cluster, 90)
    for percent in (3, 100, 3):
        set_tolerance(cluster, period, percent)
        if is_waiting:
            cluster.wait_until_published(90)
        else:
            time.sleep(COMMAND_INTERVAL)
    assert_all_partial(cluster, period)
