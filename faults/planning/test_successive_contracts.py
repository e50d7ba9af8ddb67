"""A later contract with another billing day does not change the prices of either contract's time."""

import re
from decimal import Decimal

import pytest

from billing_support import get_bill, parse_date, send_constant_rate
from test_dashboard_hours import render_page

# USD 3,100.00 for a whole period.
TERMS = ["--currency", "USD", "--price", "1", "--commit", "3100M"]


@pytest.mark.parametrize("restart_date", ["2026-11-01", "2026-12-01"], ids=["next_month", "control"])
def test_new_contract_does_not_adjust_final_bill(cluster, restart_date):
    """The first contract ends 5 days into a period of 31 days."""
    cluster.start_nodes()
    send_constant_rate(cluster, parse_date("2026-10-15"), parse_date("2026-10-20"), 100)
    cluster.publish_hours(parse_date("2026-10-20"))
    cluster.run_command("contracts", "set", "a", *TERMS, "--billing-day", 15, "--to", "2026-10-20")
    assert cluster.query_json("bills", "issue", "a", "--month", "2026-10")["adjusted_total"] == "500.00"

    cluster.run_command("contracts", "set", "a", *TERMS, "--billing-day", 1, "--from", restart_date)

    assert [bill["pending_adjustment"] for bill in cluster.query_json("bills", "list")["bills"]] == [None]


@pytest.mark.parametrize(
    ("end_date", "expected_total"), [("2026-10-06", 3600), ("2026-10-01", 3100)], ids=["same_month", "control"]
)
def test_first_whole_period_is_not_prorated(cluster, end_date, expected_total):
    """The second contract lasts for exactly one of its periods. Each October day of the first costs USD 100."""
    cluster.start_nodes()
    cluster.run_command("contracts", "set", "a", *TERMS, "--to", end_date)
    dates = ["--from", "2026-10-25", "--to", "2026-11-25"]
    cluster.run_command("contracts", "set", "a", *TERMS, "--billing-day", 25, *dates)

    assert Decimal(get_bill(cluster, "2026-10")["charges"]["total"]) == expected_total


def test_days_before_first_billing_day_leave_issued_bill_alone(cluster):
    """The second contract starts 15 days before its billing day, in a period of 30 days that began in September."""
    cluster.start_nodes()
    send_constant_rate(cluster, parse_date("2026-09-01"), parse_date("2026-11-25"), 100)
    cluster.publish_hours(parse_date("2026-11-25"))
    cluster.run_command("contracts", "set", "a", *TERMS, "--to", "2026-10-06")
    cluster.run_command("bills", "issue", "a", "--month", "2026-09")
    cluster.run_command("contracts", "set", "a", *TERMS, "--billing-day", 25, "--from", "2026-10-10")
    cluster.run_command("bills", "issue", "a", "--month", "2026-10")

    segments = get_bill(cluster, "2026-10")["charges"]["segments"]
    assert [segment["lines"][0]["amount"] for segment in segments] == ["500.00", "1550.00", "3100.00"]
    assert [bill["pending_adjustment"] for bill in cluster.query_json("bills", "list")["bills"]] == [None, None]


@pytest.mark.parametrize("change_date", ["2026-11-05", "2026-11-01"], ids=["day_changed_in_month", "control"])
def test_this_month_links_to_period_of_latest_report(cluster, change_date):
    """The reports end on 9 November, and the billing day changes from the 15th to the 1st on `change_date`."""
    cluster.start_nodes()
    send_constant_rate(cluster, parse_date("2026-11-08"), parse_date("2026-11-09"), 100)
    cluster.publish_hours(parse_date("2026-11-09"))
    cluster.run_command("contracts", "set", "a", *TERMS, "--billing-day", 15)
    cluster.run_command("contracts", "set", "a", "--billing-day", 1, "--from", change_date)

    month = re.search(r"This month.*?period=([\d-]+)", render_page(cluster, "bills"), re.DOTALL)[1]

    period = get_bill(cluster, month)["range"]
    assert period["from"] < "2026-11-09" < period["to"]
