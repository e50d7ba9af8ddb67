"""An operator's commands succeed, with an audit entry, while the client reaches every node but the leader."""

import pytest

from flow_encoding import START, build_records, encode_csv
from test_unreachable_leader import disconnect_node, enter_network_namespace, use_tap_group  # noqa: F401
from test_upgraded_ledger import CURRENT_RELEASE, start_release

# The arguments of each command, by a part of its audit entry.
COMMANDS = {
    "DiscardDryRun": ["rules", "reclassify", "--dry-run", "new.toml"],
    "ChangeTap": ["taps", "add", "b", "--from", START],
    "ChangeLinks": ["links", "set-capacity", "1G", "a"],
    "AddToken": ["credential", "token", "--role", "admin", "--name", "script"],
}


@pytest.mark.slow
@pytest.mark.parametrize("action", COMMANDS)
def test_command_is_forwarded_and_audited(cluster, action):
    cluster.start_nodes()
    cluster.write_file("new.toml", b'[[rule]]\nlabel = "new"\n')
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours()
    disconnect_node(cluster, is_leader=True)
    with use_tap_group():
        cluster.run_command(*COMMANDS[action], timeout=150)
    assert any(action in path.read_text() for path in cluster.data_directory.glob("node-*/audit.jsonl"))


@pytest.mark.slow
@pytest.mark.parametrize("is_leader", [False, True], ids=["control", "leader"])
def test_command_is_forwarded_before_upgrade_is_finished(cluster, is_leader):
    start_release(cluster, "SPLITPATH_0_3_BINARY")
    start_release(cluster, CURRENT_RELEASE)
    disconnect_node(cluster, is_leader)
    with use_tap_group():
        cluster.run_command(*COMMANDS["ChangeLinks"], timeout=150)
