"""A file from before its exporter began to sample gets no later sampling rate."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter
from interval_checker import (
    INTERVAL_BYTES,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    encode_messages,
    list_samples,
)
from test_added_link_rates import EXPECTED_BYTES, FIELDS, MAPPINGS, encode_announcement, write_files
from test_sampled_file_order import withdraw_intervals


def assert_all_intervals_exact(cluster: Cluster, link: str = "a") -> None:
    """Only the exporter's restart at minute 20 may leave a mark."""
    cluster.publish_hours()
    samples = list_samples(cluster, link)
    assert {minute: byte_count for minute, _, byte_count in samples} == EXPECTED_BYTES
    assert {minute for minute, coverage, _ in samples if coverage != "measured"} <= {15, 20}


def write_short_files(cluster: Cluster, has_restart: bool) -> list[str]:
    """Writes six files of 10 minutes. File 2 begins with the first announcement of a rate."""
    exporter = Exporter(sequence=50_000)
    messages = encode_messages(exporter, range(120), fields=FIELDS)
    exporter = Exporter() if has_restart else exporter
    announcement = encode_announcement(exporter, START + 1200)
    messages += encode_messages(exporter, range(120, 360), fields=FIELDS)
    messages[120] = announcement + messages[120]
    return [cluster.write_file(f"{index}.ipfix", b"".join(messages[60 * index :][:60])) for index in range(6)]


@pytest.mark.parametrize("is_one_command", [False, True], ids=["two-commands", "one-command"])
def test_backfill_before_sampled_restart_needs_sampling_interval(cluster: Cluster, is_one_command: bool) -> None:
    cluster.start_nodes()
    names = write_files(cluster)
    if not is_one_command:
        cluster.run_tap(*names[1:])
    result = cluster.run_tap(*names[1:] * is_one_command, names[0], check=False)
    if result.returncode:
        assert "--sampling-interval" in result.stderr
        cluster.run_tap("--sampling-interval=1", names[0])
    assert_all_intervals_exact(cluster)


def test_backfill_of_same_sequence_is_scaled(cluster: Cluster) -> None:
    cluster.start_nodes()
    names = write_short_files(cluster, has_restart=False)
    cluster.run_tap(*names[2:])
    cluster.run_tap(*names[:2])
    assert_exact_and_complete(cluster, 10 * INTERVAL_BYTES)


@pytest.mark.parametrize("index", [0, 1])
def test_withdrawn_unsampled_file_stays_unscaled(cluster: Cluster, index: int) -> None:
    cluster.start_nodes()
    names = write_short_files(cluster, has_restart=True)
    cluster.run_tap(*names)
    withdraw_intervals(cluster, range(2 * index, 2 * index + 2))
    cluster.run_tap(names[index])
    assert_all_intervals_exact(cluster)


def test_unsampled_file_is_accepted_again_with_added_link(cluster: Cluster) -> None:
    cluster.start_nodes("a", "b")
    names = write_files(cluster)
    cluster.run_tap(MAPPINGS[0], *names)
    cluster.run_tap(*MAPPINGS, *names)
    for link in "ab":
        assert_all_intervals_exact(cluster, link)


def test_records_before_late_announcement_are_scaled_after_withdrawal(cluster: Cluster) -> None:
    cluster.start_nodes()
    names = write_short_files(cluster, has_restart=False)
    cluster.run_tap(*names)
    withdraw_intervals(cluster, range(4))
    cluster.run_tap(*names[:2])
    assert_exact_and_complete(cluster, 10 * INTERVAL_BYTES)


def test_added_link_marks_records_before_late_announcement(cluster: Cluster) -> None:
    cluster.start_nodes("a", "b")
    names = write_short_files(cluster, has_restart=False)
    cluster.run_tap(MAPPINGS[0], *names)
    cluster.run_tap(*MAPPINGS, *names[:2], check=False)
    assert_measured_intervals_exact(cluster, 10 * INTERVAL_BYTES, "b")
