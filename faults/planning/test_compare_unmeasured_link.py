"""N33: `compare` ranks no fall or rise for a link without a measured interval in one period."""

import json

import pytest

from billing_support import parse_date, send_constant_rate
from flow_encoding import DAY, INTERVAL

BASELINE_START = parse_date("2026-11-03")


@pytest.mark.parametrize("measured_duration", [INTERVAL, 0], ids=["control", "unmeasured-day"])
def test_collector_outage_is_no_fall(cluster, measured_duration):
    """Both links carry a constant rate. The collector of link b stops `measured_duration` after the baseline."""
    cluster.start_nodes("a", "b")
    send_constant_rate(cluster, BASELINE_START, BASELINE_START + 2 * DAY, 100)
    send_constant_rate(cluster, BASELINE_START, BASELINE_START + DAY + measured_duration, 900, name="b")
    cluster.publish_hours(BASELINE_START + 2 * DAY)

    result = cluster.run_command("compare", "--day", "2026-11-04", "--format", "json", check=measured_duration > 0)

    if result.returncode == 0:
        comparison = json.loads(result.stdout)
        rows = [comparison["total"], *comparison["links"], *comparison["labels"]]
        assert [(row["name"], row["change_percent"]) for row in rows if row["change_bits_per_second"]] == []
