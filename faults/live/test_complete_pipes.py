"""Piped runs that lack no row leave no mark."""

import json
import time

import pytest

from cluster_driver import MAX_DELAY, Cluster
from flow_encoding import INTERVAL, START, build_key, build_nfdump_row, build_record, encode_nfdump
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact
from test_stopped_pipe import start_pipe_tap


@pytest.mark.parametrize("close_delay", [0, 2], ids=["control", "slow-exit"])
def test_adjoining_runs_of_aggregates_are_complete(cluster: Cluster, close_delay: int) -> None:
    """Each run has the sums of 20 minutes, and its rows start where those of the previous run end."""
    cluster.start_nodes()
    for start in range(START, START + 12 * INTERVAL, 4 * INTERVAL):
        rows = [build_record(start, 4000, build_key(start - START + index), 4 * INTERVAL) for index in range(100)]
        tap = start_pipe_tap(cluster)
        tap.process.stdin.write("".join(json.dumps(row) + "\n" for row in rows).encode())
        tap.process.stdin.flush()
        if close_delay:
            cluster.wait_until_saved(tap)
            time.sleep(close_delay)
        tap.process.stdin.close()
        assert tap.process.wait(60) == 0
    assert_exact_and_complete(cluster, 100_000)


@pytest.mark.parametrize(
    "failed_output",
    [None, '[\n{\n\t"type" : "FL', "[\nNo matching flows\n\n]\n", "No matching flows\n"],
    ids=["control", "retry", "no-flows", "no-flows-bare"],
)
def test_complete_retry_of_failed_run_is_complete(cluster: Cluster, failed_output: str | None) -> None:
    cluster.start_nodes()
    for seconds in [range(1800), range(1800, 3600)]:
        rows = [build_nfdump_row(START + second, START + second, 2000, build_key(second)) for second in seconds]
        rows.append(build_nfdump_row(START + seconds[0], START + seconds[-1], 0, build_key(9000 + seconds[0])))
        if seconds[0] and failed_output:
            cluster.run_tap("--stdin", "--time-zone", "UTC", stdin=failed_output, check=False)
        cluster.run_tap("--stdin", "--time-zone", "UTC", stdin=encode_nfdump(rows).decode())
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize(
    ("first_index", "has_failed_run"),
    [(0, False), (1799, True), (1800, False), (1801, False), (1801, True)],
    ids=["whole-file", "last-row", "adjoining", "one-row-missing", "failed-run"],
)
def test_continuous_runs_must_repeat_last_row(cluster: Cluster, first_index: int, has_failed_run: bool) -> None:
    """N252, N353, N354: the first run ends with row 1799, and the second begins with row `first_index`."""
    cluster.start_nodes()
    cluster.declare_exporter(is_continuous=True)
    rows = [json.dumps(build_record(START + second, 2000, build_key(second))) + "\n" for second in range(3600)]
    for text in ["".join(rows[:1800]), *['{"start":'] * has_failed_run, "".join(rows[first_index:])]:
        cluster.run_tap("--stdin", "--max-delay", f"{MAX_DELAY}s", stdin=text)
    assert_measured_intervals_exact(cluster)
    assert cluster.is_complete() == (first_index < 1800)
