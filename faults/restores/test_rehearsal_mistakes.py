"""RC1, RC3 (PO10): a rehearsal stays apart from its original, also when it is stopped or has the wrong seeds."""

import re
import time

import pytest

from flow_encoding import format_time
from rehearsal_support import create_rehearsal, list_members, restore_cluster
from store_driver import find_backup
from test_rehearsal_beside_original import start_original

pytestmark = pytest.mark.slow


def copy_seeds(cluster, rehearsal, index):
    seeds = re.search(r"seeds = \[[^\]]*\]", (cluster.data_directory / "node-1.toml").read_text())[0]
    path = rehearsal.data_directory / f"node-{index}.toml"
    path.write_text(re.sub(r"seeds = \[[^\]]*\]", seeds, path.read_text()))


@pytest.mark.parametrize("has_run", [False, True], ids=["restored-node", "joined-node"])
def test_node_of_rehearsal_refuses_seeds_of_original(cluster, has_run):
    start_original(cluster, "a")
    rehearsal = create_rehearsal(cluster, shares_authority=True)
    if has_run:
        restore_cluster(rehearsal)
        rehearsal.stop_nodes()
    else:
        rehearsal.run_confirmed("restore", "--config", "cluster/node-1.toml")
    index = 2 if has_run else 1
    copy_seeds(cluster, rehearsal, index)
    result = rehearsal.run_command("node", "--config", f"cluster/node-{index}.toml", check=False, timeout=90)
    assert "error: the cluster refuses this node" in result.stderr
    assert list_members(cluster) == list_members(cluster, "up") == {"node-1", "node-2", "node-3"}


def test_rehearsal_knows_no_address_of_original(cluster):
    """A client tries the members' addresses once its own nodes fail."""
    start_original(cluster, "a")
    rehearsal = create_rehearsal(cluster, shares_authority=True)
    rehearsal.run_confirmed("restore", "--config", "cluster/node-1.toml")
    rehearsal.start_node(1)
    rehearsal.wait_until(rehearsal.has_leader, "a leader")
    addresses = [{node["address"] for node in each.query_json("status")["nodes"]} for each in (cluster, rehearsal)]
    assert addresses[0].isdisjoint(addresses[1])


def test_restore_asks_after_rehearsal_beside_stopped_original(cluster):
    start_original(cluster, "a")
    original_prefix, _ = find_backup(cluster)
    rehearsal = create_rehearsal(cluster, shares_authority=True)
    cluster.destroy_nodes(1, 2, 3)
    restore_cluster(rehearsal)
    rehearsal.wait_until(lambda: find_backup(cluster)[0] != original_prefix, "the rehearsal's backup")
    options = ["--config", "cluster/node-1.toml", "--current-time", format_time(time.time())]
    result = cluster.run_command("restore", *options, check=False)
    assert result.returncode
    assert f"--backup NAME:\n  {original_prefix}/" in result.stderr
