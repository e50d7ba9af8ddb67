"""A tap that was paused during a node's removal keeps saving on two of its nodes (FAULT-2, FAULT-4, FAULT-16)."""

import signal

import pytest

from cluster_driver import poll_until, send_datagrams
from flow_encoding import Exporter
from test_lost_publications import has_two_copies

# Covers the leader's period for sealing streams (3 s), and its wait for a writer (3 s).
SEAL_TIMEOUT = 12


def count_log_blocks(cluster, index):
    return sum(path.stat().st_blocks for path in cluster.data_directory.glob(f"node-{index}/storage/log/*.segment"))


@pytest.mark.slow
@pytest.mark.parametrize("is_paused", [False, True], ids=["control", "paused"])
def test_tap_saves_after_removal_beside_stopped_node(cluster, is_paused):
    """Node-1 is destroyed. The other holder stops after the repair, so every saved batch stays reachable."""
    cluster.start_nodes(node_count=5)
    tap = cluster.start_listener("--home-node", "node-1")
    send_datagrams(cluster.open_sender(), Exporter().encode_stream(120), tap)
    cluster.wait_until_saved(tap)
    holder_index = max(range(2, 6), key=lambda index: count_log_blocks(cluster, index))
    if is_paused:
        tap.process.send_signal(signal.SIGSTOP)
    cluster.destroy_nodes(1)
    cluster.wait_until_down(1)
    cluster.wait_until(lambda: has_two_copies(cluster), "two copies", timeout=150)
    cluster.stop_node(holder_index)
    cluster.wait_until_down(1, holder_index)
    cluster.run_command("nodes", "remove", "--force", "node-1")
    poll_until(lambda: has_two_copies(cluster), SEAL_TIMEOUT)

    tap.process.send_signal(signal.SIGCONT)

    cluster.wait_until_saved(tap)
