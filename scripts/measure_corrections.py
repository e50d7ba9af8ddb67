#!/usr/bin/env python3
"""Runs the scenarios of docs/operating/corrections.md on local processes, checks their reports, and prints figures.

Options that this script does not know describe the trace, as for `splitpath generate`. Each node's resource use is
sampled into DIRECTORY/samples.jsonl.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_S = 1
FINAL_WATERMARK_MS = 1_861_920_000_000
HOUR_MS = 3_600_000
MINUTE_MS = 60_000

# The start time and the text of a CSV row.
Row = tuple[int, str]


def parse_time_ms(text: str | None) -> int:
    return int(datetime.fromisoformat(text).timestamp() * 1000) if text else 0


def wait_until(check: Callable[[], object]) -> float:
    """Returns the seconds that passed until `check` returned a true value."""
    started_at = time.time()
    while not check():
        time.sleep(0.25)
    return round(time.time() - started_at, 1)


def print_figures(**figures: object) -> None:
    print(json.dumps(figures), flush=True)


def measure_bytes(path: Path) -> int:
    with contextlib.suppress(FileNotFoundError):
        return sum(map(measure_bytes, path.iterdir())) if path.is_dir() else path.stat().st_blocks * 512
    return 0


def extract_counters(hours: list[Any]) -> list[dict[tuple[str, str], tuple[int, ...]]]:
    """Returns the counters that a report shares with the generator's ground truth."""
    rows = {
        (hour["hour"], row["label"]): (row["bytes"], row["packets"], row["flows"])
        for hour in hours
        for row in hour["rows"]
    }
    taps = {(hour["hour"], tap["tap"]): (tap["bytes"], tap["packets"]) for hour in hours for tap in hour["taps"]}
    return [{key: value for key, value in counters.items() if any(value)} for counters in (rows, taps)]


