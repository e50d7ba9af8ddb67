"""`contracts set` changes the terms that it names until `--to`, and keeps the contract's start and end."""

import pytest


@pytest.mark.parametrize("currency_options", [["--currency", "EUR"], []], ids=["with_currency", "control"])
def test_price_applies_on_both_sides_of_pause(cluster, currency_options):
    """The contract has no end, and is suspended from 10 to 20 December."""
    cluster.start_nodes()
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 1, "--from", "2026-10-01")
    cluster.run_command("contracts", "end", "a", "--from", "2026-12-10", "--to", "2026-12-20")
    time_range = ["--from", "2026-12-01", "--to", "2027-02-01"]
    cluster.run_command("contracts", "set", "a", *currency_options, "--price", 3, *time_range)
    contracts = cluster.query_json("contracts", "list")["contracts"]
    actual = [(contract["period"]["from"][:10], contract["terms"]["price"]) for contract in contracts]
    assert actual == [("2026-10-01", "1"), ("2026-12-01", "3"), ("2026-12-20", "3"), ("2027-02-01", "1")]


def test_change_within_pause_names_first_effective_date(cluster):
    cluster.start_nodes()
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 1)
    cluster.run_command("contracts", "end", "a", "--from", "2026-12-10", "--to", "2026-12-20")
    result = cluster.run_command("contracts", "set", "a", "--price", 3, "--from", "2026-12-15")
    assert "applies to: price from 2026-12-20" in result.stdout + result.stderr
