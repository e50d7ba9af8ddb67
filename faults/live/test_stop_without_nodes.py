"""A UDP tap that is stopped while it reaches no node receives until it exits (docs/operating/taps.md)."""

import time

from cluster_driver import send_datagrams
from flow_encoding import Exporter


def test_stopping_tap_receives_while_it_waits_for_nodes(cluster):
    cluster.start_nodes()
    tap, sender, messages = cluster.start_listener(), cluster.open_sender(), iter(Exporter().encode_stream(3600))
    cluster.wait_until_saved(tap)
    cluster.stop_nodes()
    # The tap takes the cluster to be unavailable after 1.5 s without a save.
    time.sleep(2)
    tap.process.terminate()
    send_times = []
    while tap.is_running():
        send_datagrams(sender, [next(messages)], tap, rate=50)
        send_times.append(time.monotonic())
    cluster.start_nodes()
    tap = cluster.start_listener(port=tap.port)
    send_datagrams(sender, [next(messages)], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    # The tap exits within 3 s of its last datagram. The other 3 s allow for a loaded host.
    required_count = sum(send_time < send_times[-1] - 6 for send_time in send_times)
    received_count = cluster.get_total_bytes() // 1000 - 1
    assert required_count <= received_count <= len(send_times)
