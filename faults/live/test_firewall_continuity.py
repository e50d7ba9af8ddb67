"""A firewall's teardown adds only what its updates lack, whichever run has counted those."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import REQUEST, START, Exporter, build_asa_event
from interval_checker import assert_measured_intervals_exact
from test_takeover_addresses import TAKEOVER_TIMEOUT

# This element exists only in NetFlow v9.
EXTENDED_EVENT = 33002


def encode_event(exporter, minute):
    """Returns an update of 1,000 bytes, or at minute 60 the teardown with the connection's total."""
    event, byte_count = (2, 60_000) if minute == 60 else (5, 1000)
    fields = build_asa_event(7, REQUEST, event, START + 60 * minute, (byte_count, 0))
    fields = [field for field in fields if field[0] != EXTENDED_EVENT]
    return exporter.encode_records(fields, export_time=START + 60 * minute)


@pytest.mark.parametrize("first_spool", ["spool-a", "spool-other", None], ids=["control", "new-standby", "after-file"])
def test_teardown_counts_once_in_later_run(cluster, first_spool):
    """The first 30 minutes reach the tap with `first_spool`, or come as a file."""
    cluster.start_nodes()
    exporter, sender = Exporter(), cluster.open_sender()
    messages = [encode_event(exporter, minute) for minute in range(1, 61)]
    for spool_directory, part in [(first_spool, messages[:30]), ("spool-a", messages[30:])]:
        if spool_directory is None:
            cluster.send_file("flows.ipfix", b"".join(part))
            continue
        tap = cluster.start_listener(*["--standby"] * bool(first_spool), spool_directory=spool_directory)
        send_datagrams(sender, part, tap)
        cluster.wait_until_saved(tap, TAKEOVER_TIMEOUT)
        tap.stop_process()
    assert_measured_intervals_exact(cluster, 5000)
