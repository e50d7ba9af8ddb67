"""An exporter that reaches only the standby makes its intervals partial."""

import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, encode_messages
from test_takeover_addresses import start_taps

# Twice the time for which a standby keeps input before it judges that.
DISCARD_DELAY = 40


@pytest.mark.slow
@pytest.mark.parametrize(
    ("copy_address", "other_address"),
    [("127.0.0.2", "127.0.0.3"), ("127.0.1.2", "127.0.1.3"), ("127.0.0.2", "127.0.0.2")],
    ids=["control", "two-source-addresses", "second-process"],
)
def test_exporter_with_equal_domain_is_marked(cluster, copy_address, other_address):
    """One exporter reaches the active tap from 127.0.0.2, and the standby from `copy_address`. Another one, with the
    same domain id and other sequence numbers, reaches only the standby, from `other_address`."""
    cluster.start_nodes()
    active, standby = start_taps(cluster)
    sender, copy_sender, other_sender = map(cluster.open_sender, ["127.0.0.2", copy_address, other_address])
    other_datagrams = encode_messages(Exporter(sequence=900_000), first_key=100_000)
    for datagram, other_datagram in zip(encode_messages(Exporter()), other_datagrams, strict=True):
        send_datagrams(sender, [datagram], active)
        send_datagrams(copy_sender, [datagram], standby)
        send_datagrams(other_sender, [other_datagram], standby)
    time.sleep(DISCARD_DELAY)
    standby.stop_process()
    active.stop_process()
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)
