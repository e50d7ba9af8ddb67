"""A late IPFIX file's sampling rate scales or marks the later files, also across a missing one."""

from collections import Counter

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter
from interval_checker import INTERVAL_BYTES, assert_exact_and_complete, assert_measured_intervals_exact, encode_messages
from test_added_link_rates import encode_announcement
from test_sampled_file_order import withdraw_intervals


@pytest.mark.parametrize("order", [(0, 2, 3), (2, 0, 3)], ids=["control", "late-announcement"])
def test_files_after_gap_are_scaled_or_marked(cluster: Cluster, order: tuple[int, ...]) -> None:
    """Only file 0 announces the rate, and file 1 is missing."""
    cluster.start_nodes()
    exporter = Exporter(sequence=50_000)
    announcement = encode_announcement(exporter, START)
    messages = encode_messages(exporter)
    messages[0] = announcement + messages[0]
    for index in order:
        cluster.send_file(f"{index}.ipfix", b"".join(messages[90 * index :][:90]))
    assert_measured_intervals_exact(cluster, 10 * INTERVAL_BYTES)


def write_series(cluster: Cluster) -> list[str]:
    """Writes six files of 10 minutes, of which the first announces the rate."""
    exporter = Exporter(sequence=50_000)
    announcement = encode_announcement(exporter, START)
    messages = encode_messages(exporter)
    messages[0] = announcement + messages[0]
    return [cluster.write_file(f"{index}.ipfix", b"".join(messages[60 * index :][:60])) for index in range(6)]


@pytest.mark.parametrize("order", [(2, 3, 5, 0), (5, 2, 0, 3), (4, 0, 5, 2)], ids=str)
def test_files_after_several_gaps_are_scaled_or_marked(cluster: Cluster, order: tuple[int, ...]) -> None:
    cluster.start_nodes()
    names = write_series(cluster)
    for index in order:
        cluster.run_tap(names[index])
    assert_measured_intervals_exact(cluster, 10 * INTERVAL_BYTES)


@pytest.mark.parametrize("resent_indexes", [range(6), (0, 2, 3, 4, 5)], ids=["all-files", "missing-file"])
def test_withdrawn_files_are_scaled_when_sent_again(cluster: Cluster, resent_indexes: tuple[int, ...]) -> None:
    cluster.start_nodes()
    names = write_series(cluster)
    for index in (2, 0, 3, 4, 5):
        cluster.run_tap(names[index])
    withdraw_intervals(cluster, range(-1, 13))
    cluster.run_tap(*(names[index] for index in resent_indexes))
    assert_measured_intervals_exact(cluster, 10 * INTERVAL_BYTES)
    if 1 in resent_indexes:
        assert_exact_and_complete(cluster, 10 * INTERVAL_BYTES)


def test_concurrent_unsampled_router_has_no_mark(cluster: Cluster) -> None:
    """It has the domain id of the sampled router, and higher numbers."""
    cluster.start_nodes()
    cluster.send_file("other.ipfix", b"".join(encode_messages(Exporter(sequence=900_000), first_key=1 << 16)))
    cluster.run_tap(*write_series(cluster))
    cluster.publish_hours()
    assert cluster.is_complete()


@pytest.mark.parametrize("order", [(0, 1, 3), (0, 3, 1)], ids=["control", "late-change"])
def test_files_at_earlier_rate_after_gap_are_scaled_or_marked(cluster: Cluster, order: tuple[int, ...]) -> None:
    """N614: file 0 announces a sampling interval of 10, and file 1 one of 100. File 2 is missing."""
    cluster.start_nodes()
    exporter, files = Exporter(sequence=50_000), []
    for index in range(4):
        messages = []
        if index < 2:
            record = [(149, 4, exporter.domain), (34, 4, 100 if index else 10)]
            export_time = START + 900 * index
            messages.append(exporter.encode_records(record, template_id=300, scope_count=1, export_time=export_time))
        files.append(b"".join(messages + encode_messages(exporter, range(90 * index, 90 * (index + 1)))))
    for index in order:
        cluster.send_file(f"{index}.ipfix", files[index])
    expected_bytes = Counter({minute: (10 if minute < 15 else 100) * INTERVAL_BYTES for minute in range(0, 60, 5)})
    assert_measured_intervals_exact(cluster, expected_bytes)
