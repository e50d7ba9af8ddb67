"""A command takes effect "never after it has succeeded" (docs/reference/guarantees.md), also if it had nothing to
store."""

import os
import signal
import time

import pytest

from billing_support import parse_date, send_constant_rate
from cluster_driver import poll_until
from flow_encoding import DAY, INTERVAL, build_key, build_rate_records, encode_csv
from test_billing_retry import PERIOD, RETRY_TIMEOUT, SETTLE_DELAY, get_leader_index

# With several commands, the paused node holds at least one for which it has not read the state yet.
COMMAND_COUNT = 16


@pytest.mark.slow
@pytest.mark.parametrize("is_paused_during_request", [True, False], ids=["paused_during_request", "control"])
def test_resumed_node_issues_no_adjustment(cluster, is_paused_during_request):
    """The repeated `bills issue` commands find no pending adjustment. Wrong records arrive after all have exited."""
    start, end = parse_date("2026-11-01"), parse_date("2026-12-01")
    cluster.start_nodes()
    send_constant_rate(cluster, start, end, 100)
    cluster.publish_hours(end)
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", "1")
    cluster.run_command("bills", "issue", *PERIOD)
    leader_index = get_leader_index(cluster)
    pid = cluster.get_node_pid(leader_index)
    audit_path = cluster.data_directory / f"node-{leader_index}/audit.jsonl"
    audit_size = audit_path.stat().st_size

    processes = [cluster.start_process("bills", "issue", *PERIOD) for _ in range(COMMAND_COUNT)]
    if is_paused_during_request:
        assert poll_until(lambda: audit_path.stat().st_size > audit_size, 30, interval=0)
    else:
        for process in processes:
            process.wait(RETRY_TIMEOUT)
    os.kill(pid, signal.SIGSTOP)
    cluster.resources.callback(os.kill, pid, signal.SIGCONT)
    assert [process.wait(RETRY_TIMEOUT) for process in processes] == [0] * COMMAND_COUNT
    cluster.wait_until(cluster.has_leader, "a new leader")

    records = build_rate_records(start, [900] * (3 * DAY // INTERVAL), build_key(7), direction="in")
    cluster.send_file("wrong.csv", encode_csv(records))
    cluster.wait_until(lambda: cluster.query_json("bills", "list")["bills"][0]["pending_adjustment"], "the correction")
    os.kill(pid, signal.SIGCONT)
    time.sleep(SETTLE_DELAY)
    (bill,) = cluster.query_json("bills", "list")["bills"]
    assert (bill["adjustment_count"], bill["adjusted_total"]) == (0, "100.00")
