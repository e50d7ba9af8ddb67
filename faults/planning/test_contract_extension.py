"""N24: a command that moves a contract's end to a later date does so, or is refused (CHANGELOG.md)."""

import pytest

EXTENSION = ["set", "a", "--currency", "USD", "--price", "1"]
COMMANDS = {
    "control": [*EXTENSION, "--from", "2026-11-01", "--to", "2026-12-01"],
    "later-end": ["end", "a", "--from", "2026-12-01"],
    "overlapping-range": [*EXTENSION, "--from", "2026-10-01", "--to", "2026-12-01"],
}


@pytest.mark.parametrize("case", COMMANDS)
def test_extended_contract_is_billed(cluster, case):
    cluster.start_nodes()
    cluster.run_command("contracts", *EXTENSION, "--commit", "500M", "--from", "2026-10-01")
    cluster.run_command("contracts", "end", "a", "--from", "2026-11-01")

    result = cluster.run_command("contracts", *COMMANDS[case], check=case == "control")
    print(result.stderr)

    if result.returncode == 0:
        assert cluster.query_json("bills", "show", "a", "--month", "2026-11")["charges"]["total"] == "500.00"
