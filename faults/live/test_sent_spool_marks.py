"""The mark for a spool's unsaved input is lifted once that input is saved."""

import signal
import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import HOUR, START, Exporter, build_records, encode_csv
from interval_checker import INTERVAL_BYTES, encode_messages, list_samples


@pytest.mark.parametrize("sends_file", [False, True], ids=["control", "file-before-restart"])
def test_intervals_are_measured_once_spool_is_sent(cluster, sends_file):
    """The tap is killed during an outage of the cluster. A file of another hour is sent before its restart."""
    cluster.start_nodes()
    tap, sender, messages = cluster.start_listener(), cluster.open_sender(), encode_messages(Exporter())
    send_datagrams(sender, messages[:180], tap)
    cluster.wait_until_saved(tap)
    cluster.stop_nodes()
    send_datagrams(sender, messages[180:], tap)
    time.sleep(2)
    tap.stop_process(signal.SIGKILL)
    cluster.start_nodes()
    if sends_file:
        cluster.send_file("history.csv", encode_csv(build_records(range(3), 1000, START - 2 * HOUR)), check=False)
    tap = cluster.start_listener(port=tap.port)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    # The last interval has the mark of the tap's downtime.
    assert [sample[1:] for sample in list_samples(cluster)[:11]] == [("measured", INTERVAL_BYTES)] * 11
