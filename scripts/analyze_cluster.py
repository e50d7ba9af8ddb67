"""Prints the measurements of one run of measure_cluster.py: latencies, CPU, the timeline of steps, and a profile."""

import argparse
import json
import lzma
import math
import re
from collections import Counter, defaultdict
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
PROFILE_ROW_COUNT = 150
# The first pattern that matches a thread of a node or tap gives its activity.
THREAD_ACTIVITIES = {
    "receiving datagrams": r"tap/receiver",
    "disk access": r".*(-io|spool-writer)",
    "sending and requests": r".*/(main|save|consensus|accept|transfer-\d)",
    "computing": r".*",
}


def list_events(hosts: list[Json]) -> Iterator[tuple[float, str, str, str]]:
    """Yields the Unix time, host, message and fields of each log line."""
    for host in hosts:
        for time_s in host["closing_times"].values():
            yield time_s, host["host"], "saved the closing watermark", ""
        for log in host["logs"].values():
            for timestamp, message, fields in LOG_LINE.findall(log):
                yield datetime.fromisoformat(timestamp).timestamp(), host["host"], message, fields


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
        for time_s, _, message, fields in list_events(hosts)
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


def compute_usage(host: Json, start_s: float, end_s: float) -> dict[str, float]:
    """Percentages of processes and threads are of one core."""
    samples = [sample for sample in host["samples"] if start_s <= sample["time"] <= end_s]
    first, last = samples[0], samples[-1]
    duration_s = last["time"] - first["time"]
    ticks = [new - old for old, new in zip(first["cpu_ticks"], last["cpu_ticks"], strict=True)]
    usage = {
        "host idle %": 100 * ticks[IDLE_INDEX] / sum(ticks),
        "host stolen %": 100 * ticks[STEAL_INDEX] / sum(ticks),
        "host disk growth MiB": first["free_disk_mib"] - min(sample["free_disk_mib"] for sample in samples),
        "host disk busy %": (last["disk_busy_ms"] - first["disk_busy_ms"]) / duration_s / 10,
        "host reference ms": median(sample["reference_ms"] for sample in host["samples"] if "reference_ms" in sample),
    }
    for field in ("retransmitted_segments", "dropped_datagrams"):
        usage[f"host {field}"] = last[field] - first[field]
    for direction in ("received", "sent", "written"):
        field = f"{direction}_bytes"
        usage[f"host {direction} MB/s"] = (last[field] - first[field]) / duration_s / 1e6
        rates = ((new[field] - old[field]) / (new["time"] - old["time"]) / 1e6 for old, new in pairwise(samples))
        usage[f"host {direction} MB/s, busiest sample"] = max(rates)
    for kind in ("processes", "threads"):
        for name in {name for sample in samples for name in sample[kind]}:
            series = [sample[kind][name] for sample in samples if name in sample[kind]]
            per_second = {
                field: sum(max(0, new[field] - old[field]) for old, new in pairwise(series)) / duration_s
                for field in series[0]
            }
            if per_second["cpu_ms"] >= 1000 * MIN_CPU_SHARE:
                usage |= {f"{name} {field[:-3]} %": rate / 10 for field, rate in per_second.items() if "_ms" in field}
                if kind == "processes":
                    usage[f"{name} resident MiB"] = max(entry["resident_mib"] for entry in series)
                else:
                    usage[f"{name} runs/s"] = per_second["run_count"]
    return usage


def print_usage(hosts: list[Json], start_s: float, end_s: float) -> None:
    usages = {host["host"]: compute_usage(host, start_s, end_s) for host in hosts}
    print(f"\n{'':40}    hosts     mean   median  largest  on")
    for name in sorted(set().union(*usages.values())):
        by_host = {host: usage[name] for host, usage in usages.items() if name in usage}
        values = list(by_host.values())
        figures = f"{len(values):9}{mean(values):9.2f}{median(values):9.2f}{max(values):9.2f}"
        print(f"{name:40}{figures}  {max(by_host, key=by_host.__getitem__)}")
    columns = [f"{role} cpu %" for role in ("tap", "node", "bench")]
    columns += [f"host {name}" for name in ("idle %", "stolen %", "sent MB/s", "reference ms")]
    print(f"\n{'':24}", *(f"{column:>18}" for column in columns))
    for host in hosts:
        figures = " ".join(f"{usages[host['host']].get(column, 0):18.2f}" for column in columns)
        print(f"{host['host']:12}{host['zone']:12}", figures, *host["processor"])


