"""Measures how fast nodes with different numbers of cores clear one backlog, and checks their reports.

Each node has its own cores. The taps first save the traffic behind the watermark of one further tap, and the time runs
from that watermark's advance to the report. Options after `--` select the traffic, as for `splitpath bench`. Each run
prints one line of JSON.
"""

import argparse
import json
import math
import os
import subprocess
import tempfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

from measure_live import HOUR_MS, JOIN_WINDOW_MS, Json, read_cpu_seconds, run_command

LAST_TAP = "last"
IDLE_TIME_S = 2
MAX_IDLE_LOAD = 0.1
TIMEOUT_S = 300


def sum_cpu_seconds(processes: list[subprocess.Popen[bytes]]) -> float:
    return sum(read_cpu_seconds(process.pid) for process in processes)


def wait_until_idle(processes: list[subprocess.Popen[bytes]]) -> None:
    while True:
        cpu_seconds = sum_cpu_seconds(processes)
        time.sleep(IDLE_TIME_S)
        if sum_cpu_seconds(processes) - cpu_seconds < MAX_IDLE_LOAD * IDLE_TIME_S:
            return


def measure_run(arguments: argparse.Namespace, core_count: int, cleanup: ExitStack) -> Json:
    def start_process(*command: object) -> subprocess.Popen[bytes]:
        process = cleanup.enter_context(subprocess.Popen(list(map(str, command))))
        cleanup.callback(process.kill)
        return process

    binary = arguments.binary
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    tap_list = run_command(binary, "bench", "prepare", f"--output-dir={directory}", *arguments.traffic).strip()
    trace = tomllib.loads((directory / "workload.toml").read_text())["trace"]
    watermark_ms = math.ceil((trace["start_ms"] + trace["duration_ms"]) / HOUR_MS) * HOUR_MS + JOIN_WINDOW_MS
    options = [f"--nodes={arguments.nodes}", f"--taps={tap_list},{LAST_TAP}", f"--rules={directory}/rules.toml"]
    run_command(binary, "cluster", "up", f"--data-dir={directory}/cluster", *options)
    run_command(binary, "cluster", "down", f"--data-dir={directory}/cluster")
    cores = sorted(os.sched_getaffinity(0))
    nodes = []
    for index in range(arguments.nodes):
        core_list = ",".join(map(str, cores[index * core_count :][:core_count]))
        config = f"--config={directory}/cluster/node-{index + 1}.toml"
        nodes.append(start_process("taskset", "--cpu-list", core_list, binary, "node", config))

    client = f"--cluster={directory}/cluster/client.toml"
    send = [binary, "bench", "tap", client, f"--workload={directory}/workload.toml"]
    senders = [start_process(*send, f"--name={tap}", f"--result={directory / tap}.json") for tap in tap_list.split(",")]
    # The first tap exits only once it has seen the report.
    for sender in senders[1:]:
        sender.wait(TIMEOUT_S)
    wait_until_idle([*nodes, senders[0]])

    earlier_cpu_seconds = sum_cpu_seconds(nodes)
    started_at = time.monotonic()
    run_command(binary, "tap", client, f"--name={LAST_TAP}", f"--until={watermark_ms}")
    senders[0].wait(TIMEOUT_S)
    seconds = time.monotonic() - started_at
    cpu_seconds = sum_cpu_seconds(nodes) - earlier_cpu_seconds
    # This fails unless the reports equal the ground truth.
    run_command(binary, "bench", "summarize", client, *directory.glob("*.json"))
    return {"cores_per_node": core_count, "seconds": round(seconds, 2), "node_seconds": round(cpu_seconds, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="splitpath")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--cores", default="2,8", help="the numbers of cores per node")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("traffic", nargs="+", metavar="BENCH_OPTION")
    arguments = parser.parse_args()
    core_counts = [int(count) for count in arguments.cores.split(",")]
    if max(core_counts) * arguments.nodes > len(os.sched_getaffinity(0)):
        parser.error(f"--nodes times --cores exceeds the {len(os.sched_getaffinity(0))} available cores")
    os.environ.setdefault("SPLITPATH_LOG", "error")
    for core_count in core_counts * arguments.rounds:
        with ExitStack() as cleanup:
            print(json.dumps(measure_run(arguments, core_count, cleanup)), flush=True)


if __name__ == "__main__":
    main()
