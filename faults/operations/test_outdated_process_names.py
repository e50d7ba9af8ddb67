"""N694: `nodes finish-upgrade` names the processes that run the previous release, and no others."""

import os
import re

import pytest

from cluster_driver import is_port_bound

OLD_BINARY = os.environ.get("SPLITPATH_0_4_BINARY")
pytestmark = [pytest.mark.slow, pytest.mark.skipif(not OLD_BINARY, reason="SPLITPATH_0_4_BINARY is not set")]


@pytest.mark.parametrize("outdated_name", ["a", "node-3"], ids=["control", "old-node"])
def test_refusal_names_only_outdated_process(cluster, outdated_name):
    new_binary, cluster.binary = cluster.binary, OLD_BINARY
    cluster.start_nodes()
    cluster.binary = new_binary
    for index in (1, 2, 3):
        if f"node-{index}" != outdated_name:
            cluster.stop_node(index)
            cluster.start_node(index)
            cluster.wait_until(lambda index=index: is_port_bound(cluster.base_port + 4 * index - 3, "tcp"), "HTTP")
            cluster.wait_until(cluster.has_leader, "a leader")
    cluster.run_command("credential", "issue", "--role", "tap", "--name", "a", "--output", "cluster/tap-a.pem")
    configuration = (cluster.data_directory / "client.toml").read_text()
    configuration = re.sub(r"(?m)^credential = .*", 'credential = "tap-a.pem"', configuration)
    (cluster.data_directory / "tap-a.toml").write_text(configuration)
    cluster.binary = OLD_BINARY if outdated_name == "a" else new_binary
    tap = cluster.start_listener("--cluster", "cluster/tap-a.toml")
    cluster.binary = new_binary
    cluster.wait_until_saved(tap)
    result = cluster.run_command("nodes", "finish-upgrade", check=False)
    assert re.findall(r'"([^"]+)"', result.stderr) == [outdated_name], result.stderr
