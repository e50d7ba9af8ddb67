"""N30: `bills issue --all` issues the same total as `bills show` and `bills issue LINK`."""

import pytest

from billing_support import get_bill, parse_date, send_constant_rate

# The billing day of the contract, and its later change.
CHANGES = {
    "control": (15, None),
    "earlier-day-from-next-month": (15, ["--billing-day", "1", "--from", "2026-12-01"]),
    "earlier-day-from-period-start": (15, ["--billing-day", "1", "--from", "2026-11-15"]),
    "zone-from-next-month": (1, ["--billing-zone", "Asia/Shanghai", "--from", "2026-12-01"]),
}


def create_contract(cluster, case):
    billing_day, change = CHANGES[case]
    cluster.start_nodes()
    send_constant_rate(cluster, parse_date("2026-10-31"), parse_date("2026-12-26"), 1000)
    cluster.publish_hours(parse_date("2026-12-26"))
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", "1", "--billing-day", billing_day)
    if change:
        cluster.run_command("contracts", "set", "a", *change)
    assert get_bill(cluster, "2026-11")["charges"]["total"] == "1000.00"


def get_totals(cluster):
    [bill] = cluster.query_json("bills", "list")["bills"]
    return bill["adjusted_total"], bill["adjustment_count"], bill["pending_adjustment"]


@pytest.mark.parametrize("case", CHANGES)
def test_issue_all_issues_the_draft(cluster, case):
    create_contract(cluster, case)
    cluster.run_command("bills", "issue", "--all", "--month", "2026-11")
    assert get_totals(cluster) == ("1000.00", 0, None)


@pytest.mark.parametrize("case", ["control", "earlier-day-from-next-month"])
def test_issue_all_keeps_a_correct_bill(cluster, case):
    create_contract(cluster, case)
    cluster.run_command("bills", "issue", "a", "--month", "2026-11")
    cluster.run_command("bills", "issue", "--all", "--month", "2026-11")
    assert get_totals(cluster) == ("1000.00", 0, None)
