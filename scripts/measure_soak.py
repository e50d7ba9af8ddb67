"""Measures the resources of three nodes and their live taps for hours, with a short retention, and checks the reports.

Each minute appends a line to samples.jsonl in the output directory. `--summarize` prints the verdict of those lines.
Options after `--` change the traffic, as for `splitpath bench`.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

from measure_flood import get_time_ms, start_process
from measure_live import START_DELAY_MS, Export, Json, Splitpath, find_free_ports, read_cpu_seconds, run_command

NODE_COUNT = 3
MIN_MINUTES = 12
SAMPLE_INTERVAL_S = 60
ENGINE_SETTINGS = "retention_ms = 480000\ncheckpoint_interval_ms = 120000\n"
# A resource is flat if its level grows by no more than the larger of a share and an absolute amount.
MAX_GROWTH = {"rss_mib": (0.05, 4), "fd_count": (0.05, 4), "cpu_ms_per_s": (0.25, 2)}


def read_usage(process_id: int) -> Json:
    resident_pages = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
    return {
        "rss_mib": resident_pages * os.sysconf("SC_PAGE_SIZE") >> 20,
        "fd_count": len(list(Path(f"/proc/{process_id}/fd").iterdir())),
        "cpu_seconds": read_cpu_seconds(process_id),
    }


def measure_soak(arguments: argparse.Namespace, cleanup: ExitStack) -> Json:
    binary = arguments.binary
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    start_ms = (get_time_ms() + 4 * START_DELAY_MS) // 1000 * 1000
    traffic = ["--input=ipfix", "--preset=carrier", "--hot-key-share=0.1", "--late-one-in=1000,200000"]
    traffic += ["--lateness=50s,4m", f"--rate={arguments.rate}", f"--start={start_ms}"]
    traffic += [f"--duration={arguments.minutes}m", *arguments.traffic]
    taps = run_command(binary, "bench", "prepare", f"--output-dir={directory}", *traffic).strip().split(",")
    export = Export(directory, tomllib.loads((directory / "workload.toml").read_text()), taps)
    cluster = Splitpath(export, directory / "cluster", binary, NODE_COUNT, cleanup)
    run_command(binary, "cluster", "down", f"--data-dir={cluster.directory}")
    processes = {}
    for path in sorted(cluster.directory.glob("node-*.toml")):
        config = path.read_text().replace("[engine]\n", f"[engine]\n{ENGINE_SETTINGS}")
        path.write_text(config.replace("[storage]\n", f"[storage]\ndisk_budget_bytes = {arguments.disk_mib << 20}\n"))
        processes[path.stem] = start_process([binary, "node", "--config", path], cleanup)
    ports = dict(zip(taps, find_free_ports(len(taps)), strict=True))
    processes |= {tap: start_process(cluster.build_command(tap, ports[tap], start_ms), cleanup) for tap in taps}
    time.sleep(max(START_DELAY_MS, start_ms - get_time_ms()) / 1000)
    send = [binary, "bench", "export", f"--workload={directory}/workload.toml", "--real-time-from", start_ms]
    senders = [start_process([*send, f"--name={tap}", f"--to=127.0.0.1:{ports[tap]}"], cleanup) for tap in taps]

    with (arguments.output_dir / "samples.jsonl").open("w", buffering=1) as samples:
        for minute in range(arguments.minutes + 1):
            time.sleep(max(0, (start_ms - get_time_ms()) / 1000 + minute * SAMPLE_INTERVAL_S))
            status = subprocess.run([binary, "status", cluster.client, "--format=json"], capture_output=True)
            sample = {
                "time": time.time(),
                "load": os.getloadavg()[0],
                "usage": {name: read_usage(process.pid) for name, process in processes.items()},
                "status": json.loads(status.stdout or "null"),
            }
            print(json.dumps(sample), file=samples)
    export.truths = [json.loads(sender.communicate()[0]) for sender in senders]
    time.sleep(3)
    for tap in taps:
        processes[tap].terminate()
        processes[tap].wait()
    is_exact = cluster.finish_run(arguments.timeout)[0]
    (arguments.output_dir / "reports.json").write_text(run_command(binary, "report", cluster.client, "--format=json"))
    (arguments.output_dir / "truths.json").write_text(json.dumps(export.truths))
    return {"is_exact": is_exact}


def compute_level(samples: list[Json], process_name: str, resource: str) -> float:
    """Returns the median of `resource`, or the mean rate of the CPU time."""
    if resource != "cpu_ms_per_s":
        return float(statistics.median(sample["usage"][process_name][resource] for sample in samples))
    cpu_seconds = [sample["usage"][process_name]["cpu_seconds"] for sample in samples]
    return float((cpu_seconds[-1] - cpu_seconds[0]) * 1000 / (samples[-1]["time"] - samples[0]["time"]))


def print_summary(output_directory: Path) -> bool:
    """Compares the first and the last third of the run's second half. Returns whether it is flat and exact."""
    samples = [json.loads(line) for line in (output_directory / "samples.jsonl").read_text().splitlines()]
    length = len(samples) // 6
    windows = [samples[3 * length : 4 * length + 1], samples[-length - 1 :]]
    loads = [round(statistics.median(sample["load"] for sample in window)) for window in windows]
    print(f"{len(samples) - 1} minutes; {length} minutes from minute {3 * length}, and the last; load averages {loads}")
    growing_resources = []
    for name in samples[0]["usage"]:
        for resource, (share, amount) in MAX_GROWTH.items():
            before, after = (compute_level(window, name, resource) for window in windows)
            print(f"{name:8} {resource:13} {before:7.1f} {after:7.1f}")
            if after - before > max(before * share, amount):
                growing_resources.append(f"{name} {resource}")
    result_path = output_directory / "result.json"
    is_exact = json.loads(result_path.read_text())["is_exact"] if result_path.exists() else None
    print(f"growing: {', '.join(growing_resources) or 'nothing'}")
    print("reports:", {True: "exact", False: "NOT EXACT", None: "not checked, since the run has not ended"}[is_exact])
    return bool(is_exact) and not growing_resources


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", default="splitpath", help="the program")
    parser.add_argument("--output-dir", type=Path, required=True, help="receives the samples and the result")
    parser.add_argument("--rate", type=int, default=10_000, help="in flows per second")
    parser.add_argument("--minutes", type=int, default=120, help="the duration")
    parser.add_argument("--disk-mib", type=int, default=900, help="the disk budget of each node")
    parser.add_argument("--timeout", type=int, default=300, help="the seconds to wait for the reports")
    parser.add_argument("--summarize", action="store_true", help="only print the verdict of an earlier run")
    parser.add_argument("traffic", nargs="*", metavar="BENCH_OPTION")
    arguments = parser.parse_args()
    if arguments.minutes < MIN_MINUTES:
        parser.error(f"--minutes is {arguments.minutes}, but the compared periods need at least {MIN_MINUTES}")
    os.environ.setdefault("SPLITPATH_LOG", "warn")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if not arguments.summarize:
        arguments.output_dir.mkdir(parents=True, exist_ok=True)
        (arguments.output_dir / "result.json").unlink(missing_ok=True)
        with ExitStack() as cleanup:
            (arguments.output_dir / "result.json").write_text(json.dumps(measure_soak(arguments, cleanup)))
    sys.exit(not print_summary(arguments.output_dir))


if __name__ == "__main__":
    main()
