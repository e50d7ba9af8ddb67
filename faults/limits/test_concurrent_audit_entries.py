"""The audit log has one entry for each administrative action."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from flow_encoding import INTERVAL, START, format_time
from guard_support import create_token

TOKEN_COUNT = 48
CHANGE_COUNT = 16


@pytest.mark.parametrize("thread_count", [24, 1], ids=["concurrent", "control"])
def test_each_token_has_one_audit_entry(cluster, thread_count):
    cluster.start_nodes()
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(lambda index: create_token(cluster, "reader", f"reader{index}"), range(TOKEN_COUNT)))
    paths = cluster.data_directory.glob("node-*/audit.jsonl")
    assert sum(path.read_text().count("AddToken") for path in paths) == TOKEN_COUNT


@pytest.mark.parametrize("action", ["WithdrawRecords", "ChangeRules", "BillingRequest"])
def test_each_concurrent_change_has_one_audit_entry(cluster, action):
    cluster.start_nodes()
    rules_path = cluster.write_file("new.toml", b'[[rule]]\nlabel = "new"\n')

    def run_change(index):
        start, end = (format_time(START + offset * INTERVAL) for offset in (index, index + 1))
        withdrawal = ["--tap", "a", "--from", start, "--to", end, "--reason", "ticket", "--confirm"]
        arguments = {
            "WithdrawRecords": ["records", "withdraw", *withdrawal],
            "ChangeRules": ["rules", "reclassify", "--from", start, "--until", end, rules_path],
            "BillingRequest": ["contracts", "set", "a", "--currency", "USD", "--price", index + 1],
        }
        cluster.run_command(*arguments[action])

    with ThreadPoolExecutor(CHANGE_COUNT) as executor:
        list(executor.map(run_change, range(CHANGE_COUNT)))
    paths = cluster.data_directory.glob("node-*/audit.jsonl")
    assert sum(path.read_text().count(action) for path in paths) == CHANGE_COUNT
