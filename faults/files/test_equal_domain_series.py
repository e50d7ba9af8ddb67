"""The IPFIX files of two routers with one domain id are two series of sequence numbers."""

import pytest

from flow_encoding import Exporter
from interval_checker import (
    INTERVAL_BYTES,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    build_flows,
    get_export_time,
)


def write_interval_file(cluster, exporter, router_index, interval_index):
    """Router 0 exports 5 s after router 1. Returns the file name."""
    messages = [
        exporter.encode_records(
            *build_flows(index, first_key=router_index << 16),
            export_time=get_export_time(index) + 5 * (1 - router_index),
        )
        for index in range(30 * interval_index, 30 * (interval_index + 1))
    ]
    return cluster.write_file(f"{interval_index:02}-{router_index}.ipfix", b"".join(messages))


def send_series(cluster, second_exporter, second_file_count=12):
    cluster.start_nodes()
    exporters = [Exporter(sequence=1_000_000), second_exporter]
    for interval_index in range(12):
        for router_index, exporter in enumerate(exporters[: 1 + (interval_index < second_file_count)]):
            cluster.run_tap(write_interval_file(cluster, exporter, router_index, interval_index))


@pytest.mark.parametrize("second_domain", [2, 1], ids=["control", "equal-domain-ids"])
def test_complete_series_of_two_routers_have_no_gap(cluster, second_domain):
    send_series(cluster, Exporter(domain=second_domain, sequence=50_000_000))
    assert_exact_and_complete(cluster, 2 * INTERVAL_BYTES)


@pytest.mark.parametrize("second_domain", [2, 1], ids=["control", "equal-domain-ids"])
def test_end_of_one_series_is_marked(cluster, second_domain):
    send_series(cluster, Exporter(domain=second_domain, sequence=2_000_000_000), second_file_count=6)
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)


@pytest.mark.parametrize("remedy", ["late-files", "retirement"])
def test_mark_of_ended_series_is_lifted(cluster, remedy):
    exporter = Exporter(sequence=2_000_000_000)
    send_series(cluster, exporter, second_file_count=6)
    if remedy == "late-files":
        names = [write_interval_file(cluster, exporter, 1, index) for index in range(6, 12)]
        for name in reversed(names):
            cluster.run_tap(name)
    else:
        cluster.run_tap("--retired-exporter", "/1", "11-0.ipfix")
    cluster.publish_hours()
    assert cluster.is_complete()


@pytest.mark.parametrize("first_sequence", [1000, 2_000_000_000])
def test_renumbered_copy_is_no_second_router(cluster, first_sequence):
    """A second collector has numbered the records of the first half hour anew."""
    cluster.start_nodes()
    exporter, copy_exporter = Exporter(sequence=1_000_000), Exporter(sequence=first_sequence)
    for index in range(12):
        cluster.run_tap(write_interval_file(cluster, exporter, 0, index))
        if index < 6:
            cluster.run_tap(write_interval_file(cluster, copy_exporter, 0, index))
    assert_exact_and_complete(cluster)


def test_end_of_series_is_marked_after_repeated_files(cluster):
    cluster.start_nodes()
    exporters = [Exporter(sequence=1_000_000), Exporter(sequence=2_000_000_000)]
    for interval_index in range(12):
        for router_index, exporter in enumerate(exporters[: 1 + (interval_index < 6)]):
            name = write_interval_file(cluster, exporter, router_index, interval_index)
            cluster.run_tap(name)
            cluster.run_tap(name)
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)
