"""The previous run's IPFIX counts once if it is piped in again."""

import subprocess

import pytest

from cluster_driver import MAX_DELAY
from flow_encoding import REQUEST, START, Exporter, build_flow, build_nfdump_row, encode_nfdump
from interval_checker import assert_measured_intervals_exact


def pipe_minutes(cluster, runs):
    """One flow has 1,000 bytes per minute, in deltas that repeat its start. `runs` has slices of its messages."""
    cluster.start_nodes()
    exporter = Exporter()
    messages = [
        exporter.encode_records(build_flow(1000, REQUEST, START, 60 * minute), export_time=START + 60 * minute + 1)
        for minute in range(1, 61)
    ]
    command = [cluster.binary, "tap", "--name=a", "--spool-dir=spool-a", f"--max-delay={MAX_DELAY}s", "--stdin"]
    for run in runs:
        content = b"".join(messages[run])
        subprocess.run(command, cwd=cluster.directory, env=cluster.environment, input=content, timeout=60, check=True)


def test_overlapping_ipfix_run_counts_once_or_is_marked(cluster):
    pipe_minutes(cluster, [slice(30), slice(25, 60)])
    assert_measured_intervals_exact(cluster, 5000)


@pytest.mark.parametrize(
    "runs", [[0, 1, 2], [0, 1, 1, 2], [0, 0, 1, 2]], ids=["control", "second-again", "first-again"]
)
def test_previous_ipfix_run_counts_once_when_piped_again(cluster, runs):
    pipe_minutes(cluster, [slice(20 * run, 20 * run + 20) for run in runs])
    assert_measured_intervals_exact(cluster, 5000)
    assert (cluster.get_total_bytes(), cluster.is_complete()) == (60_000, True)


def test_overlapping_nfdump_runs_with_repeated_starts_count_once(cluster):
    cluster.start_nodes()
    for minutes in (range(1, 31), range(29, 61)):
        rows = [build_nfdump_row(START, START + 60 * minute, 1000) for minute in minutes]
        cluster.run_tap("--stdin", "--time-zone", "UTC", stdin=encode_nfdump(rows).decode())
    assert_measured_intervals_exact(cluster, 5000)
    assert (cluster.get_total_bytes(), cluster.is_complete()) == (60_000, True)


def test_overlapping_ipfix_run_counts_once(cluster):
    pipe_minutes(cluster, [slice(30), slice(25, 60)])
    cluster.publish_hours()
    assert (cluster.get_total_bytes(), cluster.is_complete()) == (60_000, True)


def test_long_overlap_of_ipfix_run_counts_once(cluster):
    pipe_minutes(cluster, [slice(30), slice(15, 60)])
    assert_measured_intervals_exact(cluster, 5000)
    assert cluster.get_total_bytes() == 60_000
