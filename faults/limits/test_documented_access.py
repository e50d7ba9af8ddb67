"""What a tap's credential reads, and the status and body of HTTP errors."""

import json

import pytest

from guard_support import create_token, issue_client_config, send_request

COMMANDS = {"token_names": ["credential", "list"], "rules": ["rules", "export"], "control": ["contracts", "list"]}
# The method, the path, the body, whether an admin token is sent, and the expected status.
REQUESTS = {
    "change_without_token": ("PUT", "contracts/a", {"price": "1"}, False, 401),
    "invalid_value": ("PUT", "contracts/a", {"price": "x"}, True, 400),
    "unknown_path": ("GET", "absent", None, True, 404),
    "control": ("GET", "traffic?step=x", None, True, 400),
}


@pytest.mark.parametrize("case", COMMANDS)
def test_tap_credential_reads_no_settings(cluster, case):
    cluster.start_nodes()
    create_token(cluster, "admin", "billing-system")
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", "1")
    issue_client_config(cluster, "tap", "a")
    output = cluster.run_command(*COMMANDS[case], "--cluster", "a.toml", check=False).stdout
    assert not [text for text in ("billing-system", "video.example", "USD") if text in output]


@pytest.mark.parametrize("case", REQUESTS)
def test_error_has_documented_status_and_body(cluster, case):
    method, path, body, has_token, expected_status = REQUESTS[case]
    cluster.start_nodes()
    token = create_token(cluster, "admin", "planner")[0] if has_token else ""
    status, content = send_request(cluster, path, method, body, token)
    assert (status, list(json.loads(content or "{}"))) == (expected_status, ["error"])
