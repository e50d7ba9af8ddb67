"""CA1: a lowered counter tolerance must mark published hours, also if the leader fails before it has checked them."""

import signal

import pytest

from configured_cluster import find_leader
from flow_encoding import DAY, HOUR, INTERVAL, START, build_rate_records, encode_csv, format_time

MEGABIT_BYTES = 125_000 * INTERVAL
PERIOD = range(START + HOUR - 20 * DAY, START + HOUR, INTERVAL)
RANGE_OPTIONS = ["--from", PERIOD.start, "--to", PERIOD.stop]


def is_caught_up(cluster):
    return cluster.has_leader() and cluster.query_json("status")["is_caught_up"]


@pytest.mark.parametrize("fault", ["control", "SIGKILL", "SIGTERM"])
def test_restored_tolerance_marks_published_hours(cluster, fault):
    """The flows have 100 of the counters' 900 Mbit/s. The tolerance is 100 while the hours are published."""
    cluster.start_nodes()
    cluster.run_command("links", "set-counter-tolerance", 100, "a", *RANGE_OPTIONS)
    times = [*PERIOD, PERIOD.stop]
    rows = (f"{format_time(time)},{index * 900 * MEGABIT_BYTES},0" for index, time in enumerate(times))
    path = cluster.write_file("counters.csv", "\n".join(["time,ifHCInOctets,ifHCOutOctets", *rows]).encode())
    cluster.run_command("counters", "import", "--link", "a", path)
    records = build_rate_records(PERIOD.start, [100] * len(PERIOD), direction="in", packets=2_500_000)
    cluster.send_file("flows.csv", encode_csv(records))
    cluster.publish_hours(PERIOD.stop)
    assert cluster.is_complete(start=PERIOD.start, end=PERIOD.stop)

    leader_index = int(find_leader(cluster).removeprefix("node-"))
    cluster.run_command("links", "set-counter-tolerance", 3, "a", *RANGE_OPTIONS)
    if fault == "control":
        cluster.wait_until_published()
    cluster.stop_node(leader_index, signal.SIGTERM if fault == "SIGTERM" else signal.SIGKILL)
    cluster.start_node(leader_index)
    cluster.wait_until(lambda: is_caught_up(cluster), "is_caught_up")

    statement = cluster.get_statement(start=PERIOD.start, end=PERIOD.stop)
    (usage,) = statement["usage"]
    assert usage["partial_sample_count"] == len(PERIOD), (
        f"is_complete: {usage['is_complete']}, billable: {usage['billable_bits_per_second']}, "
        f"checked: {statement['checked_periods']}, alarms: {cluster.query_json('status')['alarms']}"
    )
