"""N39: concurrent changes of different contracts succeed before `finish-upgrade`, as in 0.3.0."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

LINKS = [f"link{index}" for index in range(8)]
CHANGE_COUNT = 16


@pytest.mark.parametrize("is_upgrade_finished", [True, False], ids=["control", "unfinished-upgrade"])
def test_concurrent_changes_are_stored(cluster, is_upgrade_finished):
    def change_prices(link):
        command = ["contracts", "set", link, "--currency", "USD", "--from", "2000-01-01", "--price"]
        results = [cluster.run_command(*command, price + 1, check=False) for price in range(CHANGE_COUNT)]
        return [result.stderr for result in results if result.returncode]

    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_3_BINARY") or pytest.skip("SPLITPATH_0_3_BINARY is not set")
    cluster.start_nodes(*LINKS)
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    if is_upgrade_finished:
        cluster.run_command("nodes", "finish-upgrade")

    with ThreadPoolExecutor(len(LINKS)) as executor:
        errors = [error for errors in executor.map(change_prices, LINKS) for error in errors]

    assert errors == []
    contracts = cluster.query_json("contracts", "list")["contracts"]
    assert [contract["terms"]["price"] for contract in contracts] == [str(CHANGE_COUNT)] * len(LINKS)
