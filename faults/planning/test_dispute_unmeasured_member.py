"""N36: a dispute's own rate equals the bill's, or a note says why it does not."""

import pytest

from billing_support import get_bill, parse_date, send_constant_rate
from flow_encoding import DAY, INTERVAL, encode_csv

MONTH_START = parse_date("2026-11-01")
MONTH_END = parse_date("2026-12-01")
PEAK_END = MONTH_START + 2 * DAY


@pytest.mark.parametrize("has_declared_outage", [True, False], ids=["control", "unmeasured-member"])
def test_own_rate_of_group_equals_bill(cluster, has_declared_outage):
    """Link b is down for two days, and link a carries all traffic of the group meanwhile."""
    cluster.start_nodes("a", "b")
    send_constant_rate(cluster, MONTH_START, PEAK_END, 900)
    for name in ("a", "b"):
        send_constant_rate(cluster, PEAK_END, MONTH_END, 100, name=name)
    cluster.publish_hours(MONTH_END)
    cluster.run_command("links", "set-group", "peer", "a,b")
    if has_declared_outage:
        cluster.run_command("links", "declare-outage", "b", "--from", MONTH_START, "--to", PEAK_END)
    cluster.run_command("contracts", "set", "peer", "--currency", "USD", "--price", "1", "--missing", "zero")
    [segment] = get_bill(cluster, "2026-11", "peer")["charges"]["segments"]
    assert segment["billable_bits_per_second"] == 900_000_000
    rows = [
        {"time": time, "in_mbps": 900 if time < PEAK_END else 200, "out_mbps": 0}
        for time in range(MONTH_START, MONTH_END, INTERVAL)
    ]

    dispute = cluster.query_json("dispute", "--link", "peer", cluster.write_file("peer.csv", encode_csv(rows)))

    has_note = any("another billable rate" in note for note in dispute["notes"])
    assert has_note or dispute["own_bits_per_second"] == segment["billable_bits_per_second"]
