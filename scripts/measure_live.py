"""Measures the CPU time of collectors on one real-time export, in alternating runs, and checks their results.

A collector is `nfcapd`, or the path of a splitpath binary of any release that has live taps. Options after `--` select
the traffic, as for `splitpath bench`. Each run prints one line of JSON.
"""

import argparse
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

START_DELAY_MS = 2000
TRANSMISSION_MARGIN_MS = 5000
HOUR_MS = 3_600_000
JOIN_WINDOW_MS = 30_000

Json = dict[str, Any]


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


def find_free_port() -> int:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@dataclass
class Export:
    """One run of the workload in `directory`, which `binary` sends."""

    binary: str
    directory: Path
    taps: list[str]

    def feed_collectors(self, commands: dict[int, list[object]], start_ms: int) -> tuple[list[Json], float]:
        """Runs the collector of each port. Returns each tap's ground truth, and the collectors' CPU seconds."""
        with ExitStack() as processes:

            def start_process(command: list[object]) -> subprocess.Popen[bytes]:
                process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE)
                processes.callback(process.kill)
                return process

            collectors = [start_process(command) for command in commands.values()]
            export = [self.binary, "bench", "export", f"--workload={self.directory}/workload.toml"]
            senders = [
                start_process([*export, f"--name={tap}", f"--to=127.0.0.1:{port}", f"--real-time-from={start_ms}"])
                for tap, port in zip(self.taps, commands, strict=True)
            ]
            truths = [json.loads(sender.communicate()[0]) for sender in senders]
            time.sleep(0.5)
            for collector in collectors:
                collector.send_signal(signal.SIGTERM)
            usages = [os.wait4(collector.pid, 0)[2] for collector in collectors]
        return truths, sum(usage.ru_utime + usage.ru_stime for usage in usages)


def measure_nfcapd(export: Export) -> tuple[list[Json], float, float]:
    commands: dict[int, list[object]] = {}
    for tap in export.taps:
        port, output_directory = find_free_port(), export.directory / "flows" / tap
        output_directory.mkdir(parents=True)
        commands[port] = ["nfcapd", "-b", "127.0.0.1", "-p", port, "-B", 16 << 20, "-w", output_directory]
    truths, cpu_seconds = export.feed_collectors(commands, int(time.time() * 1000) + START_DELAY_MS)
    statistics = run_command("nfdump", "-I", "-R", export.directory / "flows")
    expected_count = sum(truth["record_count"] for truth in truths)
    if not re.search(rf"^Flows: {expected_count}$", statistics, re.MULTILINE):
        sys.exit(f"nfcapd did not store all {expected_count} records:\n{statistics}")
    return truths, cpu_seconds, 0.0


def check_reports(truths: list[Json], reports: list[Json]) -> None:
    differences: Counter[tuple[int, str, str]] = Counter()
    for field in ("bytes", "packets", "flows"):
        for hour_ms, hour in (item for truth in truths for item in truth["hours"].items()):
            differences.update({(int(hour_ms), label, field): row[field] for label, row in hour["rows"].items()})
        for report in reports:
            hour_ms = int(datetime.fromisoformat(report["hour"]).timestamp() * 1000)
            differences.subtract({(hour_ms, row["label"], field): row[field] for row in report["rows"]})
    if any(differences.values()):
        sys.exit(f"the reports differ from the ground truth: {differences}")


def measure_splitpath(export: Export, binary: str, node_count: int) -> tuple[list[Json], float, float]:
    workload = tomllib.loads((export.directory / "workload.toml").read_text())
    trace, cluster = workload["trace"], export.directory / "cluster"
    client = f"--cluster={cluster}/client.toml"
    options = [f"--nodes={node_count}", f"--taps={','.join(export.taps)}", f"--rules={export.directory}/rules.toml"]
    run_command(binary, "cluster", "up", f"--data-dir={cluster}", *options)
    try:
        start_ms = int(time.time() * 1000) + START_DELAY_MS
        max_delay_ms = start_ms - trace["start_ms"] + trace["export_timeout_ms"] + TRANSMISSION_MARGIN_MS
        protocol = "tcp" if workload["input"] == "ipfix-tcp" else "udp"
        commands: dict[int, list[object]] = {}
        for index, tap in enumerate(export.taps):
            port = find_free_port()
            options = [f"--listen-{protocol}=127.0.0.1:{port}", f"--max-delay={max_delay_ms}ms"]
            options += [f"--home-node=node-{index % node_count + 1}", f"--spool-dir={export.directory}/{tap}"]
            commands[port] = [binary, "tap", client, f"--name={tap}", "--field=inspected=30000", *options]
        truths, tap_seconds = export.feed_collectors(commands, start_ms)
        hours = {int(hour_ms) for truth in truths for hour_ms in truth["hours"]}
        for tap in export.taps:
            run_command(binary, "tap", client, f"--name={tap}", f"--until={max(hours) + HOUR_MS + JOIN_WINDOW_MS}")
        while len(reports := json.loads(run_command(binary, "report", client, "--format=json"))) < len(hours):
            time.sleep(0.2)
        node_seconds = sum(read_cpu_seconds(int(path.read_text())) for path in cluster.glob("node-*.pid"))
    finally:
        run_command(binary, "cluster", "down", f"--data-dir={cluster}")
    check_reports(truths, reports)
    return truths, tap_seconds, node_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="splitpath", help="the build that sends")
    parser.add_argument("--collector", action="append", required=True)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("traffic", nargs="+", metavar="BENCH_OPTION")
    arguments = parser.parse_args()
    os.environ.setdefault("SPLITPATH_LOG", "error")
    for collector in arguments.collector * arguments.rounds:
        with tempfile.TemporaryDirectory() as directory:
            taps = run_command(arguments.binary, "bench", "prepare", f"--output-dir={directory}", *arguments.traffic)
            export = Export(arguments.binary, Path(directory), taps.strip().split(","))
            truths, tap_seconds, node_seconds = (
                measure_nfcapd(export)
                if collector == "nfcapd"
                else measure_splitpath(export, collector, arguments.nodes)
            )
        rows = [row for truth in truths for hour in truth["hours"].values() for row in hour["rows"].values()]
        result = {
            "collector": collector,
            "tap_seconds": round(tap_seconds, 2),
            "node_seconds": round(node_seconds, 2),
            "records_per_tap_second": round(sum(truth["record_count"] for truth in truths) / tap_seconds),
            "flows_per_cpu_second": round(sum(row["flows"] for row in rows) / (tap_seconds + node_seconds)),
        }
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
