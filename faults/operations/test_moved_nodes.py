"""A cluster keeps or regains its leader when nodes are moved by the procedure of docs/operating/membership.md."""

import re
import time

import pytest

from cluster_driver import poll_until
from test_lost_publications import wait_for_success

pytestmark = pytest.mark.slow
NEW_HOST = "127.0.0.2"
# No command shows when the Raft membership has a voter's new address.
RAFT_ADDRESS_DELAY = 2


def move_nodes(cluster, *indexes):
    for index in indexes:
        cluster.stop_node(index)
        path = cluster.data_directory / f"node-{index}.toml"
        path.write_text(re.sub(r'(?m)^address = "127\.0\.0\.1', f'address = "{NEW_HOST}', path.read_text()))
    for index in indexes:
        cluster.start_node(index)


def update_address_lists(cluster, has_new_seeds):
    for file_name in ["client.toml", "node-3.toml"] if has_new_seeds else ["client.toml"]:
        path = cluster.data_directory / file_name
        path.write_text(re.sub(r'(?<!address = )"127\.0\.0\.1', f'"{NEW_HOST}', path.read_text()))


def assert_moved_count(cluster, expected_count):
    def has_expected_count():
        return cluster.run_command("status", check=False).stdout.count(NEW_HOST) >= expected_count

    assert poll_until(has_expected_count, 30, interval=0.02), cluster.run_command("status", check=False).stderr


@pytest.mark.parametrize(
    ("stopped_indexes", "moved_indexes"),
    [((), (1,)), ((), (1, 2)), ((2,), (1,))],
    ids=["control", "two-nodes", "beside-stopped-node"],
)
def test_moved_nodes_form_quorum(cluster, stopped_indexes, moved_indexes):
    """node-3 keeps its address, and is a seed of every node."""
    cluster.start_nodes()
    for index in stopped_indexes:
        cluster.stop_node(index)
    move_nodes(cluster, *moved_indexes)
    assert_moved_count(cluster, len(moved_indexes))


@pytest.mark.parametrize("has_new_seeds", [True, False], ids=["control", "unchanged-seeds"])
def test_last_moved_node_rejoins(cluster, has_new_seeds):
    """The nodes move one at a time. The data directory of node-3 has the new addresses of the others."""
    cluster.start_nodes()
    for index in (1, 2):
        move_nodes(cluster, index)
        assert_moved_count(cluster, index)
        time.sleep(RAFT_ADDRESS_DELAY)
    update_address_lists(cluster, has_new_seeds)
    move_nodes(cluster, 3)
    assert_moved_count(cluster, 3)


@pytest.mark.parametrize("has_new_seeds", [True, False], ids=["control", "unchanged-seeds"])
def test_override_on_moved_node_restores_service(cluster, has_new_seeds):
    """The only remaining disk is put into a host with another address."""
    cluster.start_nodes()
    cluster.destroy_nodes(1, 2)
    update_address_lists(cluster, has_new_seeds)
    move_nodes(cluster, 3)
    wait_for_success(cluster, "nodes", "force-quorum", "--accept-data-loss")
    assert_moved_count(cluster, 1)
