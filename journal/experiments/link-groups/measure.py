"""Prints the CPU time per record of one live tap with many links, and checks each link's bytes.

Needs $SPLITPATH_BINARY, and $SENDER, which is a build of send.c.
"""

import argparse
import os
import subprocess
import sys
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3] / "faults/sizes"))
from limits_support import build_rules, open_cluster
from many_links_load import LiveLoad


def read_thread_times(pid: int) -> Counter[str]:
    times: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        times[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0])
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"links": 100, "rate": 10**6, "seconds": 30, "warmup": 20, "domains": 4, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--check", action="store_true")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:-2])
    with open_cluster(arguments.links) as cluster:
        cluster.create_nodes(build_rules(50), memory_mib=2048, disk_mib=4000)
        load = LiveLoad(cluster, router_count=1, domain_count=1)
        load.start_tap(["taskset", "--cpu-list", f"{cores[-2]},{cores[-1]}"])
        try:
            values = (
                load.port,
                arguments.rate,
                arguments.seconds,
                arguments.links,
                arguments.domains,
                24,
                arguments.seed,
            )
            sender = subprocess.Popen([os.environ["SENDER"], *map(str, values)], stdout=subprocess.PIPE)
            time.sleep(arguments.warmup)
            first_times, duration = read_thread_times(load.tap.pid), arguments.seconds - arguments.warmup - 1
            time.sleep(duration)
            times = read_thread_times(load.tap.pid) - first_times
            costs = {name: round(value / duration / arguments.rate) for name, value in times.items()}
            taps = cluster.query_json("status")["taps"]
            lag = time.time() - 20 - min(datetime.fromisoformat(tap["watermark"]).timestamp() for tap in taps)
            print(f"{arguments.links} links: {sum(costs.values())} ns {costs}, lag {lag:.0f} s,", end=" ")
            print(load.get_tap_memory_mib(), "MiB", flush=True)
            expected = list(map(int, sender.communicate()[0].split()))
            if arguments.check:
                traffic = load.close_hours()
                actual = {row["link"]: row["bytes"] for row in traffic["rows"]}
                is_exact = [actual.get(link) for link in cluster.links] == expected
                print(f"exact: {is_exact}, partial intervals: {traffic['range']['partial_sample_count']}")
        finally:
            load.tap.kill()
            load.tap.wait()


if __name__ == "__main__":
    main()
