"""A standby that has missed an announcement continues with the saved, newer one."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, MESSAGE_COUNT, encode_messages, get_export_time, list_samples

# The sampling rate by the index of the message that its announcement precedes. It is repeated after 30 minutes.
RATES = {0: 100, 30: 1000, 210: 1000}
TAKEOVER_INDEX = 75


def encode_export(exporter, indexes, lost_index=None):
    """Omits the announcement before the message `lost_index`."""
    for index in indexes:
        if index in RATES:
            fields = [(149 if exporter.version == 10 else 1, 4, exporter.domain), (34, 4, RATES[index])]
            options = exporter.encode_records(
                fields, template_id=300, scope_count=1, export_time=get_export_time(index)
            )
            if index != lost_index:
                yield options
        yield from encode_messages(exporter, [index])


@pytest.mark.parametrize(
    ("version", "standby_sequence", "lost_index"),
    [(9, 200_000, None), (9, 100_000, 30), (9, 200_000, 30), (10, 200_000, 30)],
    ids=["control", "common-numbering", "netflow-9", "ipfix"],
)
def test_takeover_keeps_newer_saved_rate(cluster, version, standby_sequence, lost_index):
    """The router numbers each destination's messages separately. One datagram to the standby is lost."""
    cluster.start_nodes()
    active = cluster.start_listener("--standby", spool_directory="spool-0")
    cluster.wait_until_saved(active)
    standby = cluster.start_listener("--standby", spool_directory="spool-1")
    cluster.wait_until(lambda: cluster.get_tap_status()["standby_count"] == 1, "a standby")
    sender, exporter = cluster.open_sender(), Exporter(version, sequence=standby_sequence)
    send_datagrams(sender, encode_export(exporter, range(TAKEOVER_INDEX), lost_index), standby)
    datagrams = encode_export(Exporter(version, sequence=100_000), range(TAKEOVER_INDEX))
    send_datagrams(cluster.open_sender(), datagrams, active)
    cluster.wait_until_saved(active)
    active.stop_process()
    send_datagrams(sender, encode_export(exporter, range(TAKEOVER_INDEX, MESSAGE_COUNT)), standby)
    cluster.wait_until_saved(standby)
    standby.stop_process()
    cluster.publish_hours()
    samples = list_samples(cluster)[3:]
    errors = [sample for sample in samples if sample[2] != 1000 * INTERVAL_BYTES]
    assert not errors, f"expected {1000 * INTERVAL_BYTES} bytes in each interval, got {samples}"
