"""Commands work if the leader keeps its connections, but accepts no new ones."""

import pytest

from cluster_driver import poll_until
from disk_faults import NodeGroup
from test_partial_partitions import drop_packets  # noqa: F401

SYN_MATCH = "tcp flags == syn"


@pytest.mark.slow
@pytest.mark.parametrize("match", [pytest.param("", id="control"), pytest.param(SYN_MATCH, id="new_connections")])
def test_commands_work_if_leader_accepts_no_connections(drop_packets, cluster, match):  # noqa: F811
    """A new firewall rule spares established connections. In the control case, it blocks those too."""
    nodes = NodeGroup(cluster, "a", "b", node_count=4)
    leader = nodes.get_leader()
    drop_packets(f"tcp dport {nodes.get_port(leader)} {match}")

    assert poll_until(nodes.get_status, 60), cluster.run_command("status", check=False).stderr
    cluster.run_command("taps", "retire", "b")
