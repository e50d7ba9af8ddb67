"""An issued bill never changes (docs/operating/planning.md), so it keeps its notes through an upgrade."""

import os

import pytest

from billing_support import get_bill, parse_date
from flow_encoding import build_rate_records, encode_csv

START, END = parse_date("2026-11-01"), parse_date("2026-11-02")
MONTH = "2026-11"


@pytest.mark.parametrize("variable_name", ["SPLITPATH_0_4_BINARY", "SPLITPATH_BINARY"], ids=["from-0.4.0", "control"])
def test_issued_bill_keeps_note_of_traffic_above_capacity(cluster, variable_name):
    current_binary = cluster.binary
    cluster.binary = os.environ.get(variable_name) or pytest.skip(f"{variable_name} is not set")
    cluster.start_nodes()
    cluster.send_file("flows.csv", encode_csv(build_rate_records(START, [100] * 260 + [2000] * 28, direction="in")))
    cluster.publish_hours(END)
    cluster.run_command("links", "set-capacity", "1G", "a")
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 1, "--from", START)
    cluster.run_command("contracts", "end", "a", "--from", END)
    cluster.run_command("bills", "issue", "a", "--month", MONTH, "--allow-incomplete")
    assert "above its capacity" in str(get_bill(cluster, MONTH)["range"]["notes"])

    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    cluster.run_command("nodes", "finish-upgrade")

    assert "above its capacity" in cluster.run_command("bills", "show", "a", "--month", MONTH).stdout
