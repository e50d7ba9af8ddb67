"""One lost datagram does not mark the teardowns of connections that have all of their updates."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter, build_asa_event, build_key
from interval_checker import list_samples

DELETED, UPDATED = 2, 5


@pytest.mark.parametrize("refresh_minutes", [1, 5], ids=["control", "5-minutes"])
def test_teardowns_with_all_updates_cause_no_mark(cluster: Cluster, refresh_minutes: int) -> None:
    """One connection ends every 5 minutes. The lost datagram is the first one's teardown."""
    cluster.start_nodes()
    exporter, messages = Exporter(9), []
    for minute in range(refresh_minutes, 61, refresh_minutes):
        for end_minute in range(60, minute - 1, -5):
            event, byte_count = (DELETED, 1000 * minute) if minute == end_minute else (UPDATED, 1000 * refresh_minutes)
            record = build_asa_event(end_minute, build_key(end_minute), event, START + 60 * minute, (byte_count, 0))
            message = exporter.encode_records(record, export_time=START + 60 * minute)
            if (minute, event) != (5, DELETED):
                messages.append(message)
    cluster.export_datagrams(messages)
    cluster.publish_hours()
    assert [minute for minute, coverage, _ in list_samples(cluster) if minute >= 15 and coverage != "measured"] == []
