"""VB6 and VB7: safe changes over HTTP (docs/reference/http-api.md)."""

import json
import os

import pytest

from billing_support import send_constant_rate, send_request
from flow_encoding import HOUR, START, format_time
from test_repeated_billing_keys import create_token


@pytest.mark.parametrize("first_path", ["moves", "moves?idempotency_key=k"], ids=["control", "first-has-key"])
def test_swap_without_key_is_refused_after_equal_request(cluster, first_path):
    """VB6: without a key, "they get 400 if an equal request was carried out in the last 10 minutes"."""
    cluster.start_nodes("a", "b")
    send_constant_rate(cluster, START, START + HOUR, 100)
    cluster.publish_hours()
    token = create_token(cluster)
    swap = {"tap": "a", "to_tap": "b", "swap": True, "reason": "wrong mapping", "confirm": True}
    swap |= {"from": format_time(START), "to": format_time(START + HOUR)}
    assert send_request(cluster, first_path, 1, "POST", swap, token)[0] == 200
    cluster.wait_until_published()

    status, _ = send_request(cluster, "moves", 1, "POST", swap, token)

    cluster.wait_until_published()
    assert (status, list(cluster.get_link_bytes())) == (400, [("b", "in")])


@pytest.mark.parametrize("preview_index", [2, 1], ids=["control", "preview-on-0.5.0"])
def test_digest_holds_on_other_node_during_upgrade(cluster, preview_index):
    """VB7: only node-2 is upgraded. A load balancer sends the preview and the confirmation to different nodes."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_5_BINARY") or pytest.skip("SPLITPATH_0_5_BINARY is not set")
    cluster.start_nodes()
    token = create_token(cluster)
    cluster.stop_node(2)
    cluster.binary = current_binary
    cluster.start_node(2)
    path, request = "contracts/a?from=2026-01-01", ("PUT", {"currency": "USD", "price": "2"}, token)
    cluster.wait_until(lambda: all(node["state"] == "up" for node in cluster.query_json("status")["nodes"]), "nodes")
    cluster.wait_until(lambda: send_request(cluster, f"{path}&dry_run=true", 2, *request)[0] == 200, "node-2")
    digest = json.loads(send_request(cluster, f"{path}&dry_run=true", preview_index, *request)[1])["digest"]

    status, body = send_request(cluster, f"{path}&expected_digest={digest}", 2, *request)

    assert status == 200, body
