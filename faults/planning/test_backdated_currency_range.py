"""N374: no time is in two valid bills of one link."""

from decimal import Decimal

import pytest

from billing_support import parse_date, send_constant_rate

TERMS = ["--price", "1", "--commit", "3100M"]


@pytest.mark.parametrize("currency", ["USD", "EUR"], ids=["control", "other-currency"])
def test_issued_month_is_not_billed_again(cluster, currency):
    """Three days of October get `currency` after the bills of October and November are issued."""
    cluster.start_nodes()
    send_constant_rate(cluster, parse_date("2026-10-01"), parse_date("2027-01-01"), 100)
    cluster.publish_hours(parse_date("2027-01-01"), timeout=120)
    cluster.run_command("contracts", "set", "a", "--currency", "USD", *TERMS, "--from", "2026-10-01")
    for month in ("2026-10", "2026-11"):
        cluster.run_command("bills", "issue", "a", "--month", month)
    dates = ["--from", "2026-10-25", "--to", "2026-10-28"]
    cluster.run_command("contracts", "set", "a", "--currency", currency, *TERMS, *dates, check=False)
    cluster.run_command("bills", "issue", "a", "--month", "2026-12", check=False)
    totals = [Decimal(bill["adjusted_total"]) for bill in cluster.query_json("bills", "list")["bills"]]
    assert sum(totals) <= 3 * 3100, totals
