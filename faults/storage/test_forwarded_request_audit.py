"""The audit log has an administrator's commands, whichever route they take to the leader
(docs/operating/security.md)."""

import pytest

from flow_encoding import build_records, encode_csv
from test_unreachable_leader import disconnect_node, enter_network_namespace, use_tap_group  # noqa: F401


@pytest.mark.slow
@pytest.mark.parametrize("is_leader", [False, True], ids=["control", "leader"])
def test_file_sent_by_administrator_is_audited(cluster, is_leader):
    """A command with the administrator's credential cannot reach one node. It may also fail without an effect."""
    cluster.start_nodes()
    disconnect_node(cluster, is_leader)
    with use_tap_group():
        result = cluster.send_file("a.csv", encode_csv(build_records(range(120), 1000)), check=False, timeout=90)
    entries = "".join(path.read_text() for path in cluster.data_directory.glob("node-*/audit.jsonl"))
    assert result.returncode or "Streams(Open" in entries, entries
