"""Input that is saved in time is only in the spool's staging file, which must survive a crash
(docs/operating/taps.md)."""

import signal

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import Exporter
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact, encode_messages, list_samples

# Gives deferred segments of 4 KiB.
SMALL_SPOOL = ("--spool-limit-mib", 1)


@pytest.mark.parametrize("loses_staging_file", [False, True], ids=["crash", "power-loss"])
def test_tap_continues_without_written_segments(cluster: Cluster, loses_staging_file: bool) -> None:
    cluster.start_nodes()
    messages, sender = encode_messages(Exporter(), template_indexes=[0]), cluster.open_sender()
    tap = cluster.start_listener(*SMALL_SPOOL)
    spool = cluster.directory / "spool-a"
    for first in range(0, 300, 100):
        send_datagrams(sender, messages[first : first + 100], tap)
        cluster.wait_until_saved(tap)
    tap.stop_process(signal.SIGKILL)
    if loses_staging_file:
        (spool / "staging").unlink()
    tap = cluster.start_listener(*SMALL_SPOOL, port=tap.port)
    send_datagrams(sender, messages[300 + 10 * loses_staging_file :], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    if loses_staging_file:
        assert_measured_intervals_exact(cluster)
        assert list_samples(cluster)[-1][1] == "measured"
    else:
        assert_exact_and_complete(cluster)