def print_shares(hosts: list[Json], start_s: float, end_s: float) -> None:
    """Divides the time of the product's cores. Their idle time is a wait for input or for other hosts."""
    shares: dict[str, float] = defaultdict(float)
    for host in hosts:
        for name, percent in compute_usage(host, start_s, end_s).items():
            thread, _, field = name.partition(" ")
            if thread.startswith(("node/", "tap/")) and field == "cpu %":
                activity = next(key for key, pattern in THREAD_ACTIVITIES.items() if re.fullmatch(pattern, thread))
                shares[activity] += percent / host["product_core_count"] / len(hosts)
    shares["idle or other programs"] = 100 - sum(shares.values())
    print("\nShares of the product's cores:", ", ".join(f"{name} {share:.1f}%" for name, share in shares.items()))


def print_zone_traffic(hosts: list[Json], start_s: float, end_s: float) -> None:
    zones = {host["address"]: host["zone"] for host in hosts}
    bytes_per_second = 0.0
    for host in hosts:
        samples = [entry for entry in host["samples"] if "peer_bytes" in entry and start_s <= entry["time"] <= end_s]
        for old, new in pairwise(samples):
            for address, size_bytes in new["peer_bytes"].items():
                if zones.get(address, host["zone"]) != host["zone"]:
                    added_bytes = size_bytes - old["peer_bytes"].get(address, 0)
                    bytes_per_second += added_bytes / (samples[-1]["time"] - samples[0]["time"])
    print(f"\nTCP payload between zones: {bytes_per_second / 1e6:.1f} MB/s")


def print_timeline(hosts: list[Json], start_s: float, end_s: float) -> None:
    """Combines the equal messages of all processes, with the median and maximum of each duration in milliseconds."""
    times: dict[str, list[tuple[float, str]]] = defaultdict(list)
    durations: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for time_s, host_name, message, fields in list_events(hosts):
        if start_s <= time_s < end_s and message != SAVE_MESSAGE:
            identifiers = re.findall(r" (?:until|revision|term|sequence|reason)=(\"[^\"]*\"|\S+)", fields)
            event = " ".join([re.sub(r"\b[0-9a-f]{16}\b|\d+", "N", message), *identifiers])
            times[event].append((time_s - hosts[0]["start_time"], host_name))
            for name, value, unit in re.findall(r" (\w+)=([\d.]+)(s|ms|µs|ns)\b", fields):
                durations[event][name].append(float(value) * MILLISECONDS_PER_UNIT[unit])
    print("\n   first    half     90%    last  count  last on")
    for event, entries in sorted(times.items(), key=lambda entry: min(entry[1])):
        entries.sort()
        quantiles = [entries[math.ceil(len(entries) * share) - 1][0] for share in (1e-9, 0.5, 0.9, 1)]
        fields = " ".join(f"{name}={median(values):.0f};{max(values):.0f}" for name, values in durations[event].items())
        print(
            *(f"{time_s:8.2f}" for time_s in quantiles), f"{len(entries):7}  {entries[-1][1]:9}{event} {fields}", sep=""
        )


def print_profile(hosts: list[Json], _start_s: float, _end_s: float) -> None:
    """Covers the period that was given to `prepare`."""
    profile: Counter[str] = sum((Counter(host["profile"]) for host in hosts), Counter())
    product_profile = Counter({key: cpu_ms for key, cpu_ms in profile.items() if key.startswith(("node/", "tap/"))})
    print(f"\nProfile of nodes and taps, {product_profile.total() / 1000:.1f} CPU-seconds")
    for key, cpu_ms in product_profile.most_common(PROFILE_ROW_COUNT):
        print(f"{100 * cpu_ms / product_profile.total():6.2f}%\t{key}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--from", dest="from_s", type=float, default=0, metavar="SECONDS", help="after the start")
    parser.add_argument("--until", dest="until_s", type=float, default=float("inf"), metavar="SECONDS")
    parser.add_argument("files", type=Path, nargs="+", metavar="HOST.json.xz")
    options = parser.parse_args()
    hosts = [json.loads(lzma.decompress(path.read_bytes())) for path in options.files]
    for print_section in (
        print_latencies,
        print_usage,
        print_shares,
        print_zone_traffic,
        print_timeline,
        print_profile,
    ):
        print_section(hosts, hosts[0]["start_time"] + options.from_s, hosts[0]["start_time"] + options.until_s)


if __name__ == "__main__":
    main()
