"""A change of a contract does not wait for one node's hung disk."""

import json
import urllib.request

import pytest

from disk_faults import NodeGroup
from flow_encoding import build_records, encode_csv

TIMEOUT = 30
FAULTS = pytest.mark.parametrize("is_hung", [False, True], ids=["control", "hung-disk"])


def start_billed_cluster(cluster):
    nodes = NodeGroup(cluster)
    cluster.send_file("flows.csv", encode_csv(build_records(range(240), 1000, direction="in")))
    cluster.publish_hours()
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 1)
    return nodes


@FAULTS
def test_command_ends(cluster, is_hung):
    """The leader is the client's first address."""
    nodes = start_billed_cluster(cluster)
    leader = nodes.get_leader()
    indexes = sorted(nodes.indexes, key=lambda index: index != leader)
    addresses = json.dumps([f"127.0.0.1:{nodes.get_port(index)}" for index in indexes])
    cluster.write_file("cluster/client.toml", f'nodes = {addresses}\ncredential = "client.pem"\n'.encode())
    if is_hung:
        nodes.set_disk_fault(leader, "hung")

    cluster.run_command("contracts", "set", "a", "--price", 2, "--yes", timeout=TIMEOUT)


@FAULTS
def test_http_request_ends(cluster, is_hung):
    nodes = start_billed_cluster(cluster)
    token = cluster.run_command("credential", "token", "--role", "admin", "--name", "billing").stdout.strip()
    index = nodes.list_nodes("voter")[0]
    if is_hung:
        nodes.set_disk_fault(index, "hung")

    url = f"http://127.0.0.1:{nodes.get_port(index) + 1}/api/v1/contracts/a"
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = urllib.request.Request(url, b'{"price": "2"}', headers, method="PUT")
    with urllib.request.urlopen(request, timeout=TIMEOUT) as response:
        assert response.status == 200
