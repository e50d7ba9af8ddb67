"""A link whose latest week is at the threshold is due now, with or without a trend."""

import pytest

from billing_support import parse_date
from flow_encoding import DAY, REPLY, build_record, encode_csv

WEEK = 7 * DAY


@pytest.mark.parametrize(
    ("weekly_rates", "is_due"),
    [([95] * 2, True), ([50] * 8 + [95], True), ([72] * 2, False)],
    ids=["short_history", "above_trend", "control"],
)
def test_link_above_the_threshold_is_due(cluster, weekly_rates, is_due):
    cluster.start_nodes()
    end = parse_date("2026-12-07")
    starts = range(end - len(weekly_rates) * WEEK, end, WEEK)
    records = [
        build_record(start, rate * 125_000 * WEEK, REPLY, WEEK, direction="in")
        for start, rate in zip(starts, weekly_rates, strict=True)
    ]
    cluster.send_file("weeks.csv", encode_csv(records))
    cluster.publish_hours(end, timeout=120)
    cluster.run_command("links", "set-capacity", "100M", "a")

    [outlook] = cluster.query_json("capacity")["outlooks"]

    assert set(outlook["upgrade"].values()) == {"2026-12-06" if is_due else None}
