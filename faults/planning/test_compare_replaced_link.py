"""N93: `compare` counts a link that is inactive for almost all of one period."""

import pytest

from billing_support import parse_date, send_constant_rate
from flow_encoding import DAY, INTERVAL, format_time

BASELINE_START = parse_date("2026-11-03")
MIGRATION_TIME = BASELINE_START + DAY


@pytest.mark.parametrize("retirement_delay", [0, INTERVAL], ids=["control", "retired-one-interval-later"])
def test_moved_traffic_does_not_change_total(cluster, retirement_delay):
    """At midnight, the 900 Mbit/s of link b move to link a, and b is retired. The total stays 1 Gbit/s."""
    cluster.start_nodes("a", "b")
    send_constant_rate(cluster, BASELINE_START, MIGRATION_TIME, 100)
    send_constant_rate(cluster, MIGRATION_TIME, MIGRATION_TIME + DAY, 1000)
    send_constant_rate(cluster, BASELINE_START, MIGRATION_TIME, 900, name="b")
    cluster.run_command("taps", "retire", "b", "--at", format_time(MIGRATION_TIME + retirement_delay))
    cluster.publish_hours(MIGRATION_TIME + DAY)

    comparison = cluster.query_json("compare", "--day", "2026-11-04")

    assert comparison["total"]["change_percent"] == 0, comparison["total"]
