"""A run with another kind of input sends the unsaved input of its spool, or marks its time."""

import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter
from interval_checker import assert_measured_intervals_exact


@pytest.mark.parametrize("next_input", ["control", "watch", "file"])
def test_unsaved_spool_is_sent_or_marked(cluster, next_input):
    """A UDP tap spools minutes 12 to 32 while the nodes are down, and is stopped. The next run has the same
    --spool-dir, and gets the rest of the hour. In the control, it listens on UDP again."""
    cluster.start_nodes()
    tap, sender = cluster.start_listener(), cluster.open_sender()
    datagrams = Exporter().encode_stream(120)
    send_datagrams(sender, datagrams[:25], tap)
    cluster.wait_until_saved(tap)
    cluster.stop_nodes()
    send_datagrams(sender, datagrams[25:65], tap)
    time.sleep(1)
    tap.stop_process()
    cluster.start_nodes()

    if next_input == "control":
        tap = cluster.start_listener(port=tap.port)
        send_datagrams(sender, datagrams[65:], tap)
        cluster.wait_until_saved(tap)
        tap.stop_process()
    elif next_input == "watch":
        cluster.watch_files({"rest.ipfix": b"".join(datagrams[65:])}, timeout=5)
    elif cluster.send_file("rest.ipfix", b"".join(datagrams[65:]), check=False).returncode:
        assert cluster.has_diagnostic("unsaved"), "expected a refusal that names the spool's unsaved input"
        return
    assert_measured_intervals_exact(cluster, 10_000)
