"""A tap that was paused during a node's removal keeps saving on two of its nodes."""

import signal

import pytest

from cluster_driver import poll_until, send_datagrams
from flow_encoding import Exporter, build_records, encode_csv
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


@pytest.mark.slow
def test_tap_saves_after_file_command_that_cannot_seal(cluster):
    """Two of the tap's four nodes are stopped while it is paused, so no file command can find its stream's end."""
    cluster.start_nodes(node_count=5)
    tap = cluster.start_listener("--home-node", "node-1")
    send_datagrams(cluster.open_sender(), Exporter().encode_stream(120), tap)
    cluster.wait_until_saved(tap)
    holder_index = max(range(2, 6), key=lambda index: count_log_blocks(cluster, index))
    tap.process.send_signal(signal.SIGSTOP)
    cluster.stop_node(1)
    cluster.stop_node(holder_index)
    cluster.wait_until_down(1, holder_index)
    file_name = cluster.write_file("flows.csv", encode_csv(build_records(range(10), 1000)))
    command = cluster.start_process("tap", "--name", "a", file_name)
    poll_until(lambda: command.poll() is not None, SEAL_TIMEOUT)
    command.kill()

    tap.process.send_signal(signal.SIGCONT)

    cluster.wait_until_saved(tap)
