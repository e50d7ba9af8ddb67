"""An accepted contract in another currency leaves every time billable."""

import pytest

from billing_support import get_bill, parse_date, send_constant_rate

TERMS = ["--price", "1", "--commit", "3100M"]


@pytest.mark.parametrize(
    ("end_date", "billing_day", "expected_totals"),
    [
        ("2026-10-01", 25, ["3100.00 EUR", "3100.00 EUR"]),
        ("2026-10-06", 25, ["500.00 USD", "6200.00 EUR"]),
        ("2026-10-25", 1, ["2400.00 USD", "3800.00 EUR"]),
    ],
    ids=["control", "same-month", "same-period"],
)
def test_period_after_currency_change_has_bill(cluster, end_date, billing_day, expected_totals):
    """A whole period costs 3,100, and so a day of October costs 100."""
    cluster.start_nodes()
    send_constant_rate(cluster, parse_date("2026-10-01"), parse_date("2026-12-25"), 100)
    cluster.publish_hours(parse_date("2026-12-25"), timeout=120)
    cluster.run_command("contracts", "set", "a", "--currency", "USD", *TERMS, "--to", end_date)
    dates = ["--billing-day", billing_day, "--from", "2026-10-25"]
    cluster.run_command("contracts", "set", "a", "--currency", "EUR", *TERMS, *dates)
    for month, expected_total in zip(["2026-10", "2026-11"], expected_totals, strict=True):
        cluster.run_command("bills", "issue", "a", "--month", month)
        bill = get_bill(cluster, month)
        assert ("{total} {currency}".format(**bill["charges"]), bill["adjustments"]) == (expected_total, [])
