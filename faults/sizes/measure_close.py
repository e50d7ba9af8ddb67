"""Prints the time from the last watermark to the report of a dense hour. Needs $SPLITPATH_BINARY and six cores.

The hour arrives in the order of live input: its first 11 intervals, the last one, its last slice, and the closing
watermarks.
"""

import argparse
import itertools
import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from limits_support import HOUR, START, Cluster, build_rules, format_time, open_cluster, print_progress

APPLICATION_COUNT = 3500
LAST_INTERVAL = START + HOUR - 300
HEADER = "start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes,packets,direction\n"


def format_prefix(network_index: int) -> str:
    return f"20.{network_index >> 8}.{network_index & 255}"


def write_connections(path: Path, link_index: int, times: range, arguments: argparse.Namespace) -> int:
    """Writes connections that last for `times`, to all applications and networks. Returns the total bytes."""
    generator = random.Random(f"{arguments.seed} {link_index} {times}")
    prefix, total_bytes = f"{times.start},{times.stop - 1},6", 0
    with path.open("w") as file:
        file.write(HEADER)
        for index in range(arguments.connections):
            network_index = index % max(arguments.networks, 1)
            client, server = f"10.0.{link_index}.1", f"{format_prefix(network_index)}.1"
            client_port, port = 20000 + index, 1000 + index % APPLICATION_COUNT
            size = int(len(times) * 3e8 / (network_index + index + 1) * (0.5 + generator.random()))
            total_bytes += size + size // 20
            file.write(
                f"{prefix},{client},{server},{client_port},{port},{size // 20},{size // 2000},out\n"
                f"{prefix},{server},{client},{port},{client_port},{size},{size // 1200},in\n"
            )
    return total_bytes


def pin_nodes(cluster: Cluster) -> None:
    """Restarts the nodes with two cores each."""
    cores = sorted(os.sched_getaffinity(0))
    cluster.stop_nodes()
    for path in cluster.directory.glob("cluster/node-*.toml"):
        path.write_text("compute_threads = 2\n" + re.sub(r"(?m)^compute_threads.*", "", path.read_text()))
    cluster.start_nodes()
    for index in range(cluster.node_count):
        for thread in Path(f"/proc/{cluster.get_node_pid(index + 1)}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cores[2 * index : 2 * index + 2])


def wait_until_idle(cluster: Cluster) -> None:
    """Returns once the nodes together have used under 0.3 s of CPU in 3 s."""

    def read_cpu_ticks() -> int:
        pids = [cluster.get_node_pid(index + 1) for index in range(cluster.node_count)]
        return sum(sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) for pid in pids)

    previous_ticks = -1000
    while (ticks := read_cpu_ticks()) - previous_ticks > 30:
        previous_ticks = ticks
        time.sleep(3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--links", type=int, default=100)
    parser.add_argument("--networks", type=int, default=0, help="0 imports no table")
    parser.add_argument("--connections", type=int, default=APPLICATION_COUNT, help="on each link")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--unprepared", action="store_true", help="sums the whole last interval at the close")
    arguments = parser.parse_args()
    with open_cluster(arguments.links) as cluster:
        interval_ms = 3_600_000 if arguments.unprepared else 1
        cluster.create_nodes(
            build_rules(APPLICATION_COUNT), memory_mib=4096, disk_mib=4000, commit_interval_ms=interval_ms
        )
        pin_nodes(cluster)
        if arguments.networks:
            rows = (f"{format_prefix(index)}.0/24,{1 + index}\n" for index in range(arguments.networks))
            (cluster.directory / "table.csv").write_text("prefix,as\n" + "".join(rows))
            cluster.run_command("networks", "import", "table.csv", "--from", format_time(START))

        def send_watermarks(links: list[str], until: int) -> None:
            with ThreadPoolExecutor(6) as pool:
                list(pool.map(lambda name: cluster.run_command("tap", "--name", name, "--until", until), links))

        def send_connections(times: range) -> int:
            return cluster.send_files(lambda path, index: write_connections(path, index, times, arguments), times.start)

        boundaries = [START, LAST_INTERVAL, START + HOUR - 30, START + HOUR]
        total_bytes = sum(send_connections(range(*times)) for times in itertools.pairwise(boundaries))
        send_watermarks(cluster.links, START + HOUR)
        cluster.wait_until_published()
        wait_until_idle(cluster)
        send_watermarks(cluster.links[1:], START + HOUR + 30)
        wait_until_idle(cluster)
        send_watermarks(cluster.links[:1], START + HOUR + 30)
        started_at = time.monotonic()
        while not (reports := cluster.query_json("report")):
            time.sleep(0.02)
        print_progress(f"last watermark to report: {time.monotonic() - started_at:.2f} s")
        assert reports[0]["total_bytes"] == total_bytes
        for path in cluster.directory.glob("cluster/**/*.log"):
            print(*re.findall(r"(?:published|staged|summed a span) .*", path.read_text())[-3:], sep="\n", end="")
        print(f"\npeak memory: {cluster.get_memory_mib()} MiB, files: {cluster.list_publication_mib()} MiB")
        groupings = ["link,application", "link"] + ["remote-as"] * bool(arguments.networks)
        for grouping in groupings:
            started_at = time.monotonic()
            options = ["--from", START, "--to", START + HOUR, "--step", "5m", "--link", cluster.links[0]]
            cluster.query_json("traffic", *options, "--group-by", grouping)
            print(f"one link's traffic by interval and {grouping}: {time.monotonic() - started_at:.2f} s")


if __name__ == "__main__":
    main()
