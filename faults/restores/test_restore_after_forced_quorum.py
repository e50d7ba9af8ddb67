"""VC4 (PO8): the manual's `restore` command works for a cluster that has never had a rehearsal or a restore."""

import time

import pytest

from flow_encoding import format_time
from store_driver import wait_for_backup
from test_rehearsal_beside_original import start_original

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_forced", [False, True], ids=["control", "forced-quorum"])
def test_restore_does_not_take_forced_quorum_for_rehearsal(cluster, is_forced):
    start_original(cluster, "a")
    if is_forced:
        cluster.destroy_nodes(2, 3)
        cluster.force_quorum()
        for index in (2, 3):
            cluster.start_node(index)
    wait_for_backup(cluster)
    cluster.destroy_nodes(1, 2, 3)
    cluster.run_command("restore", "--config", "cluster/node-1.toml", "--current-time", format_time(time.time()))
