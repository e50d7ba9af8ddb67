"""Piped text has no sequence numbers, so the end of its stream needs other evidence (K5, S16)."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from cluster_driver import Cluster, LiveTap
from flow_encoding import START, build_key, build_record, encode_csv
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact
from test_stopped_pipe import start_pipe_tap

RECORDS = [build_record(START + second, 1000, build_key(second)) for second in range(3600)]


def measure_logs(cluster: Cluster) -> dict[Path, int]:
    return {path: path.stat().st_size for path in cluster.data_directory.glob("node-*/storage/log/*.segment")}


def pipe_records(cluster: Cluster, tap: LiveTap, records: list[dict[str, object]]) -> None:
    assert tap.process.stdin
    tap.process.stdin.write(encode_csv(records))
    tap.process.stdin.flush()
    cluster.wait_until_saved(tap)


@pytest.mark.parametrize("successor", ["until", "new-spool", "own-spool"])
@pytest.mark.parametrize("is_truncated", [True, False], ids=["truncated", "intact"])
def test_end_of_text_is_proven_or_marked(cluster: Cluster, is_truncated: bool, successor: str) -> None:
    """All processes are killed. Tap b is silent, so no report has counted the batches."""
    cluster.start_nodes("a", "b")
    tap = start_pipe_tap(cluster)
    pipe_records(cluster, tap, RECORDS[:3500])
    lengths = measure_logs(cluster)
    pipe_records(cluster, tap, RECORDS[3500:])
    tap.stop_process(signal.SIGKILL)
    for index in (1, 2, 3):
        cluster.stop_node(index, signal.SIGKILL)
    for path in measure_logs(cluster) if is_truncated else ():
        os.truncate(path, lengths.get(path, 0))
    if successor != "own-spool":
        shutil.rmtree(cluster.directory / "spool-a")
    cluster.start_nodes()
    if successor != "until":
        # The repeated row is the last one that the surviving data has, so it leaves no listening gap.
        last_index = 3499 if is_truncated and successor == "new-spool" else 3599
        cluster.run_tap("--stdin", "--max-delay", "1d", stdin=encode_csv([RECORDS[last_index]]).decode())
    if successor == "own-spool":
        assert_exact_and_complete(cluster, 300_000)
    else:
        assert_measured_intervals_exact(cluster, 300_000)


def test_running_node_proves_end_of_text(cluster: Cluster) -> None:
    cluster.start_nodes()
    tap = start_pipe_tap(cluster)
    pipe_records(cluster, tap, RECORDS)
    tap.stop_process(signal.SIGKILL)
    shutil.rmtree(cluster.directory / "spool-a")
    cluster.stop_node(1, signal.SIGKILL)
    cluster.start_nodes()
    assert_exact_and_complete(cluster, 300_000)


def test_mark_before_watermark_is_saved_only_after_its_announcement(cluster: Cluster) -> None:
    """If the batch were confirmed without a leader, its loss would leave no trace of the interval."""
    cluster.start_nodes(node_count=5)
    tap = start_pipe_tap(cluster, "--home-node", "node-4", max_delay=600)
    pipe_records(cluster, tap, RECORDS)
    for index in (1, 2, 3):
        cluster.stop_node(index, signal.SIGKILL)
    lengths = measure_logs(cluster)
    cluster.wait_until(lambda: measure_logs(cluster) != lengths, "a save without a leader")
    assert tap.process.stdin
    tap.process.stdin.write(encode_csv([build_record(START + 600, "5.000.000")]))
    tap.process.stdin.flush()
    cluster.wait_until(lambda: "rejected.jsonl" in cluster.tap_log_path.read_text(), "the rejection")
    time.sleep(2)
    lengths = measure_logs(cluster)
    time.sleep(2.5)
    assert measure_logs(cluster) == lengths
    cluster.start_nodes()
    tap.process.stdin.close()
    assert tap.process.wait(60) == 0
    cluster.publish_hours()
    assert not cluster.is_complete(start=START + 600, end=START + 900)
    assert cluster.is_complete(start=START + 1200, end=START + 1500)
