"""A change from an old view is refused, a repeated one is stored once, and one that moves bills shows that first."""

import json
import re

import pytest

from billing_support import get_bill, parse_date, send_constant_rate, send_request


def create_token(cluster):
    return cluster.run_command("credential", "token", "--role", "admin", "--name", "planner").stdout.strip()


def get_contract_version(cluster):
    return json.loads(send_request(cluster, "contracts?link=a")[1])["version"]


@pytest.mark.parametrize("has_contract", [True, False], ids=["existing", "first"])
def test_contract_change_with_an_old_version_is_refused(cluster, has_contract):
    cluster.start_nodes()
    token = create_token(cluster)
    if has_contract:
        cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 1)
    old_version = get_contract_version(cluster)
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 2, "--from", "2090-03-01")
    path = "contracts/a?from=2090-03-01&expected_version="

    assert send_request(cluster, path + old_version, 1, "PUT", {"price": "3"}, token)[0] == 409
    assert send_request(cluster, path + old_version, 1, "DELETE", None, token)[0] == 409
    assert cluster.query_json("contracts", "list")["contracts"][-1]["terms"]["price"] == "2"
    assert send_request(cluster, path + get_contract_version(cluster), 1, "PUT", {"price": "3"}, token)[0] == 200


def test_request_with_the_same_key_is_stored_once_on_any_node(cluster):
    cluster.start_nodes(node_count=3)
    token = create_token(cluster)
    capacity = {"action": "set_capacity", "links": ["a"], "bits_per_second": 1}
    requests = [
        ("contracts/a?from=2090-01-01&idempotency_key=k", "PUT", {"currency": "USD", "price": "1"}),
        ("links/changes?idempotency_key=k", "POST", capacity),
    ]
    responses = [send_request(cluster, path, 1, method, body, token) for path, method, body in requests]
    assert [status for status, _ in responses] == [200, 204]
    cluster.run_command("contracts", "set", "a", "--price", 2, "--from", "2090-01-01")
    cluster.run_command("links", "set-capacity", 2, "a")

    assert [send_request(cluster, path, 2, method, body, token) for path, method, body in requests] == responses

    assert cluster.query_json("contracts", "list")["contracts"][-1]["terms"]["price"] == "2"
    assert cluster.query_json("links", "list")["capacities"] == {"a": 2}
    # With another body, the key names another request.
    send_request(cluster, requests[1][0], 1, "POST", capacity | {"bits_per_second": 3}, token)
    assert cluster.query_json("links", "list")["capacities"] == {"a": 3}


def test_group_change_states_its_effect_on_an_issued_bill(cluster):
    cluster.start_nodes("a", "b")
    start, end = parse_date("2026-11-01"), parse_date("2026-11-02")
    for name, megabit_rate in (("a", 10), ("b", 20)):
        send_constant_rate(cluster, start, end, megabit_rate, name)
    cluster.publish_hours(end)
    cluster.run_command("links", "set-group", "transit", "a")
    cluster.run_command("contracts", "set", "transit", "--currency", "USD", "--price", 1)
    cluster.run_command("bills", "issue", "transit", "--month", "2026-11", "--allow-incomplete")
    change = ["links", "set-group", "transit", "a", "b", "--from", "2026-11-01"]
    effect = r"transit\W+2026-11\W+1\W+1\W+10.00\W+USD\W+30.00"

    preview = cluster.run_command(*change, "--dry-run").stderr

    assert re.search(effect, preview)
    assert get_bill(cluster, "2026-11", "transit")["adjustments"] == []
    assert cluster.run_command(*change, "--expected-digest", "0", check=False).returncode
    digest = re.search(r"--expected-digest (\w+)", preview)[1]
    assert re.search(effect, cluster.run_command(*change, "--expected-digest", digest).stderr)
    assert get_bill(cluster, "2026-11", "transit")["adjustments"][0]["amount"] == "20.00"


@pytest.mark.parametrize("is_overlapping", [True, False], ids=["overlapping", "control"])
def test_link_in_two_groups_with_contracts_is_billed_twice(cluster, is_overlapping):
    cluster.start_nodes()
    for name in ("first", "second"):
        cluster.run_command("links", "set-group", name, "a")
    cluster.run_command("contracts", "set", "first", "--currency", "USD", "--price", 1, "--to", "2090-01-01")
    start = "2089-12-31" if is_overlapping else "2090-01-01"

    result = cluster.run_command("contracts", "set", "second", "--currency", "USD", "--price", 1, "--from", start)

    assert ("billed twice" in result.stderr) == is_overlapping
    assert len(cluster.query_json("contracts", "list")["warnings"]) == int(is_overlapping)


def test_withdrawal_names_the_issued_bills_that_cover_its_time(cluster):
    cluster.start_nodes("a", "b")
    start, end = parse_date("2026-11-30"), parse_date("2026-12-02")
    for name in "ab":
        send_constant_rate(cluster, start, end, 10, name)
    cluster.publish_hours(end)
    cluster.run_command("links", "set-group", "transit", "a")
    for name in ("transit", "b"):
        cluster.run_command("contracts", "set", name, "--currency", "USD", "--price", 1)
    for month in ("2026-11", "2026-12"):
        cluster.run_command("bills", "issue", "--all", "--month", month, "--allow-incomplete")
    withdrawal = ["records", "withdraw", "--tap", "a", "--from", start, "--to", start + 3600, "--reason", "wrong link"]

    assert cluster.query_json(*withdrawal)["bills"] == [{"number": 2, "link": "transit", "month": "2026-11"}]
    assert 'Bill 2 of "transit" for 2026-11' in cluster.run_command(*withdrawal).stdout
    retirement = cluster.run_command("taps", "retire", "a", "--at", parse_date("2026-12-01")).stdout
    assert re.findall(r"Bill \d+ of \S+ for \S+", retirement) == ['Bill 4 of "transit" for 2026-12']
