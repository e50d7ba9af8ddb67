"""Interim deltas with repeated starts keep their intervals on a standby that has missed messages."""

import time

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import INTERVAL, START
from interval_checker import list_samples
from test_interim_record_after_gap import RECORD_BYTES, encode_messages

TAKEOVER_TIME = START + 6 * INTERVAL + 10


@pytest.mark.parametrize("downtime", [20, 0], ids=["restarted-standby", "control"])
def test_takeover_keeps_times_of_interim_deltas(cluster: Cluster, downtime: int) -> None:
    """The standby is down for `downtime` seconds of export time, until 20 s before the active tap is stopped."""
    messages = encode_messages(repeats_starts=True)
    sender = cluster.open_sender()

    def send_range(start: int, end: int, *taps) -> None:
        send_datagrams(sender, (message for time, message in messages.items() if start <= time < end), *taps, rate=2000)

    cluster.start_nodes()
    active = cluster.start_listener("--standby")
    cluster.wait_until_saved(active)
    standby = cluster.start_listener("--standby", spool_directory="spool-standby")
    return_time = TAKEOVER_TIME - 20
    send_range(0, return_time - downtime, active, standby)
    cluster.wait_until_saved(active)
    standby.stop_process()
    send_range(return_time - downtime, return_time, active)
    standby = cluster.start_listener("--standby", spool_directory="spool-standby", port=standby.port)
    send_range(return_time, TAKEOVER_TIME, active, standby)
    time.sleep(15)
    active.stop_process()
    send_range(TAKEOVER_TIME, 2**32, standby)
    cluster.wait_until_saved(standby)
    standby.stop_process()
    cluster.publish_hours()
    errors = [
        (minute, byte_count)
        for minute, coverage, byte_count in list_samples(cluster)
        if coverage == "measured" and byte_count != INTERVAL * RECORD_BYTES
    ]
    assert not errors, f"got {errors}; is_estimate: {cluster.has_estimate()}"
