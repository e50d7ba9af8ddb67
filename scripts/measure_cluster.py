"""Runs `splitpath bench` on separate hosts, with scheduled faults and with probes of each host.

`prepare` takes the traffic options of `splitpath bench` after `--`, and writes a site directory. Copy that to
every host, and start `run` on all of them with one --start-time. The first tap's host fetches the other taps' results
over HTTP, and writes summary.json. Each `run` stops at SIGTERM, and leaves its measurements for analyze_cluster.py.
"""

import argparse
import functools
import json
import lzma
import math
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from datetime import datetime
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from analyze_cluster import MILLISECONDS_PER_UNIT
from host_probes import HostProbes, Json

LOG_FILTER = "splitpath=info,splitpath_engine=debug,splitpath_archive=debug,splitpath_tap::sender=debug"
TAP_LEAD_S = 10
ZONE_LOOKUP_LEAD_S = 15
PAUSE_S = 0.7
EXPORTER_MOVE_LEAD_S = 3
PROFILE_FREQUENCY = 499
SLICE_S = 30
HOUR_S = 3600
FETCH_LINE = re.compile(r'(?m)^(\S+Z) .* until="(\S+)" is_replay=false input_bytes=[1-9].* elapsed=([\d.]+)(\w+)$')


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


def get_host(node: str) -> str:
    return node.partition(":")[0]


def parse_event(text: str) -> tuple[str, float]:
    node, _, seconds = text.partition("@")
    return node, float(seconds)


def parse_period(text: str) -> tuple[float, float]:
    start_s, end_s = text.split("..")
    return float(start_s), float(end_s)


