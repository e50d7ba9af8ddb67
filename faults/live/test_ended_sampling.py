"""A sampling rate that the exporter no longer announces is not applied without a mark."""

import struct
from collections import Counter

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter, FlowSet
from interval_checker import (
    INTERVAL_BYTES,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    encode_messages,
    get_export_time,
)


def export_minutes(cluster: Cluster, announced_minutes: range, withdrawal_minute: int | None) -> None:
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for minute in range(60):
        record, export_time = [(149, 4, 1), (34, 4, 100)], get_export_time(6 * minute)
        if minute in announced_minutes:
            messages.append(exporter.encode_records(record, template_id=300, scope_count=1, export_time=export_time))
        if minute == withdrawal_minute:
            messages.append(exporter.encode_sets(FlowSet(3, struct.pack(">HH", 300, 0), 1), export_time=export_time))
        messages += encode_messages(exporter, range(6 * minute, 6 * minute + 6))
    cluster.export_datagrams(messages)


@pytest.mark.parametrize(
    ("announced_minutes", "withdrawal_minute"), [(range(1), 15), (range(15), None)], ids=["withdrawn", "not-repeated"]
)
def test_records_after_end_of_sampling_are_marked(
    cluster: Cluster, announced_minutes: range, withdrawal_minute: int | None
) -> None:
    """The router stops sampling at minute 15."""
    export_minutes(cluster, announced_minutes, withdrawal_minute)
    expected_bytes = Counter({minute: INTERVAL_BYTES * (100 if minute < 15 else 1) for minute in range(0, 60, 5)})
    assert_measured_intervals_exact(cluster, expected_bytes)


@pytest.mark.parametrize(
    ("announced_minutes", "withdrawal_minute"),
    [(range(1), None), (range(1), 0), (range(0, 60, 30), None)],
    ids=["announced-once", "id-freed-at-once", "long-period"],
)
def test_rarely_announced_rate_causes_no_mark(
    cluster: Cluster, announced_minutes: range, withdrawal_minute: int | None
) -> None:
    export_minutes(cluster, announced_minutes, withdrawal_minute)
    assert_exact_and_complete(cluster, 100 * INTERVAL_BYTES)
