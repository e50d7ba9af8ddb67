"""Measures how fast nodes with different numbers of cores clear one backlog, and checks their reports.

The taps save the traffic behind the watermark of one further tap. For each core count, the nodes then restart from a copy
of that state, each on its own cores. The time runs from that watermark's advance to the last report. Options after `--`
select the traffic, as for `splitpath bench`. Each run prints one line of JSON.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

from measure_live import HOUR_MS, JOIN_WINDOW_MS, Json, read_cpu_seconds, run_command

LAST_TAP = "last"
POLL_INTERVAL_S = 0.02
SETTLING_TIME_S = 3
REPORT_TIMEOUT_S = 300


class Backlog:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.binary: str = arguments.binary
        self.node_count: int = arguments.nodes
        self.directory = directory
        self.cluster_directory = directory / "cluster"
        self.client = f"--cluster={self.cluster_directory}/client.toml"
        tap_list = run_command(self.binary, "bench", "prepare", f"--output-dir={directory}", *arguments.traffic)
        self.taps = tap_list.strip().split(",")
        trace = tomllib.loads((directory / "workload.toml").read_text())["trace"]
        self.last_hour_ms: int = (trace["start_ms"] + trace["duration_ms"] - 1) // HOUR_MS * HOUR_MS
        self.hour_count: int = self.last_hour_ms // HOUR_MS - trace["start_ms"] // HOUR_MS + 1

    def save_traffic(self) -> None:
        data_option = f"--data-dir={self.cluster_directory}"
        options = [f"--nodes={self.node_count}", f"--taps={','.join(self.taps)},{LAST_TAP}"]
        run_command(self.binary, "cluster", "up", data_option, f"--rules={self.directory}/rules.toml", *options)
        try:
            send = [self.binary, "bench", "tap", self.client, f"--workload={self.directory}/workload.toml"]
            senders = [
                subprocess.Popen([*send, f"--name={tap}", f"--result={self.directory / tap}.json"]) for tap in self.taps
            ]
            exit_codes = [sender.wait() for sender in senders]
            if any(exit_codes):
                sys.exit("a tap has failed")
        finally:
            run_command(self.binary, "cluster", "down", data_option)
        self.cluster_directory.rename(self.directory / "saved")

    def start_nodes(self, core_count: int, cleanup: ExitStack) -> list[int]:
        """Returns their process identifiers."""
        shutil.copytree(self.directory / "saved", self.cluster_directory)
        cleanup.callback(shutil.rmtree, self.cluster_directory)
        run_command("sync", "--file-system", self.cluster_directory)
        cores = sorted(os.sched_getaffinity(0))
        process_ids = []
        for index in range(self.node_count):
            core_list = ",".join(map(str, cores[index * len(cores) // self.node_count :][:core_count]))
            config = f"--config={self.cluster_directory}/node-{index + 1}.toml"
            node = cleanup.enter_context(subprocess.Popen(["taskset", "-c", core_list, self.binary, "node", config]))
            cleanup.callback(node.kill)
            process_ids.append(node.pid)
        time.sleep(SETTLING_TIME_S)
        run_command(self.binary, "status", self.client)
        return process_ids

    def measure_run(self, core_count: int) -> Json:
        with ExitStack() as cleanup:
            process_ids = self.start_nodes(core_count, cleanup)
            idle_cpu_seconds = sum(map(read_cpu_seconds, process_ids))
            watermark_ms = self.last_hour_ms + HOUR_MS + JOIN_WINDOW_MS
            started_at = time.monotonic()
            run_command(self.binary, "tap", self.client, f"--name={LAST_TAP}", f"--until={watermark_ms}")
            while len(json.loads(run_command(self.binary, "report", self.client, "--format=json"))) < self.hour_count:
                if time.monotonic() > started_at + REPORT_TIMEOUT_S:
                    sys.exit(f"no report within {REPORT_TIMEOUT_S} s")
                time.sleep(POLL_INTERVAL_S)
            seconds = time.monotonic() - started_at
            cpu_seconds = sum(map(read_cpu_seconds, process_ids)) - idle_cpu_seconds
            # This fails unless the reports equal the ground truth.
            run_command(self.binary, "bench", "summarize", self.client, *self.directory.glob("*.json"))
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
    with tempfile.TemporaryDirectory() as directory:
        backlog = Backlog(arguments, Path(directory))
        backlog.save_traffic()
        for core_count in core_counts * arguments.rounds:
            print(json.dumps(backlog.measure_run(core_count)), flush=True)


if __name__ == "__main__":
    main()
