"""N25: after an upgrade, an issued bill plus its pending adjustment equals the period's current total."""

import os
from decimal import Decimal

import pytest

from flow_encoding import DAY, INTERVAL, build_rate_records, encode_csv

NOVEMBER_START = 1_793_491_200
DAY_INTERVAL_COUNT = DAY // INTERVAL


@pytest.mark.parametrize("case", ["control", "new-ratio-limit"])
def test_pending_adjustment_after_upgrade(cluster, case):
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_2_BINARY") or pytest.skip("SPLITPATH_0_2_BINARY is not set")
    cluster.start_nodes()
    rates = [1000] * DAY_INTERVAL_COUNT + [100] * 29 * DAY_INTERVAL_COUNT
    cluster.send_file("a.csv", encode_csv(build_rate_records(NOVEMBER_START, rates, direction="in")))
    cluster.publish_hours(NOVEMBER_START + 30 * DAY)
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", "1")
    if case != "control":
        cluster.run_command("contracts", "set", "a", "--max-ratio", "2", "--from", "2026-11-16")
    cluster.run_command("bills", "issue", "a", "--month", "2026-11")
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    cluster.run_command("nodes", "finish-upgrade")

    [bill] = cluster.query_json("bills", "list")["bills"]
    cluster.run_command("bills", "void", "a", "--month", "2026-11", "--reason", "to read the draft")
    draft = cluster.query_json("bills", "show", "a", "--month", "2026-11")

    assert draft["charges"]["total"] == "100.00"
    assert Decimal(bill["total"]) + Decimal(bill["pending_adjustment"] or 0) == 100
