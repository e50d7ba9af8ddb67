"""Prints the measurements of one run of measure_cluster.py: latencies, CPU by thread, and the timeline of steps."""

import argparse
import json
import lzma
import re
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

from host_probes import Json

MILLISECONDS_PER_UNIT = {"s": 1e3, "ms": 1.0, "µs": 1e-3, "ns": 1e-6}
LOG_LINE = re.compile(r"(?m)^(\S+Z) +\w+ (?:\S+: )?(.*?)((?: \w+=.*)?)$")
SAVE_MESSAGE = "saved a batch"
IDLE_INDEX = 3
STEAL_INDEX = 7
# Threads with a smaller share of a core are left out.
MIN_CPU_SHARE = 0.0005


def list_events(hosts: list[Json]) -> Iterator[tuple[float, str, str]]:
    """Yields the Unix time, message and fields of each log line."""
    for log in (log for host in hosts for log in host["logs"].values()):
        for timestamp, message, fields in LOG_LINE.findall(log):
            yield datetime.fromisoformat(timestamp).timestamp(), message, fields


def format_percentiles(values: list[float]) -> str:
    values = sorted(values)
    percentiles = [values[int(len(values) * fraction)] for fraction in (0.5, 0.9, 0.99, 0.999)]
    return "".join(f"{value:9.1f}" for value in [*percentiles, values[-1]])


def print_latencies(hosts: list[Json], start_s: float, end_s: float) -> None:
    def is_selected(time_ms: int) -> bool:
        return start_s <= time_ms / 1000 < end_s

    saves = [
        {"saved_at_ms": int(time_s * 1000)}
        | {name: int(value) for name, value in re.findall(r"(\w+_us)=(\d+)", fields)}
        for time_s, message, fields in list_events(hosts)
        if message == SAVE_MESSAGE
    ]
    saves = sorted((save for save in saves if is_selected(save["saved_at_ms"])), key=lambda save: save["latency_us"])
    print(f"{'milliseconds':24}      p50      p90      p99    p99.9    worst   mean of the slowest 1% of saves")
    for field in [field for save in saves[:1] for field in save if field.endswith("_us")]:
        values = [save[field] / 1000 for save in saves]
        print(f"save {field[:-3]:19}{format_percentiles(values)}{mean(values[len(values) * 99 // 100 :]):9.1f}")
    for probe in hosts[0]["latencies"]:
        values = [value for host in hosts for time_ms, value in host["latencies"][probe] if is_selected(time_ms)]
        print(f"probe {probe:18}{format_percentiles(values)}")
    minutes = defaultdict(list)
    for save in saves:
        minutes[int(save["saved_at_ms"] / 1000 - start_s) // 60].append(save["latency_us"] // 1000)
    print("save p99 by minute:", *(values[len(values) * 99 // 100] for _, values in sorted(minutes.items())))


def print_usage(hosts: list[Json], start_s: float, end_s: float) -> None:
    rows: dict[str, list[float]] = defaultdict(list)
    for host in hosts:
        samples = [sample for sample in host["samples"] if start_s <= sample["time"] <= end_s]
        duration_ms = (samples[-1]["time"] - samples[0]["time"]) * 1000
        ticks = [last - first for first, last in zip(samples[0]["cpu_ticks"], samples[-1]["cpu_ticks"], strict=True)]
        rows["host idle %"].append(100 * ticks[IDLE_INDEX] / sum(ticks))
        rows["host stolen %"].append(100 * ticks[STEAL_INDEX] / sum(ticks))
        free_mib = [sample["free_disk_mib"] for sample in samples]
        rows["host disk growth MiB"].append(free_mib[0] - min(free_mib))
        for direction in ("received", "sent"):
            field = f"{direction}_bytes"
            rates = [(new[field] - old[field]) / (new["time"] - old["time"]) / 1e6 for old, new in pairwise(samples)]
            rows[f"host {direction} MB/s"].append(mean(rates))
            rows[f"host {direction} MB/s, busiest sample"].append(max(rates))
        for kind in ("processes", "threads"):
            for name in {name for sample in samples for name in sample[kind]}:
                series = [sample[kind][name] for sample in samples if name in sample[kind]]
                shares = {
                    field: sum(max(0, new[field] - old[field]) for old, new in pairwise(series)) / duration_ms
                    for field in series[0]
                    if field.endswith("_ms")
                }
                if shares["cpu_ms"] >= MIN_CPU_SHARE:
                    for field, share in shares.items():
                        rows[f"{name} {field[:-3]} %"].append(100 * share)
                    if kind == "processes":
                        rows[f"{name} resident MiB"].append(max(entry["resident_mib"] for entry in series))
    print(f"\n{'':40}    hosts     mean   median  largest")
    for name, values in sorted(rows.items()):
        print(f"{name:40}{len(values):9}{mean(values):9.2f}{median(values):9.2f}{max(values):9.2f}")


def print_timeline(hosts: list[Json], start_s: float, end_s: float) -> None:
    """Combines the equal messages of all processes, with the median and maximum of each duration in milliseconds."""
    events: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for time_s, message, fields in list_events(hosts):
        if start_s <= time_s < end_s and message != SAVE_MESSAGE:
            identifiers = re.findall(r" (?:until|revision|term|sequence|reason)=(\"[^\"]*\"|\S+)", fields)
            event = events[" ".join([re.sub(r"\b[0-9a-f]{16}\b|\d+", "N", message), *identifiers])]
            event["time"].append(time_s - hosts[0]["start_time"])
            for name, value, unit in re.findall(r" (\w+)=([\d.]+)(s|ms|µs|ns)\b", fields):
                event[name].append(float(value) * MILLISECONDS_PER_UNIT[unit])
    print("\n   first  median    last  count")
    for name, event in sorted(events.items(), key=lambda entry: min(entry[1]["time"])):
        times = event.pop("time")
        durations = [f"{field}={median(values):.0f};{max(values):.0f}" for field, values in event.items()]
        print(f"{min(times):8.2f}{median(times):8.2f}{max(times):8.2f}{len(times):7}", name, *durations)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--from", dest="from_s", type=float, default=0, metavar="SECONDS", help="after the start")
    parser.add_argument("--until", dest="until_s", type=float, default=float("inf"), metavar="SECONDS")
    parser.add_argument("files", type=Path, nargs="+", metavar="HOST.json.xz")
    options = parser.parse_args()
    hosts = [json.loads(lzma.decompress(path.read_bytes())) for path in options.files]
    for print_section in (print_latencies, print_usage, print_timeline):
        print_section(hosts, hosts[0]["start_time"] + options.from_s, hosts[0]["start_time"] + options.until_s)


if __name__ == "__main__":
    main()
