"""A ready node answers over HTTP after a disk fault has ended its leadership."""

import json
import time
import urllib.error
import urllib.request

import pytest

from disk_faults import NodeGroup


def send_request(port, path):
    """Returns the status and the body."""
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", timeout=30) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


@pytest.mark.parametrize(
    ("role", "mode"),
    [("voter", "full-writes"), ("leader", "full-writes"), ("leader", "hung")],
    ids=["control", "full-disk", "hung-disk"],
)
def test_status_is_served(cluster, role, mode):
    nodes = NodeGroup(cluster)
    index = nodes.list_nodes(role)[0]
    port = nodes.get_port(index) + 1
    nodes.set_disk_fault(index, mode)
    cluster.run_command("links", "set-capacity", "1G", "a")
    cluster.wait_until(lambda: nodes.get_status() and nodes.list_nodes("leader") not in ([], [index]), "another leader")
    time.sleep(8)

    assert send_request(port, "/readyz")[0] == 200
    status, body = send_request(port, "/api/v1/status")
    assert status == 200, body
    assert json.loads(body)["alarms"]
