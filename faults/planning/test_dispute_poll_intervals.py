"""N31, N32: a peer's file with our exact traffic has no differing interval, or is refused."""

import json

import pytest

from billing_support import parse_date
from flow_encoding import DAY, INTERVAL, build_rate_records, encode_csv

DAY_START = parse_date("2026-11-03")
# Every poll interval of these tests divides 30 minutes, so the rate is constant within each poll.
RATE_DURATION = 1800
MEGABIT_RATES = [300 + index * index * 7919 % 200 for index in range(DAY // RATE_DURATION)]


def get_rate(time):
    return MEGABIT_RATES[(time - DAY_START) // RATE_DURATION]


def assert_file_agrees(cluster, rows, may_refuse):
    cluster.start_nodes()
    rates = map(get_rate, range(DAY_START, DAY_START + DAY, INTERVAL))
    cluster.send_file("a.csv", encode_csv(build_rate_records(DAY_START, rates, direction="in")))
    cluster.publish_hours(DAY_START + DAY)
    file_name = cluster.write_file("peer.csv", encode_csv(rows))
    result = cluster.run_command("dispute", "--link", "a", "--format", "json", file_name, check=not may_refuse)
    if result.returncode == 0:
        dispute = json.loads(result.stdout)
        differing = [sample for sample in dispute["samples"] if sample["agreement"] == "differs"]
        assert len(differing) == 0, (dispute["difference_percent"], dispute["unexplained_description"], differing[0])


@pytest.mark.parametrize(
    "steps",
    [(60, 60), (90, 90), (150, 150), (60, 300)],
    ids=["control", "90-seconds", "150-seconds", "changed-interval"],
)
def test_byte_counts_cover_their_poll_interval(cluster, steps):
    """Each row has the bytes until the next row. `steps` are the poll intervals before and after 12:00."""
    rows = [
        {"time": time, "in_bytes": get_rate(time) * 125_000 * step, "out_bytes": 0}
        for start, step in zip((DAY_START, DAY_START + DAY // 2), steps, strict=True)
        for time in range(start, start + DAY // 2, step)
    ]
    assert_file_agrees(cluster, rows, may_refuse=steps[0] != steps[1])


@pytest.mark.parametrize("has_missed_polls", [False, True], ids=["control", "missed-polls"])
def test_missed_poll_hides_no_wrap(cluster, has_missed_polls):
    """At 300 to 500 Mbit/s, a 32-bit counter rises by less than 2^32 in 60 s, and by more in 120 s."""
    rows, count = [], 0
    for time in range(DAY_START, DAY_START + DAY, 60):
        if not (has_missed_polls and time % 3600 == 120):
            rows.append({"time": time, "ifInOctets": count % 2**32, "ifOutOctets": 0})
        count += get_rate(time) * 125_000 * 60
    assert_file_agrees(cluster, rows, may_refuse=has_missed_polls)
