"""An administrative command on a node with a hung disk delays neither reports nor the command."""

import pytest

from cluster_driver import Cluster, poll_until
from disk_faults import NodeGroup
from flow_encoding import HOUR, START, build_records, encode_csv, format_time

pytestmark = pytest.mark.slow

# Even a complete failure of the node delays a report by only about 5 s.
REPORT_TIMEOUT = 30


@pytest.mark.parametrize("has_command", [pytest.param(False, id="control"), pytest.param(True, id="rules_activate")])
def test_report_is_published_beside_hung_follower(cluster: Cluster, has_command: bool) -> None:
    nodes = NodeGroup(cluster, node_count=4)
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    follower = nodes.list_nodes("voter")[0]
    # This client asks the follower first. The other commands do not use it.
    addresses = [
        f"127.0.0.1:{nodes.get_port(index)}" for index in sorted(nodes.indexes, key=lambda index: index != follower)
    ]
    client_path = cluster.data_directory / "follower-client.toml"
    client_path.write_text(f'nodes = {addresses}\ncredential = "client.pem"\n')
    nodes.set_disk_fault(follower, "hung-writes")

    if has_command:
        cluster.write_file("new.toml", b'[[rule]]\nlabel = "web"\nserver_port = [443]\n')
        command = cluster.start_process("rules", "activate", "--cluster", client_path, "new.toml")
        poll_until(lambda: command.poll() is not None, 2)
    cluster.run_tap("--until", format_time(START + HOUR + 30))

    assert poll_until(cluster.get_total_bytes, REPORT_TIMEOUT), nodes.get_status().get("waiting_for")
    assert cluster.get_total_bytes() == 120_000
