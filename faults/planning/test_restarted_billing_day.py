"""After a time without a contract, the new one starts with its own billing day (docs/operating/planning.md)."""

import pytest

from billing_support import get_bill, parse_date, send_constant_rate

TERMS = ["--currency", "USD", "--price", "1", "--commit", "500M"]


@pytest.mark.parametrize("end", ["2026-11-15", "2026-10-15"], ids=["ended_in_same_month", "control"])
def test_new_contract_pays_its_whole_first_period(cluster, end):
    """The first contract ends with a whole period. The second starts on its own billing day, 20 November."""
    cluster.start_nodes()
    send_constant_rate(cluster, parse_date("2026-11-14"), parse_date("2026-12-21"), 100)
    cluster.publish_hours(parse_date("2026-12-21"))
    cluster.run_command("contracts", "set", "a", *TERMS, "--billing-day", 15, "--from", "2026-01-15", "--to", end)
    cluster.run_command("contracts", "set", "a", *TERMS, "--billing-day", 20, "--from", "2026-11-20")
    assert get_bill(cluster, "2026-11")["charges"]["total"] == "500.00"
