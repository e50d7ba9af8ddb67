"""N693: under the rule `sum`, a dispute's own rate is the bill's, or a note says why it is not."""

from datetime import UTC, datetime

import pytest

from flow_encoding import DAY, INTERVAL, build_key, build_rate_records, encode_csv, format_time

MONTH_START = int(datetime(2026, 11, 1, tzinfo=UTC).timestamp())
INTERVAL_COUNT = 30 * DAY // INTERVAL


@pytest.mark.parametrize("direction", ["in", ""], ids=["control", "undirected"])
def test_own_rate_includes_undirected_bytes(cluster, direction):
    """The busiest 500 intervals have 1 Mbit/s more, which is 0.08% of the month's bytes."""
    cluster.start_nodes()
    rates = [100] * 500 + [50 + index * 7919 % 41 for index in range(INTERVAL_COUNT - 500)]
    records = build_rate_records(MONTH_START, rates, direction="in")
    records += build_rate_records(MONTH_START, [1] * 500, build_key(1), direction=direction)
    cluster.send_file("a.csv", encode_csv(records))
    cluster.publish_hours()
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 1, "--direction-rule", "sum")
    (segment,) = cluster.query_json("bills", "show", "a", "--month", "2026-11")["charges"]["segments"]
    rows = (f"{format_time(MONTH_START + i * INTERVAL)},{rate + (i < 500)},0\n" for i, rate in enumerate(rates))
    cluster.write_file("peer.csv", ("time,in_mbps,out_mbps\n" + "".join(rows)).encode())
    dispute = cluster.query_json("dispute", "--link", "a", "peer.csv")
    has_note = any("direction" in note for note in dispute["notes"])
    assert has_note or dispute["own_bits_per_second"] == segment["billable_bits_per_second"], dispute["notes"]
