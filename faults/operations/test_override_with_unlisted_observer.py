"""N725: `force-quorum` refuses a replaced voter although the client's configuration lacks the observer."""

import json
import time

import pytest

from cluster_driver import FORCE_COMMAND
from flow_encoding import HOUR, START
from test_recovery_sequences import list_voters, publish_hour


@pytest.mark.slow
@pytest.mark.parametrize("listed_count", [7, 5], ids=["control", "first-five-listed"])
def test_override_from_replaced_voter_loses_no_report(cluster, listed_count):
    """As after the growth from 5 to 7 nodes, the client lists the first five. The remaining observer keeps running."""
    cluster.start_nodes(node_count=7)
    addresses = json.dumps([f"127.0.0.1:{cluster.base_port + 4 * index}" for index in range(listed_count)])
    cluster.write_file("cluster/client.toml", f'nodes = {addresses}\ncredential = "client.pem"\n'.encode())
    cluster.stop_node(5)
    cluster.wait_until(lambda: 5 not in list_voters(cluster), "the replacement of node-5", timeout=60)
    publish_hour(cluster, START)
    publish_hour(cluster, START + 2 * HOUR)
    expected_bytes = cluster.get_hourly_bytes()
    cluster.destroy_nodes(*list_voters(cluster))
    cluster.start_node(5)
    # Covers the observer's last poll.
    time.sleep(6)

    result = cluster.run_confirmed(*FORCE_COMMAND, check=False)

    if result.returncode:
        assert "former voter" in result.stderr
    else:
        assert cluster.get_hourly_bytes() == expected_bytes
