"""The bytes of lost firewall updates do not appear in a later, measured interval."""

import pytest

from cluster_driver import Cluster
from flow_encoding import REQUEST, START, Exporter, build_asa_event
from interval_checker import assert_measured_intervals_exact

DELETED, UPDATED = 2, 5


@pytest.mark.parametrize("case", ["control", "lost-updates"])
def test_teardown_after_lost_updates_is_exact_or_marked(cluster: Cluster, case: str) -> None:
    cluster.start_nodes()
    exporter, messages = Exporter(9), []
    for minute in range(1, 61):
        event, byte_count = (DELETED, 60_000) if minute == 60 else (UPDATED, 1000)
        record = build_asa_event(1, REQUEST, event, START + 60 * minute, (byte_count, 0))
        messages.append(exporter.encode_records(record, export_time=START + 60 * minute))
    cluster.export_datagrams(messages if case == "control" else messages[:10] + messages[20:])
    assert_measured_intervals_exact(cluster, 5000)
