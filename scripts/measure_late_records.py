#!/usr/bin/env python3
"""Plays a trace faster than real time on local nodes, and prints what it cost as one line of JSON.

The CPU time by node is that of the last --window-s of event time before the trace's last minute.
The nodes' timers are shortened by the same factor. Options after `--` go to `splitpath bench prepare`. The exit status
is that of the comparison with the ground truth.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

ENGINE_INTERVALS_MS = {"commit_interval_ms": 60_000, "checkpoint_interval_ms": 600_000}
SUMMARY_KEYS = ["flows", "node_cpu_seconds", "report_delay_ms", "max_version", "differences"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="splitpath", help="runs the taps")
    parser.add_argument("--node-binary", help="runs the nodes (default: --binary)")
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the cluster")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--speed", type=int, default=1)
    parser.add_argument("--compute-threads", type=int, default=2, help="of each node")
    parser.add_argument("--duration-s", type=int, default=6420, help="of the trace, in event time")
    parser.add_argument("--window-s", type=int, default=3600)
    parser.add_argument("--engine", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--tap-option", action="append", default=[])
    parser.add_argument("workload_options", nargs="*")
    return parser.parse_args()


def run_command(*command: object) -> str:
    return subprocess.run([str(part) for part in command], check=True, stdout=subprocess.PIPE, text=True).stdout


def read_cpu_seconds(pid_path: Path) -> float:
    fields = Path(f"/proc/{int(pid_path.read_text())}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_peak_memory_mib(pid_path: Path) -> int:
    status = Path(f"/proc/{int(pid_path.read_text())}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def write_engine_settings(arguments: argparse.Namespace) -> None:
    settings = {key: interval_ms // arguments.speed for key, interval_ms in ENGINE_INTERVALS_MS.items()}
    settings.update(setting.split("=") for setting in arguments.engine)
    table = "[engine]\n" + "".join(f"{key} = {value}\n" for key, value in settings.items())
    for path in arguments.directory.glob("node-*.toml"):
        text = re.sub(r"(?ms)^\[engine\]\n.*?(?=^\[|\Z)", "", path.read_text())
        text = re.sub(r"(?m)^compute_threads = .*$", "", text)
        path.write_text(f"compute_threads = {arguments.compute_threads}\n{text}\n{table}")


def send_trace(arguments: argparse.Namespace, taps: list[str]) -> int:
    directory = arguments.directory
    start_s = int(time.time() + 2)
    cluster_options = ["--cluster", directory / "client.toml"]
    command = [arguments.binary, "bench", "tap", *cluster_options, "--log=error", *arguments.tap_option]
    command += ["--workload", directory / "load/workload.toml", f"--real-time-from={start_s * 1000}"]
    result_paths = [directory / f"{tap}.json" for tap in taps]
    senders = [
        subprocess.Popen(
            [*command, "--name", path.stem, "--result", path, f"--home-node=node-{index % arguments.nodes + 1}"],
            stdout=subprocess.DEVNULL,
        )
        for index, path in enumerate(result_paths)
    ]
    pid_paths = sorted(directory.glob("node-*.pid"))
    samples = []
    for offset_s in (arguments.duration_s - 60 - arguments.window_s, arguments.duration_s - 60):
        time.sleep(max(0, start_s + offset_s / arguments.speed - time.time()))
        samples.append([read_cpu_seconds(path) for path in pid_paths])
    peak_memory_mib = [read_peak_memory_mib(path) for path in pid_paths]
    for sender in senders:
        sender.wait()
    command = [arguments.binary, "bench", "summarize", *cluster_options, "--format=json", *result_paths]
    comparison = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    summary = json.loads(comparison.stdout)
    output = {key: value for key, value in summary.items() if key in SUMMARY_KEYS or key.startswith("save")}
    output["cpu_seconds_by_node"] = [round(end - start, 2) for start, end in zip(*samples, strict=True)]
    output["memory_mib_by_node"] = peak_memory_mib
    print(json.dumps(output))
    return comparison.returncode


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.directory
    directory.mkdir(parents=True)
    options = [f"--speed={arguments.speed}", f"--duration={arguments.duration_s}s", *arguments.workload_options]
    taps = run_command(arguments.binary, "bench", "prepare", "--output-dir", directory / "load", *options).strip()
    node_binary = arguments.node_binary or arguments.binary
    start_command = [node_binary, "cluster", "up", "--taps", taps, "--data-dir", directory]
    start_command += ["--rules", directory / "load/rules.toml", "--nodes", arguments.nodes]
    stop_command = [node_binary, "cluster", "down", "--data-dir", directory]
    try:
        run_command(*start_command)
        run_command(*stop_command)
        write_engine_settings(arguments)
        run_command(*start_command)
        return send_trace(arguments, taps.split(","))
    finally:
        run_command(*stop_command)


if __name__ == "__main__":
    sys.exit(main())
