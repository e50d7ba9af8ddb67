"""VC3 (PO10): `nodes force-quorum` in a rehearsal whose node started late acts only on the rehearsal."""

import signal

import pytest

from cluster_driver import FORCE_COMMAND, poll_until
from known_support import build_clock_environment
from rehearsal_support import create_rehearsal
from test_rehearsal_beside_original import start_original

pytestmark = [
    pytest.mark.slow,
    pytest.mark.parametrize("shares_authority", [False, True], ids=["control", "same-authority"]),
]


def start_late_rehearsal(cluster, shares_authority):
    """The clock offset stands for 10 minutes between `restore` and the start of the nodes."""
    start_original(cluster, "a")
    rehearsal = create_rehearsal(cluster, shares_authority)
    environment = rehearsal.environment
    offset_path = rehearsal.directory / rehearsal.write_file("offset", b"-10m")
    rehearsal.environment = environment | build_clock_environment(offset_path)
    rehearsal.run_confirmed("restore", "--config", "cluster/node-1.toml")
    rehearsal.environment = environment
    for index in (1, 2, 3):
        rehearsal.start_node(index)
    rehearsal.wait_until(
        lambda: "cannot date the loss" in (rehearsal.directory / "node.log").read_text(), "the refusal"
    )
    return rehearsal


def test_late_rehearsal_gets_its_own_quorum(cluster, shares_authority):
    rehearsal = start_late_rehearsal(cluster, shares_authority)
    result = rehearsal.run_confirmed(*FORCE_COMMAND, check=False)
    assert poll_until(rehearsal.has_leader, 15), result.stderr


def test_forced_quorum_of_rehearsal_changes_no_voter_of_original(cluster, shares_authority):
    """The original has a change after the backup. Its node-1 and node-2 are then stopped, and keep their disks."""
    rehearsal = start_late_rehearsal(cluster, shares_authority)
    cluster.run_command("links", "set-capacity", "777G", "a")
    for index in (1, 2):
        cluster.stop_node(index, signal.SIGKILL)
    cluster.wait_until(lambda: not cluster.has_leader(), "the loss of the quorum")
    result = rehearsal.run_confirmed(*FORCE_COMMAND, check=False)
    assert not poll_until(cluster.has_leader, 10), f"node-3 of the original leads alone: {result.stderr}"
