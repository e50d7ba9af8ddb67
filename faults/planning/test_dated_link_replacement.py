"""`PUT /links` applies its body to the period that `from` and `to` name."""

import json

import pytest

from billing_support import get_bill, parse_date, send_constant_rate, send_request


@pytest.mark.parametrize("has_current_members", [True, False], ids=["equal_to_current", "control"])
def test_backdated_group_is_stored_or_refused(cluster, has_current_members):
    """Link b joined the group on 1 November. With `has_current_members`, it was first added without a date."""
    cluster.start_nodes("a", "b")
    for name in "ab":
        send_constant_rate(cluster, parse_date("2026-11-01"), parse_date("2026-12-01"), 100, name)
    cluster.publish_hours(parse_date("2026-12-01"))
    cluster.run_command("links", "set-group", "peer", "a")
    cluster.run_command("contracts", "set", "peer", "--currency", "USD", "--price", "1")
    if has_current_members:
        cluster.run_command("links", "set-group", "peer", "a,b")
    token = cluster.run_command("credential", "token", "--role", "admin", "--name", "planner").stdout.strip()
    version = json.loads(send_request(cluster, "links")[1])["version"]
    body = {"version": version + 1, "capacities": {}, "groups": {"peer": ["a", "b"]}}

    status, _ = send_request(cluster, "links?from=2026-11-01", method="PUT", body=body, token=token)

    if status not in (400, 409) or not has_current_members:
        assert (status, get_bill(cluster, "2026-11", "peer")["charges"]["total"]) == (204, "200.00")