def prepare_site(options: argparse.Namespace) -> None:
    site: Path = options.site
    zones = {node: zone for node, _, zone in (text.partition("@") for text in options.nodes)}
    options.nodes = list(zones)
    taps = run_command(options.binary, "bench", "prepare", "--output-dir", site, *options.traffic).strip().split(",")
    home_nodes = options.nodes[options.nodes_without_tap :]
    tap_nodes = {tap: home_nodes[index * len(home_nodes) // len(taps)] for index, tap in enumerate(taps)}
    command = [options.binary, "provision", "--output-dir", site, "--rules", site / "rules.toml", "--data-dir=data"]
    command += ["--taps", ",".join(f"{tap}@{node}" for tap, node in tap_nodes.items())]
    nodes = [*options.nodes, *dict(options.add)]
    for provisioned_nodes in (options.nodes, nodes):
        hosts = [f"{node}@{zones[node]}" if zones.get(node) else node for node in provisioned_nodes]
        run_command(*command, "--hosts", ",".join(hosts))
    (site / "hosts" / options.nodes[0] / "data").mkdir(exist_ok=True)
    (site / "hosts" / options.nodes[0] / "data/create-cluster").touch()
    for path in site.glob("hosts/*/node.toml"):
        path.write_text(path.read_text().replace("[engine]", "\n".join(["[engine]", *options.engine])))
    for path in site.glob("hosts/*/tap-*.toml") if options.tap_hosts else []:
        path.write_text(re.sub(r"(?m)^home_node =.*$", "", path.read_text()))
    tap_hosts = options.tap_hosts or list(map(get_host, tap_nodes.values()))
    cores = {node: list(map(get_host, nodes[:index])).count(get_host(node)) for index, node in enumerate(nodes)}
    cores |= {tap: cores[node] for tap, node in tap_nodes.items() if not options.tap_hosts}
    plan = {
        "cores": cores if options.one_core_each else {},
        "product_cores": options.product_cores,
        "fine_period": options.fine_samples,
        "profile_period": options.profile,
        "nodes": nodes,
        "zones": {get_host(node): zone for node, zone in zones.items()},
        "tap_hosts": {tap: tap_hosts[index % len(tap_hosts)] for index, tap in enumerate(taps)},
        "add_times": dict(options.add),
        "kill_times": dict(options.kill),
        "restart_delay": options.restart_delay,
        "pause_interval": options.pause_interval,
        "is_backlog": options.backlog,
    }
    (site / "plan.json").write_text(json.dumps(plan))


class HostRun:
    """The nodes and taps of one host."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.plan: Json = json.loads((options.site / "plan.json").read_text())
        self.result_directory: Path = options.data_dir / "results"
        self.processes: list[subprocess.Popen[bytes]] = []
        # The Unix time at which each tap saved the watermark that closes the first hour.
        self.closing_times: dict[str, float] = {}
        # CPU milliseconds by thread, mode and function, separated by tabs.
        self.profile: dict[str, float] = defaultdict(float)
        cores = sorted(os.sched_getaffinity(0))
        count = self.plan["product_cores"]
        self.product_cores, self.other_cores = (cores[:count], cores[count:]) if count else (cores, cores)

    def sleep_until(self, seconds_from_start: float) -> None:
        time.sleep(max(0, self.options.start_time + seconds_from_start - time.time()))

    def start_process(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        command = list(map(str, [self.options.binary, *arguments]))
        cores = [self.plan["cores"][name]] if name in self.plan["cores"] else self.product_cores
        command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
        with (self.options.data_dir / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, "SPLITPATH_LOG": LOG_FILTER})
        self.processes.append(process)
        return process

    def read_log(self, name: str) -> str:
        return Path(self.options.data_dir, f"{name}.log").read_text()

    def is_leader(self, node: str) -> bool:
        """Assumes that `node` has not lost an election since it won one."""
        return "this node is the leader" in self.read_log(node)

    def is_in_leader_zone(self, node: str) -> bool:
        status = run_command(
            self.options.binary, "status", "--cluster", self.options.site / "client.toml", "--format=json"
        )
        members = json.loads(status)["nodes"]
        zone = next(member["zone"] for member in members if member["role"] == "leader")
        return any(member["name"] == node and member["zone"] == zone for member in members)

    def wait_for_close_estimate(self, node: str, lead_s: float) -> float:
        """Returns the second of the run at which the first hour should close, over `lead_s` before it.

        Taps choose the delay of their watermarks, so this extrapolates from the time at which a step was planned.
        """
        while True:
            for logged_at, until, elapsed, unit in FETCH_LINE.findall(self.read_log(node)):
                remaining_s = (SLICE_S - datetime.fromisoformat(until).timestamp()) % HOUR_S
                if remaining_s <= math.ceil(lead_s / SLICE_S) * SLICE_S:
                    elapsed_s = float(elapsed) * MILLISECONDS_PER_UNIT[unit] / 1000
                    return float(
                        datetime.fromisoformat(logged_at).timestamp()
                        - elapsed_s
                        + remaining_s
                        - self.options.start_time
                    )
            time.sleep(1)

    def run_node(self, node: str) -> None:
        directory = shutil.copytree(self.options.site / "hosts" / node, self.options.data_dir / node)
        start_node = functools.partial(self.start_process, node, "node", "--config", directory / "node.toml")
        if node in self.plan["add_times"]:
            self.sleep_until(self.plan["add_times"][node])
        process = start_node()
        for target, seconds in sorted(self.plan["kill_times"].items(), key=lambda event: event[1]):
            if seconds < 0:
                seconds += self.wait_for_close_estimate(node, ZONE_LOOKUP_LEAD_S - seconds)
            self.sleep_until(seconds - ZONE_LOOKUP_LEAD_S)
            is_zone_killed = target == "leader-zone" and self.is_in_leader_zone(node)
            self.sleep_until(seconds)
            if target == node or is_zone_killed or (target == "leader" and self.is_leader(node)):
                process.kill()
                print(f"killed {node} after {seconds} s", flush=True)
                if self.plan["restart_delay"] is not None:
                    time.sleep(self.plan["restart_delay"])
                    process = start_node()
        while self.plan["pause_interval"]:
            time.sleep(random.uniform(0, 2 * self.plan["pause_interval"]))
            process.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_S)
            process.send_signal(signal.SIGCONT)

    def run_tap(self, tap: str) -> None:
        site = self.options.site
        arguments = ["--cluster", next(site.glob(f"hosts/*/tap-{tap}.toml")), "--name", tap]
        arguments += ["--workload", site / "workload.toml", "--result", self.options.data_dir / f"{tap}.json"]
        if self.plan["is_backlog"]:
            self.sleep_until(0)
        else:
            self.sleep_until(-TAP_LEAD_S)
            arguments += ["--real-time-from", self.options.start_time * 1000]
        process = self.start_process(tap, "bench", "tap", *arguments)
        if self.plan["product_cores"]:
            # The exporter has started its tap by then, which keeps the product's cores.
            self.sleep_until(-EXPORTER_MOVE_LEAD_S)
            run_command("taskset", "--all-tasks", "--cpu-list", "-p", ",".join(map(str, self.other_cores)), process.pid)
        status = process.wait()
        if status != 0:
            raise RuntimeError(f"tap {tap} has exit status {status}")
        result = json.loads((self.options.data_dir / f"{tap}.json").read_text())
        self.closing_times[tap] = result["closed_at_ms"] / 1000
        (self.options.data_dir / f"{tap}.json").rename(self.result_directory / f"{tap}.json")
        if tap == next(iter(self.plan["tap_hosts"])):
            self.write_summary()

    def record_profile(self, probes: HostProbes) -> None:
        start_s, end_s = self.plan["profile_period"]
        path = self.options.data_dir / "perf.data"
        self.sleep_until(start_s)
        command = ["perf", "record", "-qaN", "-e", "cpu-clock", "-F", PROFILE_FREQUENCY, "-o", path]
        run_command(*command, "sleep", end_s - start_s)
        samples = run_command("perf", "script", "-i", path, "-F", "comm,pid,ip,sym")
        for name, process_id, address, symbol in re.findall(r"(?m)^ *(.+?) +(\d+) +([0-9a-f]+) (.*)$", samples):
            role = probes.roles.get(process_id, "other")
            mode = "kernel" if int(address, 16) >> 63 else "user"
            self.profile[f"{role}/{name}\t{mode}\t{symbol}"] += 1000 / PROFILE_FREQUENCY

    def write_summary(self) -> None:
        opener = build_opener(ProxyHandler({}))
        paths = []
        for tap, host in self.plan["tap_hosts"].items():
            path = self.options.data_dir / f"{tap}.json"
            paths.append(path)
            while not path.exists():
                try:
                    path.write_bytes(opener.open(f"http://{host}:{self.options.port}/{tap}.json", timeout=10).read())
                except OSError:
                    time.sleep(1)
        command = [self.options.binary, "bench", "summarize", "--cluster", self.options.site / "client.toml"]
        with (self.options.output_dir / "summary.json").open("w") as output:
            subprocess.run([*command, "--format=json", *paths], stdout=output, check=True)

    def write_measurements(self, probes: HostProbes) -> None:
        measurements = {
            "start_time": self.options.start_time,
            "host": self.options.host,
            "address": socket.gethostbyname(self.options.host),
            "zone": self.plan["zones"].get(self.options.host, ""),
            "processor": re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[:1],
            "product_core_count": len(self.product_cores),
            "profile": self.profile,
            "closing_times": self.closing_times,
            "latencies": probes.latencies,
            "samples": probes.samples,
            "logs": {path.stem: path.read_text() for path in self.options.data_dir.glob("*.log")},
        }
        content = lzma.compress(json.dumps(measurements).encode(), preset=4)
        (self.options.output_dir / f"{self.options.host}.json.xz").write_bytes(content)

    def run_until_stopped(self) -> None:
        def start_thread(target: Callable[..., None], *arguments: object) -> None:
            threading.Thread(target=target, args=arguments, daemon=True).start()

        os.sched_setaffinity(0, self.other_cores)
        stop_request = threading.Event()
        signal.signal(signal.SIGTERM, lambda *_: stop_request.set())
        self.result_directory.mkdir(parents=True)
        self.options.output_dir.mkdir(parents=True, exist_ok=True)
        handler = functools.partial(SimpleHTTPRequestHandler, directory=str(self.result_directory))
        start_thread(ThreadingHTTPServer(("", self.options.port), handler).serve_forever)
        node_hosts = list(dict.fromkeys(map(get_host, self.plan["nodes"])))
        hosts = [*node_hosts, *self.plan["tap_hosts"].values()]
        peer = node_hosts[(hosts.index(self.options.host) + 1) % len(node_hosts)]
        fine_start_s, fine_end_s = (self.options.start_time + seconds for seconds in self.plan["fine_period"])
        probes = HostProbes(self.options.data_dir, (peer, self.options.port + 1), (fine_start_s, fine_end_s))
        if self.plan["profile_period"]:
            start_thread(self.record_profile, probes)
        for node in self.plan["nodes"]:
            if get_host(node) == self.options.host:
                start_thread(self.run_node, node)
        for tap, host in self.plan["tap_hosts"].items():
            if host == self.options.host:
                start_thread(self.run_tap, tap)
        try:
            stop_request.wait(self.options.timeout)
        finally:
            for process in self.processes:
                process.kill()
        self.write_measurements(probes)


def main() -> None:
    def split_list(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="splitpath")
    parser.add_argument("--site", type=Path, required=True, help="the configuration and credentials of all hosts")
    commands = parser.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare")
    prepare.add_argument("--nodes", type=split_list, required=True, metavar="HOST[:PORT][@ZONE],...")
    prepare.add_argument("--nodes-without-tap", type=int, default=0, metavar="N", help="the first N nodes get no tap")
    prepare.add_argument("--tap-hosts", type=split_list, metavar="HOST,...", help="default: the hosts of the nodes")
    prepare.add_argument("--one-core-each", action="store_true", help="pin each node and its taps to their own core")
    prepare.add_argument(
        "--product-cores", type=int, metavar="N", help="pin nodes and taps to N cores, and live exporters to the others"
    )
    period: Json = {"type": parse_period, "metavar": "SECONDS..SECONDS"}
    prepare.add_argument("--fine-samples", **period, default=(0, 0), help="sample the hosts ten times per second")
    prepare.add_argument("--profile", **period, help="run `perf record` on every host")
    event: Json = {"type": parse_event, "action": "append", "default": [], "metavar": "NODE@SECONDS"}
    prepare.add_argument("--add", **event, help="start a further node")
    prepare.add_argument(
        "--kill",
        **event,
        help="NODE may be `leader`, or `leader-zone` for all nodes of its zone; "
        "negative SECONDS count from the first hour's last watermark",
    )
    prepare.add_argument("--restart-delay", type=float, metavar="SECONDS", help="default: killed nodes stay down")
    prepare.add_argument("--pause-interval", type=float, metavar="SECONDS", help="pause each node, so that taps hedge")
    prepare.add_argument("--backlog", action="store_true", help="send as fast as the nodes save")
    prepare.add_argument("--engine", action="append", default=[], metavar="KEY=VALUE", help="a setting of all nodes")
    prepare.add_argument("traffic", nargs="*")
    run = commands.add_parser("run")
    run.add_argument("--host", required=True, help="the name of this host, as given to `prepare`")
    run.add_argument("--start-time", type=int, required=True, help="Unix seconds, about 30 s from now")
    run.add_argument("--data-dir", type=Path, required=True, help="a new directory on the disk to measure")
    run.add_argument("--output-dir", type=Path, required=True)
    run.add_argument("--port", type=int, default=7300, help="serves the taps' results; the next port must be closed")
    run.add_argument("--timeout", type=float, default=7200, metavar="SECONDS")
    options = parser.parse_args()
    if options.command == "prepare":
        prepare_site(options)
    else:
        HostRun(options).run_until_stopped()


if __name__ == "__main__":
    main()
