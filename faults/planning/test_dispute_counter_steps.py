"""N90 to N92: irregular polls in a peer's file with our exact traffic cause no difference."""

from collections import Counter
from itertools import accumulate

import pytest

from billing_support import parse_date
from flow_encoding import DAY, REPLY, build_record, encode_csv

DAY_START = parse_date("2026-11-03")
MINUTE_COUNT = DAY // 60
# Below 50 Mbit/s, a 32-bit counter needs more than 11 minutes to wrap.
MINUTE_BYTES = [(5 + index * index * 7919 % 43) * 125_000 * 60 for index in range(MINUTE_COUNT)]
TOTAL_BYTES = [0, *accumulate(MINUTE_BYTES)]


def count_agreements(cluster, rows):
    cluster.start_nodes()
    records = [
        build_record(DAY_START + 60 * minute, byte_count, REPLY, 59, direction="in")
        for minute, byte_count in enumerate(MINUTE_BYTES)
    ]
    cluster.send_file("a.csv", encode_csv(records))
    cluster.publish_hours(DAY_START + DAY)
    dispute = cluster.query_json("dispute", "--link", "a", cluster.write_file("peer.csv", encode_csv(rows)))
    return Counter(sample["agreement"] for sample in dispute["samples"])


def build_counter_rows(minutes):
    return [
        {"time": DAY_START + 60 * minute, "ifInOctets": TOTAL_BYTES[minute] % 2**32, "ifOutOctets": 0}
        for minute in minutes
    ]


@pytest.mark.parametrize("has_missed_polls", [False, True], ids=["control", "missed-polls"])
def test_missed_poll_is_no_difference(cluster, has_missed_polls):
    """One poll in each hour is missed. Its interval may agree or be missing."""
    minutes = [minute for minute in range(MINUTE_COUNT + 1) if not (has_missed_polls and minute % 60 == 2)]
    assert count_agreements(cluster, build_counter_rows(minutes))["differs"] == 0


@pytest.mark.parametrize("step_minutes", [1, 5], ids=["control", "longer-interval"])
def test_counter_is_read_after_longer_poll_interval(cluster, step_minutes):
    """The polls are 1 minute apart until 03:00, and then `step_minutes`."""
    minutes = [*range(180), *range(180, MINUTE_COUNT + 1, step_minutes)]
    assert count_agreements(cluster, build_counter_rows(minutes)) == {"agrees": 288}


@pytest.mark.parametrize("missed_count", [5, 6], ids=["control", "six-missed-polls"])
def test_byte_counts_with_missed_polls_are_accepted(cluster, missed_count):
    """Each row has the bytes of 5 minutes. From 10:00 on, every second row is missing, `missed_count` times."""
    rows = [
        {"time": DAY_START + 60 * minute, "in_bytes": sum(MINUTE_BYTES[minute : minute + 5]), "out_bytes": 0}
        for minute in range(0, MINUTE_COUNT, 5)
        if minute not in range(605, 605 + 10 * missed_count, 10)
    ]
    assert count_agreements(cluster, rows) == {"agrees": 288 - missed_count, "peer_missing": missed_count}
