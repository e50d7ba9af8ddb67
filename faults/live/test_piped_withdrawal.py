"""Piping withdrawn nfdump rows in again restores their bytes, or the tap refuses them."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from flow_encoding import INTERVAL, START, build_key, build_nfdump_row, encode_nfdump


def encode_rows(indexes):
    """Returns one flow of 1,000 bytes for each interval of `indexes`."""
    starts = {index: START + index * INTERVAL + 10 for index in indexes}
    rows = [build_nfdump_row(start, start + 30, 1000, build_key(index)) for index, start in starts.items()]
    return encode_nfdump(rows)


def pipe_rows(cluster, indexes, **run_options):
    options = ["--stdin", "--time-zone", "UTC", "--running-totals"]
    return cluster.run_tap(*options, stdin=encode_rows(indexes).decode(), **run_options)


@pytest.mark.parametrize("indexes", [range(12), range(2, 4)], ids=["control", "only-withdrawn-rows"])
def test_withdrawn_totals_are_restored_from_pipe(cluster, indexes):
    cluster.start_nodes()
    pipe_rows(cluster, range(12))
    time_range = ["--from", START + 2 * INTERVAL, "--to", START + 4 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    result = pipe_rows(cluster, indexes, check=False)
    cluster.publish_hours()
    assert result.returncode or cluster.get_total_bytes() == 12_000, result.stderr


@pytest.mark.parametrize("is_reachable", [True, False], ids=["nodes-running", "nodes-stopped"])
@pytest.mark.parametrize("first_index", [10, 11])
def test_withdrawn_totals_of_last_minutes_are_restored_once(cluster, first_index, is_reachable):
    cluster.start_nodes()
    pipe_rows(cluster, range(12))
    time_range = ["--from", START + 11 * INTERVAL, "--to", START + 12 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    if not is_reachable:
        cluster.stop_nodes()
    state_path = cluster.directory / "spool-a" / "text-state-1"
    previous_state = state_path.read_bytes()
    with ThreadPoolExecutor() as executor:
        run = executor.submit(pipe_rows, cluster, range(first_index, 12))
        if not is_reachable:
            cluster.wait_until(lambda: state_path.read_bytes() != previous_state, "the end of the input", timeout=90)
            cluster.start_nodes()
        run.result()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 12_000
    assert cluster.is_complete()
