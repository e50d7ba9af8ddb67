"""Measures the CPU time of collectors that all receive one real-time export at once, and checks their results.

A collector is `nfcapd`, or the path of a splitpath binary of any release that has live taps. Options after `--` select
the traffic, as for `splitpath bench`. Each round prints one line of JSON for each collector.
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
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from datetime import datetime
from itertools import islice
from pathlib import Path
from typing import Any

START_DELAY_MS = 3000
START_DELAY_PER_TAP_MS = 30
TRANSMISSION_MARGIN_MS = 5000
HOUR_MS = 3_600_000
JOIN_WINDOW_MS = 30_000
REPORT_TIMEOUT_S = 60
CLIENT_PREFIXES = ["100.64.0.0/10", "3fff::/20", "192.0.2.0/24"]

Json = dict[str, Any]
Command = list[object]


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


def find_free_ports(count: int) -> list[int]:
    """The ports are below the ephemeral range, from which the exporters' sockets take theirs."""

    def is_free(port: int) -> bool:
        with socket.socket(type=socket.SOCK_DGRAM) as probe, suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return True
        return False

    return list(islice(filter(is_free, range(12_000, 20_000)), count))


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@dataclass
class Export:
    """One run of a workload."""

    directory: Path
    workload: Json
    taps: list[str]
    # The ground truth of each tap, once it is sent.
    truths: list[Json] = field(default_factory=list)

    def sum_counters(self) -> Counter[tuple[int, str, str]]:
        """Returns the expected value of each hour, label and counter name."""
        counters: Counter[tuple[int, str, str]] = Counter()
        for hour_ms, hour in (item for truth in self.truths for item in truth["hours"].items()):
            for label, row in hour["rows"].items():
                counters.update({(int(hour_ms), label, name): value for name, value in row.items()})
        return counters

    def compute_total(self, counter_name: str) -> int:
        return sum(value for (_, _, name), value in self.sum_counters().items() if name == counter_name)


@dataclass
class Nfcapd:
    export: Export
    directory: Path

    def build_command(self, tap: str, port: int, _start_ms: int) -> Command:
        (self.directory / tap).mkdir(parents=True)
        return ["nfcapd", "-b", "127.0.0.1", "-p", port, "-B", 16 << 20, "-w", self.directory / tap]

    def finish_run(self) -> tuple[bool, float]:
        """Returns whether the result is exact, and the CPU seconds of the nodes."""
        statistics = run_command("nfdump", "-I", "-R", self.directory)
        return bool(re.search(rf"^Packets: {self.export.compute_total('packets')}$", statistics, re.MULTILINE)), 0.0


class Splitpath:
    def __init__(self, export: Export, directory: Path, binary: str, node_count: int, cleanup: ExitStack) -> None:
        self.export = export
        self.directory = directory
        self.binary = binary
        self.node_count = node_count
        self.client = f"--cluster={directory}/client.toml"
        self.tap_help = run_command(binary, "tap", "--help")
        options = [f"--nodes={node_count}", f"--taps={','.join(export.taps)}", f"--rules={export.directory}/rules.toml"]
        run_command(binary, "cluster", "up", f"--data-dir={directory}", *options)
        cleanup.callback(run_command, binary, "cluster", "down", f"--data-dir={directory}")
        if (table := export.directory / "networks.csv").exists():
            run_command(binary, "networks", "import", self.client, table)
        self.setup_seconds = self.read_node_seconds()

    def read_node_seconds(self) -> float:
        return sum(read_cpu_seconds(int(path.read_text())) for path in self.directory.glob("node-*.pid"))

    def are_networks_exact(self) -> bool:
        """A network that some hour does not list has only a lower bound."""
        expected = sum((Counter(truth["network_bytes"]) for truth in self.export.truths), Counter[str]())
        if not expected:
            return True
        options = ["--group-by=remote-as", "--top=1000", "--format=json"]
        return all(
            row["bytes"] == expected[name] if row["is_exact"] else row["bytes"] <= expected[name]
            for row in json.loads(run_command(self.binary, "traffic", self.client, *options))["rows"]
            if (name := str(row["remote_as"])) != "other"
        )

    def build_command(self, tap: str, port: int, start_ms: int) -> Command:
        trace = self.export.workload["trace"]
        protocol = "tcp" if self.export.workload["input"] == "ipfix-tcp" else "udp"
        options = [
            f"--listen-{protocol}=127.0.0.1:{port}",
            f"--max-delay={start_ms - trace['start_ms'] + trace['export_timeout_ms'] + TRANSMISSION_MARGIN_MS}ms",
            f"--home-node=node-{self.export.taps.index(tap) % self.node_count + 1}",
            f"--spool-dir={self.directory / tap}",
        ]
        if trace.get("exporter_style", "").endswith("router"):
            options += ["--interface=11"]
        else:
            options += ["--field=inspected=30000", *(f"--subscriber-prefix={prefix}" for prefix in CLIENT_PREFIXES)]
        # Release 0.1.0 has no options for directions.
        options = [option for option in options if option.partition("=")[0] in self.tap_help]
        return [self.binary, "tap", self.client, f"--name={tap}", *options]

    def is_report_exact(self) -> bool:
        counters: Counter[tuple[int, str, str]] = Counter()
        for report in json.loads(run_command(self.binary, "report", self.client, "--format=json")):
            hour_ms = int(datetime.fromisoformat(report["hour"]).timestamp() * 1000)
            for row in report["rows"]:
                counters.update({(hour_ms, row["label"], name): row[name] for name in ("bytes", "packets", "flows")})
        return counters == self.export.sum_counters()

    def finish_run(self, timeout_s: float = REPORT_TIMEOUT_S) -> tuple[bool, float]:
        """Returns whether the result is exact, and the CPU seconds of the nodes."""
        watermark_ms = max(self.export.sum_counters())[0] + HOUR_MS + JOIN_WINDOW_MS
        command = [self.binary, "tap", self.client, f"--until={watermark_ms}", "--allow-future"]
        with ThreadPoolExecutor(len(self.export.taps)) as pool:
            list(pool.map(lambda tap: run_command(*command, f"--name={tap}"), self.export.taps))
        deadline = time.monotonic() + timeout_s
        while not (is_exact := self.is_report_exact()) and time.monotonic() < deadline:
            time.sleep(0.5)
        node_seconds = self.read_node_seconds() - self.setup_seconds
        if not is_exact:
            print(run_command(self.binary, "status", self.client), file=sys.stderr)
        return is_exact and self.are_networks_exact(), node_seconds


