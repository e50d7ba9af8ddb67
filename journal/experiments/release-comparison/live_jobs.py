"""Runs live IPFIX of the four exporter styles side by side, and a router's export into nfcapd and the same binary.

Each job has its own cores and network namespace, so this needs root and 32 cores. Bytes written are those of
/proc/PID/io, without the writes that a deletion cancelled.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

SCRIPTS = Path(__file__).resolve().parents[3] / "scripts"
TRAFFIC = ["--input=ipfix", "--preset=carrier", "--hot-key-share=0.1", "--seed=60427"]
STYLES = ["router", "repeating-router", "probe", None]
RATE_PER_TAP = 62_500
SAMPLE_INTERVAL_S = 2
SUMMARY_FIELDS = [
    "flows_per_cpu_second",
    "tap_cpu_seconds",
    "node_cpu_seconds",
    "stored_bytes_per_flow",
    "save_latency_p99_ms",
    "max_tap_memory_mib",
    "max_node_memory_mib",
    "report_delay_ms",
    "max_version",
    "loss_marks",
]


def start_job(cores: str, *command: object) -> subprocess.Popen[str]:
    prefix = ["taskset", "-c", cores, "unshare", "--net", "bash", "-c", 'ip link set lo up; exec "$@"', "-"]
    return subprocess.Popen([*prefix, *map(str, command)], stdout=subprocess.PIPE, text=True)


def read_written_bytes(directory: str) -> dict[tuple[str, str], int]:
    """Returns the bytes of each tap and node that has `directory` in its arguments, by role and process id."""
    written = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            arguments = (process / "cmdline").read_text().split("\0")
            if directory in " ".join(arguments) and arguments[1] in ("tap", "node"):
                counters = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
                byte_count = int(counters["write_bytes"]) - int(counters["cancelled_write_bytes"])
                written[arguments[1], process.name] = byte_count
    return written


def run_benchmark(binary: str, cores: str, style: str | None, tap_count: int, duration_s: int, start: str) -> str:
    rate = tap_count * RATE_PER_TAP
    with tempfile.TemporaryDirectory() as directory:
        options = [f"--taps={tap_count}", f"--nodes={tap_count}", f"--rate={rate}", f"--duration={duration_s}s"]
        options += [f"--start={start}", f"--data-dir={directory}", *([f"--exporter-style={style}"] if style else [])]
        job = start_job(cores, binary, "bench", "--format=json", *TRAFFIC, *options)
        started_at, written, minutes = time.monotonic(), {}, {-1: Counter[str]()}
        while job.poll() is None:
            time.sleep(SAMPLE_INTERVAL_S)
            written |= read_written_bytes(directory)
            sums = minutes[int(time.monotonic() - started_at) // 60] = Counter[str]()
            for (role, _), byte_count in written.items():
                sums[role] += byte_count
        summary = json.loads(job.communicate()[0] or "{}")
    figures = " ".join(f"{summary[field]:.1f}" if summary.get(field) is not None else "-" for field in SUMMARY_FIELDS)
    line = f"{style} status {job.returncode}: {figures}"
    for role in ("tap", "node"):
        per_minute = [(after[role] - before[role]) / rate / 60 for before, after in pairwise(minutes.values())]
        line += f" | {role} {sum(per_minute) * 60 / duration_s:.1f} (" + " ".join(f"{n:.0f}" for n in per_minute) + ")"
    return line


def compare_nfcapd(binary: str, cores: str, duration_s: int, start: str) -> str:
    options = [f"--binary={binary}", "--collector=nfcapd", f"--collector={binary}", "--nodes=2", "--rounds=1", "--"]
    options += ["--exporter-style=router", "--taps=2", f"--rate={2 * RATE_PER_TAP}", f"--duration={duration_s}s"]
    job = start_job(cores, "python3", SCRIPTS / "measure_live.py", *options, f"--start={start}", *TRAFFIC)
    results = map(json.loads, job.communicate()[0].splitlines())
    fields = ["is_exact", "tap_seconds", "node_seconds"]
    return f"nfcapd; splitpath: {[[result[field] for field in fields] for result in results]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.realpath)
    parser.add_argument("--duration-s", type=int, default=300)
    parser.add_argument("--long-duration-s", type=int, help="also run two routers for this long, without a close")
    arguments = parser.parse_args()
    binary, duration_s, start = arguments.binary, arguments.duration_s, "2027-01-04T00:57:00Z"
    os.environ.update(SPLITPATH_LOG="error", PATH=os.environ["PATH"] + ":/usr/sbin")
    with ThreadPoolExecutor(len(STYLES) + 2) as executor:
        jobs = [
            executor.submit(run_benchmark, binary, f"{7 * index}-{7 * index + 6}", style, 4, duration_s, start)
            for index, style in enumerate(STYLES)
        ]
        jobs.append(executor.submit(compare_nfcapd, binary, "28-31", duration_s, start))
        if long_duration_s := arguments.long_duration_s:
            long_start = "2027-01-04T00:10:00Z"
            jobs.append(executor.submit(run_benchmark, binary, "28-31", "router", 2, long_duration_s, long_start))
    for job in jobs:
        print(repr(job.exception())[:200] if job.exception() else job.result())


if __name__ == "__main__":
    main()
