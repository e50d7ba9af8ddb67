"""N20: a backup can be restored on hosts that have their former names and new addresses."""

import re

import pytest

from cluster_driver import poll_until
from flow_encoding import build_records, encode_csv


@pytest.mark.parametrize("port_offset", [pytest.param(0, id="control"), pytest.param(12, id="new-addresses")])
def test_restored_cluster_starts(cluster, port_offset):
    cluster.start_nodes()
    cluster.send_file("a.csv", encode_csv(build_records(range(100), 1000)))
    cluster.publish_hours()
    cluster.run_command("backup", "backup.tar.gz")
    cluster.destroy_nodes(1, 2, 3)
    for path in cluster.data_directory.glob("*.toml"):
        path.write_text(
            re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: str(int(port[0]) + port_offset), path.read_text())
        )

    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    processes = {}

    def supervise_nodes():
        """Restarts each node that has exited, like systemd. Returns whether all nodes are up at their addresses."""
        for index in (1, 2, 3):
            if index not in processes or processes[index].poll() is not None:
                processes[index] = cluster.start_process("node", "--config", f"cluster/node-{index}.toml")
        status = cluster.run_command("status", "--format", "json", check=False).stdout
        return all(f'"127.0.0.1:{cluster.base_port + port_offset + 4 * index}"' in status for index in range(3))

    assert poll_until(supervise_nodes, 45), re.findall("^error: .*", (cluster.directory / "node.log").read_text(), re.M)
    cluster.run_command("versions", "verify")
    assert cluster.get_total_bytes() == 100_000
