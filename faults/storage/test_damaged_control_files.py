"""Damage to one node's control files stops at most that node, and changes no result."""

import signal
import time

import pytest

from cluster_driver import poll_until
from disk_faults import NodeGroup
from flow_encoding import build_records, encode_csv

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("version", [2, 3], ids=["version-of-first-release", "control"])
def test_torn_raft_file_with_flipped_version_bit_changes_no_state(cluster, version):
    nodes = NodeGroup(cluster, "a")
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours()
    nodes.kill_nodes(3)
    (path,) = cluster.data_directory.glob("node-3/control/raft-*")
    content = bytearray(path.read_bytes())
    assert content[7] == 3
    content[7] = version
    path.write_bytes(content + bytes(20))
    nodes.start_nodes(3)
    time.sleep(6)
    print(f"exit code of node-3: {nodes.processes[3].poll()}")
    for _ in range(8):
        if nodes.processes[3].poll() is not None or not poll_until(cluster.has_leader, 20):
            break
        if (leader := nodes.get_leader()) == 3:
            break
        nodes.processes[leader].send_signal(signal.SIGSTOP)
        time.sleep(4)
        nodes.processes[leader].send_signal(signal.SIGCONT)
        time.sleep(3)
    print(cluster.run_command("status", check=False), [process.poll() for process in nodes.processes.values()])
    assert cluster.get_total_bytes() == 120_000
