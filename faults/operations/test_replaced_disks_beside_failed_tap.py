"""Disks that are replaced in turn, each after `status` shows two copies, cause no note of a loss."""

import signal

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter
from known_support import assert_exact_and_unmarked
from test_lost_publications import has_two_copies


@pytest.mark.slow
@pytest.mark.parametrize("indexes", [(1,), (1, 2)], ids=["control", "two-disks"])
def test_crashed_tap_reports_no_loss(cluster, indexes):
    """The tap is down during the replacements, and keeps its spool."""
    cluster.start_nodes()
    tap, sender, datagrams = cluster.start_listener(), cluster.open_sender(), Exporter().encode_stream(120)
    send_datagrams(sender, datagrams[:60], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process(signal.SIGKILL)
    for index in indexes:
        cluster.wait_until(lambda: has_two_copies(cluster), "two copies")
        cluster.destroy_nodes(index)
        cluster.start_nodes()
    tap = cluster.start_listener(port=tap.port)
    send_datagrams(sender, datagrams[60:], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert_exact_and_unmarked(cluster, 120_000)