def measure_round(arguments: argparse.Namespace, cleanup: ExitStack) -> list[Json]:
    def start_process(command: Command) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE)
        cleanup.callback(process.kill)
        return process

    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    tap_list = run_command(arguments.binary, "bench", "prepare", f"--output-dir={directory}", *arguments.traffic)
    export = Export(directory, tomllib.loads((directory / "workload.toml").read_text()), tap_list.strip().split(","))
    collectors: list[Nfcapd | Splitpath] = [
        Nfcapd(export, directory / str(index))
        if name == "nfcapd"
        else Splitpath(export, directory / str(index), name, arguments.nodes, cleanup)
        for index, name in enumerate(arguments.collector)
    ]
    start_ms = int(time.time() * 1000) + START_DELAY_MS + START_DELAY_PER_TAP_MS * len(collectors) * len(export.taps)
    free_ports = find_free_ports(len(collectors) * len(export.taps))
    ports = [{tap: free_ports.pop() for tap in export.taps} for _ in collectors]
    receivers = [
        [start_process(collector.build_command(tap, port, start_ms)) for tap, port in tap_ports.items()]
        for collector, tap_ports in zip(collectors, ports, strict=True)
    ]
    send = [arguments.binary, "bench", "export", f"--workload={directory}/workload.toml", "--real-time-from", start_ms]
    senders = [
        start_process([*send, f"--name={tap}", *(f"--to=127.0.0.1:{tap_ports[tap]}" for tap_ports in ports)])
        for tap in export.taps
    ]
    export.truths = [json.loads(sender.communicate()[0]) for sender in senders]
    time.sleep(0.5)
    for process in (process for processes in receivers for process in processes):
        process.send_signal(signal.SIGTERM)
    results = []
    for name, collector, processes in zip(arguments.collector, collectors, receivers, strict=True):
        usages = [os.wait4(process.pid, 0)[2] for process in processes]
        tap_seconds = sum(usage.ru_utime + usage.ru_stime for usage in usages)
        is_exact, node_seconds = collector.finish_run()
        result = {
            "collector": name,
            "is_exact": is_exact,
            "tap_seconds": round(tap_seconds, 2),
            "node_seconds": round(node_seconds, 2),
            "records_per_tap_second": round(sum(truth["record_count"] for truth in export.truths) / tap_seconds),
            "flows_per_cpu_second": round(export.compute_total("flows") / (tap_seconds + node_seconds)),
        }
        print(json.dumps(result), flush=True)
        results.append(result)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="splitpath", help="the build that sends")
    parser.add_argument("--collector", action="append", required=True)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("traffic", nargs="+", metavar="BENCH_OPTION")
    arguments = parser.parse_args()
    os.environ.setdefault("SPLITPATH_LOG", "error")
    results = []
    for _ in range(arguments.rounds):
        with ExitStack() as cleanup:
            results += measure_round(arguments, cleanup)
    if not all(result["is_exact"] for result in results):
        sys.exit("a result differs from the ground truth")


if __name__ == "__main__":
    main()
