#!/usr/bin/env python3
"""Prints the CPU time per flow of each stress mix as a Markdown table.

Each run is a `splitpath bench` on a local cluster, which fails unless its report equals the generator's ground truth.
The mixes run alternately. CPU time is that of all taps and nodes, without the generator's.
"""

import argparse
import json
import shlex
import statistics
import subprocess
import sys

BASE_MIX = "default"
BASE_OPTIONS = {"--nodes": "4", "--taps": "24", "--rate": "33000", "--duration": "10m"}
# Every mix has about 20M flows.
MIX_OPTIONS: dict[str, dict[str, str]] = {
    BASE_MIX: {},
    "regex-rules": {"--services": "5000", "--regex-share": "0.2"},
    "one-way-flood": {"--one-way-share": "0.9"},
    "unique-names": {"--unique-name-share": "1"},
    "port-reuse": {"--port-reuse-share": "0.9"},
    "hot-keys": {"--hot-key-share": "0.2"},
    "mostly-split": {"--split-share": "0.9"},
    "long-export": {"--export-timeout": "30m", "--rate": "5500", "--duration": "1h"},
    "sparse-days": {"--rate": "77", "--duration": "3d"},
}

Run = dict[str, float]


def run_benchmark(binary: str, mix: str) -> Run:
    options = [word for option in (BASE_OPTIONS | MIX_OPTIONS[mix]).items() for word in option]
    command = [binary, "bench", "--format", "json", *options]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        sys.exit(f"{shlex.join(command)} exited with status {process.returncode}:\n{process.stderr}")
    summary = json.loads(process.stdout)
    return {
        "total_ns": 1e9 / summary["flows_per_cpu_second_without_generator"],
        "node_ns": 1e9 * summary["node_cpu_seconds"] / summary["flows"],
        "records": summary["records"] / summary["flows"],
        "stored_bytes": summary["stored_bytes_per_flow"],
        "node_mib": summary["max_node_memory_mib"],
    }


def compute_median(runs: list[Run], field: str) -> float:
    return statistics.median(run[field] for run in runs)


def print_table(runs_by_mix: dict[str, list[Run]]) -> None:
    base_ns = compute_median(runs_by_mix[BASE_MIX], "total_ns")
    print("| mix | ns per flow, each run | median ratio | ns in nodes | records per flow | stored bytes | node MiB |")
    print("|---" * 7 + "|")
    for mix, runs in runs_by_mix.items():
        cells = [
            mix,
            ", ".join(f"{run['total_ns']:.0f}" for run in runs),
            f"{compute_median(runs, 'total_ns') / base_ns:.2f}",
            f"{compute_median(runs, 'node_ns'):.0f}",
            f"{compute_median(runs, 'records'):.2f}",
            f"{compute_median(runs, 'stored_bytes'):.1f}",
            str(max(run["node_mib"] for run in runs)),
        ]
        print("| " + " | ".join(cells) + " |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/splitpath")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--mix", action="append", choices=MIX_OPTIONS, help="measure only these and the default mix")
    arguments = parser.parse_args()
    runs_by_mix: dict[str, list[Run]] = {mix: [] for mix in [BASE_MIX, *(arguments.mix or MIX_OPTIONS)]}
    for _ in range(arguments.runs):
        for mix, runs in runs_by_mix.items():
            runs.append(run_benchmark(arguments.binary, mix))
            print(f"{mix}: {runs[-1]['total_ns']:.0f} ns per flow", file=sys.stderr)
    print_table(runs_by_mix)


if __name__ == "__main__":
    main()