class Cluster:
    def __init__(self, options: argparse.Namespace, trace_options: list[str]) -> None:
        self.options, self.trace_options, self.directory = options, trace_options, options.directory
        self.client = ["--cluster", self.directory / "cluster/client.toml"]
        self.processes: list[subprocess.Popen[bytes]] = []
        self.samples: list[dict[str, Any]] = []
        self.stopped, self.file_indexes = threading.Event(), itertools.count()
        self.taps = (
            self.run_command("bench", "prepare", "--output-dir", self.directory, *trace_options).strip().split(",")
        )
        self.sampler = threading.Thread(target=self.record_samples)

    def run_command(self, *arguments: object) -> str:
        result = subprocess.run([self.options.binary, *map(str, arguments)], capture_output=True, text=True)
        assert result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
        return result.stdout

    def fetch_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, *self.client, "--format", "json"))

    def start_nodes(self) -> None:
        data = ["--data-dir", self.directory / "cluster"]
        up = ["cluster", "up", "--nodes", self.options.nodes, "--taps", ",".join(self.taps), *data]
        self.run_command(*up, "--rules", self.directory / "rules.toml")
        self.run_command("cluster", "down", *data)
        for path in (self.directory / "cluster").glob("node-*.toml"):
            text = path.read_text()
            for table, setting in (setting.split(".", 1) for setting in self.options.setting):
                text = text.replace(f"[{table}]\n", f"[{table}]\n{setting}\n")
            path.write_text(text)
            if self.options.file_system_size:
                node, copy = path.with_suffix(""), path.with_suffix(".copy")
                node.rename(copy).with_name(node.name).mkdir()
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", f"size={self.options.file_system_size}", "tmpfs", node], check=True
                )
                shutil.copytree(copy, node, dirs_exist_ok=True)
        all_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self.options.node_core or all_cores)
        self.run_command(*up)
        os.sched_setaffinity(0, all_cores)
        self.started_at = time.time()
        self.sampler.start()

    def stop_processes(self) -> None:
        self.stopped.set()
        if self.sampler.is_alive():
            self.sampler.join()
        for process in self.processes:
            process.kill()
        self.run_command("cluster", "down", "--data-dir", self.directory / "cluster")
        for path in [*self.directory.glob("cluster/node-*/"), *self.directory.glob("trace/")]:
            if path.is_mount():
                subprocess.run(["umount", path], check=True)
            shutil.rmtree(path)

    def measure_node(self, number: int) -> dict[str, float]:
        path = self.directory / f"cluster/node-{number}"
        process = Path("/proc", path.with_suffix(".pid").read_text().strip())
        status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
        return {
            "memory_mib": int(status["VmRSS"].split()[0]) >> 10,
            "peak_memory_mib": int(status["VmHWM"].split()[0]) >> 10,
            "cpu_s": sum(map(int, (process / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK"),
            "open_files": len(list((process / "fd").iterdir())),
            **{f"{child.name}_kib": measure_bytes(child) >> 10 for child in path.iterdir() if child.is_dir()},
        }

    def measure_nodes(self) -> dict[str, float]:
        """Returns the maximum of each figure over the nodes, and the sum of their CPU time."""
        nodes = [self.measure_node(number) for number in range(1, self.options.nodes + 1)]
        figures = {key: max(node[key] for node in nodes) for key in nodes[0]}
        return {**figures, "cpu_s": round(sum(node["cpu_s"] for node in nodes), 2)}

    def record_samples(self) -> None:
        with (self.directory / "samples.jsonl").open("w") as output:
            while not self.stopped.wait(SAMPLE_INTERVAL_S):
                sample: dict[str, Any] = {"time_s": round(time.time() - self.started_at, 1), **self.measure_nodes()}
                with contextlib.suppress(AssertionError):
                    status = self.fetch_json("status")
                    sample |= {
                        key: status[key]
                        for key in ["processed_until", "published_until", "retained_from", "correction", "alarms"]
                    }
                    sample["watermark"] = min(tap["watermark"] or "" for tap in status["taps"])
                    self.samples.append(sample)
                print(json.dumps(sample), file=output, flush=True)

    def spawn_command(self, *arguments: object) -> subprocess.Popen[bytes]:
        with (self.directory / "taps.log").open("a") as log:
            self.processes.append(
                subprocess.Popen([self.options.binary, *map(str, arguments), *self.client], stderr=log)
            )
        return self.processes[-1]

    def start_generator_taps(self, taps: list[str], is_real_time: bool) -> list[subprocess.Popen[bytes]]:
        schedule = ["--real-time-from", int(time.time() * 1000) + 3000] if is_real_time else []
        workload = ["--workload", self.directory / "workload.toml", *schedule]
        return [
            self.spawn_command("bench", "tap", "--name", tap, "--result", self.directory / f"{tap}.json", *workload)
            for tap in taps
        ]

    def check_first_versions(self) -> None:
        """Waits for the generator taps, and fails unless version 1 of each hour equals the ground truth."""
        assert all(process.wait() == 0 for process in self.processes), "a tap failed"
        print_figures(**self.fetch_json("bench", "summarize", *(self.directory / f"{tap}.json" for tap in self.taps)))

    def generate_files(self, file_format: str) -> None:
        self.run_command(
            "generate", "--output-dir", self.directory / "trace", "--format", file_format, *self.trace_options
        )
        self.truth = extract_counters(json.loads((self.directory / "trace/expected.json").read_text()))

    def send_file(self, tap: str, path: Path, until_ms: int = FINAL_WATERMARK_MS) -> None:
        assert self.spawn_command("tap", "--name", tap, "--allow-future", "--until", until_ms, path).wait() == 0

    def send_rows(self, rows: Iterable[Row], until_ms: int = FINAL_WATERMARK_MS) -> None:
        """Runs the first tap with some of the rows that `send_other_taps` returned."""
        path = self.directory / f"trace/part-{next(self.file_indexes)}.csv"
        path.write_text(self.header + "".join(line for _, line in rows))
        self.send_file(self.taps[0], path, until_ms)

    def send_other_taps(self) -> list[Row]:
        """Sends the files of all taps but the first, and returns the rows of the first by start time."""
        self.generate_files("csv")
        self.start_nodes()
        for tap in self.taps[1:]:
            self.send_file(tap, self.directory / f"trace/{tap}.csv")
        self.header, *lines = (self.directory / f"trace/{self.taps[0]}.csv").read_text().splitlines(keepends=True)
        return sorted((int(line.split(",", 1)[0]), line) for line in lines)

    def fetch_first_versions(self) -> list[str]:
        arguments = ["report", *self.client, "--format=json", "--version=1", "--hour"]
        return [self.run_command(*arguments, hour["hour"]) for hour in self.fetch_json("report")]

    def wait_for_publication(self, until_ms: int) -> float:
        return wait_until(lambda: parse_time_ms(self.fetch_json("status")["published_until"]) >= until_ms)

    def is_exact(self) -> bool:
        return extract_counters(self.fetch_json("report")) == self.truth

    def print_history(self, row_count: int = 10) -> None:
        """Prints the maximum of each figure in `row_count` equal parts of the run."""
        for index in range(row_count):
            part = self.samples[len(self.samples) * index // row_count : len(self.samples) * (index + 1) // row_count]
            if part:
                keys = [key for key, value in part[-1].items() if isinstance(value, (int, float))]
                print_figures(
                    until=part[-1]["processed_until"], **{key: max(sample[key] for sample in part) for key in keys}
                )


def run_load(cluster: Cluster) -> None:
    """Sends a trace, optionally with one tap delayed, and checks version 1."""
    options = cluster.options
    cluster.start_nodes()
    cluster.start_generator_taps(cluster.taps[1:], options.real_time)
    if options.tap_delay_s:
        time.sleep(options.tap_delay_s)
        print_figures(waiting_for=cluster.fetch_json("status")["waiting_for"], **cluster.measure_nodes())
    cluster.start_generator_taps(cluster.taps[:1], options.real_time and not options.tap_delay_s)
    if options.reclassify_after_s:
        time.sleep(options.reclassify_after_s)
        rules_path = cluster.directory / "rules.toml"
        rules_path.write_text(rules_path.read_text() + "# Another digest, and the same labels.\n")
        print_figures(reclassification=cluster.run_command("rules", "reclassify", *cluster.client, rules_path))
    cluster.check_first_versions()
    cluster.print_history()


def run_late_halves(cluster: Cluster) -> None:
    """Sends one tap's records of the second hour after all hours are published."""
    rows = cluster.send_other_taps()
    late_hour = rows[0][0] // HOUR_MS + 1
    cluster.send_rows(row for row in rows if row[0] // HOUR_MS != late_hour)
    wait_until(lambda: cluster.fetch_json("status")["is_caught_up"])
    first_versions, before = cluster.fetch_first_versions(), cluster.measure_nodes()
    assert not cluster.is_exact()
    cluster.send_rows(late_rows := [row for row in rows if row[0] // HOUR_MS == late_hour])
    delay_s, after = wait_until(cluster.is_exact), cluster.measure_nodes()
    assert cluster.fetch_first_versions() == first_versions
    cluster.run_command("versions", "verify", *cluster.client)
    versions = [hour["version"] for hour in cluster.fetch_json("report")]
    print_figures(
        late_records=len(late_rows),
        delay_s=delay_s,
        cpu_s=round(after["cpu_s"] - before["cpu_s"], 1),
        versions=versions,
    )


def run_late_few(cluster: Cluster) -> None:
    """Sends a trace, then a few late records of its keys, then the other half of a flow that is still live."""
    options, directory = cluster.options, cluster.directory / "trace"
    duration_index = cluster.trace_options.index("--duration") + 1
    cluster.trace_options[duration_index] = options.late_within
    cluster.generate_files("csv")
    cluster.header, *lines = (directory / f"{cluster.taps[0]}.csv").read_text().splitlines(keepends=True)
    rows = [(int(line.split(",", 1)[0]), line) for line in random.Random(1).sample(lines, options.late_count)]
    trace = tomllib.loads((cluster.directory / "workload.toml").read_text())["trace"]
    start_ms, end_ms = trace["start_ms"], trace["start_ms"] + trace["duration_ms"]

    def format_row(time_ms: int, endpoints: str, attributes: str) -> Row:
        return time_ms, f"{time_ms},{time_ms},17,{endpoints},1000,1,0,{attributes},,\n"

    cluster.taps.insert(0, "late")
    cluster.start_nodes()
    minutes_ms = range(start_ms, end_ms, MINUTE_MS)
    cluster.send_rows(
        format_row(time_ms, "192.0.2.1,10.0.0.1,3478,50000", "in,server,true,rtp") for time_ms in minutes_ms
    )
    cluster.start_generator_taps(cluster.taps[1:], is_real_time=False)
    assert all(process.wait() == 0 for process in cluster.processes), "a tap failed"
    wait_until(lambda: cluster.fetch_json("status")["is_caught_up"])
    cluster.stopped.set()
    print_figures(case="trace", **cluster.measure_nodes())

    def count_versions() -> int:
        return len(cluster.fetch_json("versions", "list", "--hour", start_ms))

    def measure_correction(case: str, late_rows: list[Row]) -> None:
        version_count, cpu_s, started_at = count_versions(), cluster.measure_nodes()["cpu_s"], time.time()
        cluster.send_rows(late_rows)
        wait_until(lambda: count_versions() > version_count)
        delay_s, cpu_s = time.time() - started_at, cluster.measure_nodes()["cpu_s"] - cpu_s
        print_figures(case=case, delay_s=round(delay_s, 1), cpu_s=round(cpu_s, 2))

    measure_correction("sampled keys", rows)
    measure_correction("live flow", [format_row(start_ms, "10.0.0.1,192.0.2.1,50000,3478", "out,client,true,stun")])


def run_late_stream(cluster: Cluster) -> None:
    """Sends one tap's records a minute at a time. One in `--late-period` is held back for `--late-delay-s`."""
    rows = cluster.send_other_taps()
    options, executor, publications = cluster.options, ThreadPoolExecutor(), []
    due_rows: dict[int, list[Row]] = {}
    for index, row in enumerate(rows):
        is_late = options.late_period and index % options.late_period == 0
        due_rows.setdefault((row[0] + is_late * options.late_delay_s * 1000) // MINUTE_MS, []).append(row)
    started_at, cpu_s = time.time(), cluster.measure_nodes()["cpu_s"]
    for index, minute in enumerate(range(min(due_rows), max(due_rows) + 2)):
        time.sleep(max(0, started_at + index * 60 / options.speed - time.time()))
        cluster.send_rows(due_rows.get(minute, []), (minute + 1) * MINUTE_MS)
        if minute % 60 == 0 and index > 0:
            publications.append(executor.submit(cluster.wait_for_publication, minute * MINUTE_MS))
    cluster.send_rows([])
    wait_until(cluster.is_exact)
    versions, figures = [hour["version"] for hour in cluster.fetch_json("report")], cluster.measure_nodes()
    print_figures(
        versions=versions,
        publication_delays_s=[publication.result() for publication in publications],
        cpu_s=round(figures["cpu_s"] - cpu_s, 1),
        peak_memory_mib=figures["peak_memory_mib"],
    )


def run_overload(cluster: Cluster) -> None:
    """Sends a trace of one hour under costly rules, and waits for the labels to be restored."""
    # No name has an `@`, so these patterns change no label. They have no literal, so each is run on every name.
    patterns = (
        f"[a-{chr(ord('f') + index % 20)}0-9].{{{8 + index // 20}}}[@{{]"
        for index in range(cluster.options.pattern_count)
    )
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text(
        "".join(f'[[rule]]\nlabel = "costly"\nserver_name_regex = ["{pattern}"]\n' for pattern in patterns)
        + rules_path.read_text()
    )
    cluster.generate_files("trace")
    cluster.start_nodes()
    assert all(tap.wait() == 0 for tap in cluster.start_generator_taps(cluster.taps, cluster.options.real_time))
    results = [json.loads((cluster.directory / f"{tap}.json").read_text()) for tap in cluster.taps]
    [hour] = cluster.fetch_json("report", "--version=1")
    assert extract_counters([hour])[1] == cluster.truth[1], "the tap counters differ from the ground truth"
    assert sum(row["bytes"] for row in hour["rows"]) == hour["total_bytes"] == sum(tap["bytes"] for tap in hour["taps"])
    shed_bytes, bypassed_bytes = (
        sum(tap["outcomes"][key] for tap in hour["taps"]) for key in ["shed_bytes", "bypassed_bytes"]
    )
    assert shed_bytes + bypassed_bytes == sum(
        row["bytes"] for row in hour["rows"] if row["label"] == "unclassified-overload"
    )
    print_figures(
        report_delay_s=min(result["report_delay_ms"] for result in results) / 1000,
        shed_share=round(shed_bytes / hour["total_bytes"], 3),
        worst_save_latency_ms=max(save["latency_us"] for result in results for save in result["saves"]) // 1000,
        **cluster.measure_nodes(),
    )
    print_figures(
        restoration_s=wait_until(cluster.is_exact),
        reason=cluster.fetch_json("report")[0]["reason"],
        **cluster.measure_nodes(),
    )


def main() -> None:
    scenarios = {
        "load": run_load,
        "late-few": run_late_few,
        "late-halves": run_late_halves,
        "late-stream": run_late_stream,
        "overload": run_overload,
    }
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("directory", type=Path, help="a new directory")
    parser.add_argument("--binary", default="target/release/splitpath")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--node-core", type=int, action="append", help="restricts all nodes together to these cores")
    parser.add_argument("--setting", action="append", default=[], help="such as engine.retention_ms=1000")
    parser.add_argument("--file-system-size", help="puts each node on a tmpfs of this size, such as 3G; needs root")
    parser.add_argument("--real-time", action="store_true", help="load, overload: send at the trace's own rate")
    parser.add_argument("--tap-delay-s", type=int, default=0, help="load: start the first tap this much later")
    parser.add_argument("--reclassify-after-s", type=int, default=0, help="load: counted from the start of that tap")
    parser.add_argument("--late-count", type=int, default=10, help="late-few: the number of sampled records")
    parser.add_argument("--late-within", default="30m", help="late-few: the start of the trace that they come from")
    parser.add_argument("--speed", type=float, default=60, help="late-stream: event time per wall time")
    parser.add_argument("--late-period", type=int, default=1000, help="late-stream: 0 for no late records")
    parser.add_argument("--late-delay-s", type=int, default=1800, help="late-stream: in event time")
    parser.add_argument("--pattern-count", type=int, default=100, help="overload: the number of costly rules")
    options, trace_options = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options.directory.mkdir(parents=True)
    cluster = Cluster(options, trace_options)
    try:
        scenarios[options.scenario](cluster)
    finally:
        cluster.stop_processes()


if __name__ == "__main__":
    main()
