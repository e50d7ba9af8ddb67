"""A file that has all messages of a live tap's downtime lifts the mark of that gap."""

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import Exporter
from interval_checker import assert_exact_and_complete, encode_messages


@pytest.mark.parametrize("restarts", [True, False], ids=["tap-downtime", "control"])
def test_file_lifts_mark_of_gap(cluster: Cluster, restarts: bool) -> None:
    """The tap misses messages 100 to 149. In the control, it keeps running meanwhile."""
    messages, sender = encode_messages(Exporter(sequence=1000)), cluster.open_sender()
    cluster.start_nodes()
    tap = cluster.start_listener()
    send_datagrams(sender, messages[:100], tap)
    cluster.wait_until_saved(tap)
    if restarts:
        tap.stop_process()
        tap = cluster.start_listener(port=tap.port)
    send_datagrams(sender, messages[150:], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.send_file("backfill.ipfix", b"".join(messages[90:180]))
    assert_exact_and_complete(cluster)
