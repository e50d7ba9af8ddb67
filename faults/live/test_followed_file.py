"""A restart of `tail -F FILE | splitpath tap --stdin` loses no row without a mark."""

import json
import signal
import subprocess
import time

import pytest

from cluster_driver import MAX_DELAY, Cluster, LiveTap
from flow_encoding import START, build_key, build_record
from interval_checker import assert_measured_intervals_exact
from test_stopped_pipe import start_pipe_tap


def append_rows(cluster: Cluster, seconds: range) -> None:
    with (cluster.directory / "flows.jsonl").open("a") as file:
        file.writelines(json.dumps(build_record(START + second, 1000, build_key(second))) + "\n" for second in seconds)


def run_pipeline(cluster: Cluster, seconds: range, stops_tail_first: bool) -> None:
    """Follows the file while the rows of `seconds` are appended."""
    tail = subprocess.Popen(["tail", "-F", "flows.jsonl"], cwd=cluster.directory, stdout=subprocess.PIPE)
    tee = subprocess.Popen(["tee", "piped.jsonl"], cwd=cluster.directory, stdin=tail.stdout, stdout=subprocess.PIPE)
    command = [cluster.binary, "tap", "--name", "a", "--spool-dir", "spool-a", "--max-delay", f"{MAX_DELAY}s"]
    process = subprocess.Popen([*command, "--stdin"], cwd=cluster.directory, env=cluster.environment, stdin=tee.stdout)
    for child in (tail, tee, process):
        cluster.resources.enter_context(child)
        cluster.resources.callback(child.kill)
    tap, piped_path = LiveTap("a", process, MAX_DELAY), cluster.directory / "piped.jsonl"
    cluster.wait_until(lambda: piped_path.exists() and piped_path.read_text(), "the first output of tail")
    append_rows(cluster, seconds)
    cluster.wait_until(lambda: str(START + seconds[-1]) in piped_path.read_text(), "the last row")
    cluster.wait_until_saved(tap)
    if stops_tail_first:
        # A writer that exits within 1 s of its last row cannot be told from that of a finite text.
        time.sleep(2)
        tail.terminate()
        process.wait(60)
    tap.stop_process()
    tail.terminate()
    piped_path.unlink()


@pytest.mark.parametrize("case", ["control", "tail-exits-first"])
def test_rows_written_during_restart_are_saved_or_marked(cluster: Cluster, case: str) -> None:
    """Ctrl-C and `systemctl stop` signal both processes, and tail nearly always exits first."""
    cluster.start_nodes()
    append_rows(cluster, range(1))
    run_pipeline(cluster, range(1, 400), case == "tail-exits-first")
    append_rows(cluster, range(400, 500))
    run_pipeline(cluster, range(500, 3600), True)
    assert_measured_intervals_exact(cluster, 300_000)


def test_signal_to_busy_pipeline_is_no_regular_end(cluster: Cluster) -> None:
    """The pipe is closed directly after its last row, while the tap's signal is pending."""
    cluster.start_nodes()
    rows = [json.dumps(build_record(START + second, 1000, build_key(second))) + "\n" for second in range(3600)]
    tap = start_pipe_tap(cluster)
    tap.process.stdin.write("".join(rows[:699]).encode())
    tap.process.stdin.flush()
    cluster.wait_until_saved(tap)
    tap.process.send_signal(signal.SIGSTOP)
    tap.process.stdin.write(rows[699].encode())
    tap.process.stdin.close()
    tap.process.terminate()
    tap.stop_process(signal.SIGCONT)
    cluster.run_tap("--stdin", "--max-delay", f"{MAX_DELAY}s", stdin="".join(rows[701:]))
    assert_measured_intervals_exact(cluster, 300_000)
