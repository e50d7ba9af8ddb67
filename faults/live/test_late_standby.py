"""A standby that starts late repeats nothing that the failed tap has spooled."""

import signal
import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter
from test_takeover import SPOOL_SYNC_DELAY, TAKEOVER_TIMEOUT, start_active_tap, start_socket_activated_tap


@pytest.mark.parametrize(("saved_count", "first_buffered_index"), [(0, 0), (30, 10), (30, 30), (30, 60)])
def test_buffered_datagrams_count_once_when_failed_tap_returns(cluster, saved_count, first_buffered_index):
    """The first tap saves `saved_count` datagrams and spools 90. The standby's socket buffers the last ones of 120."""
    cluster.start_nodes()
    active, listener = start_active_tap(cluster), cluster.open_sender()
    datagrams, sender = Exporter().encode_stream(120), cluster.open_sender()
    send_datagrams(sender, datagrams[:saved_count], active)
    cluster.wait_until_saved(active)
    cluster.stop_nodes()
    send_datagrams(sender, datagrams[saved_count:90], active)
    for datagram in datagrams[first_buffered_index:]:
        sender.sendto(datagram, listener.getsockname())
    time.sleep(SPOOL_SYNC_DELAY)
    active.stop_process(signal.SIGKILL)
    cluster.start_nodes()
    standby = start_socket_activated_tap(cluster, listener)
    cluster.wait_until_saved(standby, TAKEOVER_TIMEOUT)
    standby.stop_process()
    start_active_tap(cluster, port=active.port).stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 120_000
