"""N741: `backup` works like other commands if the leader accepts no new connections."""

import time

import pytest

from cluster_driver import poll_until
from disk_faults import NodeGroup
from flow_encoding import build_records, encode_csv
from test_partial_partitions import drop_packets  # noqa: F401


@pytest.mark.slow
@pytest.mark.parametrize("role", ["voter", "leader"], ids=["control", "leader"])
def test_backup_succeeds(drop_packets, cluster, role):  # noqa: F811
    """A new firewall rule spares established connections, so the node stays up for the cluster."""
    nodes = NodeGroup(cluster)
    cluster.send_file("flows.csv", encode_csv(build_records(range(240), 1000)))
    cluster.publish_hours()
    # The leader's probes make each member open its connection for forwarding within 8 s.
    time.sleep(10)
    drop_packets(f"tcp dport {nodes.get_port(min(nodes.list_nodes(role)))} tcp flags == syn")
    assert poll_until(nodes.get_status, 60)

    results = []
    for _ in range(2):
        results.append(cluster.run_command("backup", "backup.tar.gz", check=False, timeout=90))
        if results[-1].returncode == 0:
            return
    pytest.fail(str([result.stderr for result in results]))
