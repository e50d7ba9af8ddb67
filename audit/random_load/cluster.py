"""The processes of the random load, and its recorded requests.

Each process has its own group id, by which nftables identifies the connections that it opens.
"""

import itertools
import json
import os
import re
import subprocess
import threading
import time
from contextlib import nullcontext, suppress
from pathlib import Path
from random import Random
from typing import IO, Any

from expected_results import START_MS, TapRecord
from random_traffic import CSV_HEADER

from audit import client
from audit.random_load.records import (
    ROUND_SECONDS,
    TAPS,
    build_rules,
    generate_rounds,
)
from audit.supervisor import Service, Supervisor
from audit.totals import HOUR_MS, Json

BASE_PORT = 4000
# The watermarks of the live taps close the first hour after this many seconds. `--until` closes the later hours.
FIRST_CLOSE_SECONDS = 45
CLIENT_GROUP = 3000
TAP_GROUPS = {"file1": 3001, "file2": 3002, "watch": 3003, "stdin": 3004, "udp-0": 3005, "udp-1": 3006, "udp": 3007}
TAP_GROUPS |= {"router-0": 3008, "router-1": 3009}
ROUTER_EXTRA_DELAY = 30


class LoadCluster(Supervisor):
    def __init__(self, directory: Path, binary: Path, seed: int, duration: int, fault_names: list[str]) -> None:
        super().__init__(directory / "load.jsonl")
        self.directory, self.binary, self.seed, self.fault_names = directory, str(binary), seed, fault_names
        self.random = Random(seed)
        # They are written at the end of the run, because their outcomes are added later.
        self.operations: list[Json] = []
        self.firewall_rules: dict[int, list[str]] = {}
        self.stop_event, self.reader_stop_event = threading.Event(), threading.Event()
        self.identifiers = itertools.count(1)
        self.environment = {**os.environ, "SPLITPATH_CLUSTER": "cluster/client.toml", "SPLITPATH_LOG": "warn"}
        self.nodes = list(range(1, self.random.choice([3, 4, 5, 5]) + 1))
        self.next_node = len(self.nodes) + 1
        self.round_count = duration // ROUND_SECONDS // 6 * 6
        self.rounds = generate_rounds(self.random, self.round_count)
        self.stdin_lock = threading.RLock()
        self.stdin_chunks: list[bytes] = []
        # `corrections cancel` cannot name its correction, so nothing else may start one meanwhile.
        self.has_cancellations = seed % 2 == 1
        self.withdrawal_lock = threading.Lock() if self.has_cancellations else nullcontext()
        self.udp_queue: list[TapRecord] = []
        self.router_records: list[tuple[int, int, int]] = []
        self.last_fault_times: dict[str, float] = {}
        self.deadline = time.time() + duration + 240
        self.seen_versions: list[tuple[str, int]] = []
        self.mismatch_counts = dict.fromkeys(TAPS, 0)
        self.token = ""

    # Recording

    def record_operation(self, kind: str, **fields: Any) -> Json:
        operation = client.create_operation(kind, **fields)
        self.operations.append(operation)
        return operation

    def run_command(
        self,
        kind: str,
        *arguments: object,
        timeout: float = 150,
        group: int = CLIENT_GROUP,
        node: int | None = None,
        stdin: IO[bytes] | None = None,
        **fields: Any,
    ) -> Json:
        environment = self.environment | ({"SPLITPATH_CLUSTER": f"cluster/client-{node}.toml"} if node else {})
        options = {"cwd": self.directory, "env": environment, "group": group, "stdin": stdin or subprocess.DEVNULL}
        operation = self.record_operation(kind, node=node, **fields)
        return client.run_command(operation, [self.binary, *map(str, arguments)], timeout, **options)

    def retry_command(self, kind: str, *arguments: object, **fields: Any) -> Json:
        while not (operation := self.run_command(kind, *arguments, **fields))["ok"]:
            if re.search("refused, because|is past retention", operation["error"]) or time.time() > self.deadline:
                break
            time.sleep(1)
        return operation

    def send_request(
        self,
        kind: str,
        node: int,
        method: str,
        path: str,
        body: Json | None = None,
        token: str | None = None,
        timeout: float = 140,
        **fields: Any,
    ) -> Json:
        token = token or (None if method == "GET" else self.token)
        http_client = client.HttpClient(f"http://127.0.0.1:{self.get_port(node) + 1}", token)
        return http_client.send_request(self.record_operation(kind, node=node, **fields), method, path, timeout, body)

    def read_any(
        self, random: Random, kind: str, path: str, *arguments: object, node: int | None = None, **fields: Any
    ) -> Json:
        node = node or random.choice(self.nodes)
        if random.random() < 0.75:
            return self.send_request(kind, node, "GET", path, timeout=30, **fields)
        return self.run_command(kind, *arguments, "--format", "json", node=node, **fields)

    def get_status(self) -> Json:
        result = self.run_command("status", "status", "--format", "json", timeout=30)
        return json.loads(result["body"]) if result["ok"] else {}

    # Processes

    def get_port(self, node: int) -> int:
        return BASE_PORT + 4 * (node - 1)

    def get_process(self, name: str) -> subprocess.Popen[bytes]:
        if not (process := self.services[name].process):
            raise LookupError(f"the process {name} is stopped")
        return process

    def start_process(self, name: str, group: int, *arguments: object, stdin: int = subprocess.DEVNULL) -> None:
        environment = self.environment | {"SPLITPATH_LOG": "splitpath=info"}
        options = {"cwd": self.directory, "env": environment, "group": group, "stdin": stdin}
        log_path = self.directory / f"{name}.log"
        self.services[name] = Service([self.binary, *map(str, arguments)], log_path, log_path, options)
        self.start_processes(name)

    def start_node(self, node: int) -> None:
        self.start_process(f"node-{node}", 2000 + node, "node", "--config", f"cluster/node-{node}.toml")

    def start_live_tap(self, name: str, has_spool: bool = True) -> None:
        options = {"watch": ["--watch", "watched"], "stdin": ["--stdin"]}.get(name)
        if not options:
            options = ["--standby", "--listen-udp", f"127.0.0.1:{BASE_PORT + 190 + TAP_GROUPS[name] - 3005}"]
            options += ["--field", "direction=61"]
        max_delay = self.max_delay + ROUTER_EXTRA_DELAY * name.startswith("router")
        options += ["--spool-dir", f"spool-{name}", "--max-delay", f"{max_delay}s", "--max-extra-delay", "0"]
        stdin = subprocess.PIPE if name == "stdin" else subprocess.DEVNULL
        self.start_process(name, TAP_GROUPS[name], "tap", "--name", name.split("-")[0], *options, stdin=stdin)
        if name == "stdin":
            lines = dict.fromkeys(b"".join(self.stdin_chunks[-3 * has_spool :]).splitlines(keepends=True))
            self.write_stdin(b"".join([CSV_HEADER.encode(), b"\n", *lines]))
            time.sleep(1)

    def write_stdin(self, content: bytes) -> None:
        pipe = self.get_process("stdin").stdin
        assert pipe
        with suppress(BrokenPipeError):
            pipe.write(content)
            pipe.flush()

    def restart_exited_taps(self, random: Random) -> None:
        for name in ("watch", "stdin"):
            process = self.services[name].process
            if process and process.poll() is not None:
                with self.stdin_lock:
                    if self.services[name].process is process:
                        self.kill_processes(name)
                        self.start_live_tap(name)
        time.sleep(1)

    def write_client_files(self) -> None:
        for node in [None, *self.nodes]:
            addresses = [f"127.0.0.1:{self.get_port(other)}" for other in sorted(self.nodes, key=lambda n: n != node)]
            temporary = self.directory / "cluster/client.tmp"
            temporary.write_text(f'nodes = {json.dumps(addresses)}\ncredential = "client.pem"\n')
            temporary.rename(self.directory / "cluster" / (f"client-{node}.toml" if node else "client.toml"))
        seeds = json.dumps([f"127.0.0.1:{self.get_port(node)}" for node in self.nodes])
        for node in self.nodes:
            path = self.directory / f"cluster/node-{node}.toml"
            path.write_text(
                f'name = "node-{node}"\naddress = "127.0.0.1:{self.get_port(node)}"\n'
                f'http_address = "127.0.0.1:{self.get_port(node) + 1}"\ncredential = "node-{node}.pem"\n'
                f'data_directory = "node-{node}"\nseeds = {seeds}\ncompute_threads = {1 + node % 2}\n'
                + f'zone = "zone-{node % 3}"\n' * (self.seed % 3 == 0)
                + self.engine
            )

    def start_cluster(self) -> None:
        (self.directory / "watched").mkdir(parents=True)
        (self.directory / "rules-0.toml").write_text(build_rules(0))
        self.apply_firewall([])
        options = [
            "--nodes",
            len(self.nodes),
            "--taps",
            ",".join([*TAPS, "router", "outlier", "silent"]),
            "--base-port",
            BASE_PORT,
        ]
        result = self.run_command(
            "setup", "cluster", "up", "--data-dir", "cluster", "--rules", "rules-0.toml", *options
        )
        assert result["ok"], result["error"]
        self.run_command("setup", "cluster", "down", "--data-dir", "cluster")
        choices = {
            "step_bytes": [512, 4096, 65_536],
            "checkpoint_bytes": [10_000, 100_000],
            "commit_bytes": [5000, 50_000],
        }
        self.engine = "[engine]\n" + f"correction_interval_ms = {self.random.choice([100, 300, 1000])}\n"
        for name, values in choices.items():
            self.engine += f"{name} = {self.random.choice(values)}\n" * (self.random.random() < 0.7)
        self.engine += os.environ.get("AUDIT_ENGINE_SETTING", "") + "\n"
        self.write_client_files()
        for node in self.nodes:
            self.start_node(node)
        result = self.retry_command("setup", "credential", "token", "--role", "admin", "--name", "load")
        self.token = result["body"].strip()
        for tap in ("outlier", "silent"):
            self.retry_command("setup", "taps", "retire", tap)
        for link in ("file1", "file2"):
            self.retry_command(
                "write", "contracts", "set", link, "--currency", "USD", "--price", 1, key=f"price/{link}", value=1
            )
            self.retry_command("write", "links", "set-capacity", "1T", link, key=f"capacity/{link}", value=10**12)
        self.record_operation(
            "write", key="rules", value=0, ok=True, end=time.time(), code=0, request="initial", error=""
        )
        next(self.identifiers)
        self.start_time = time.time()
        self.max_delay = int(self.start_time + FIRST_CLOSE_SECONDS - (START_MS + HOUR_MS + 30_000) / 1000)
        self.record_operation(
            "settings", start_ms=START_MS, max_delay=self.max_delay, engine=self.engine, nodes=len(self.nodes)
        )
        # The router's export times are those of the wall clock. Without this, all its intervals would be marked.
        declaration = f"export_delay={self.max_delay + 2 * ROUTER_EXTRA_DELAY}s"
        self.retry_command(
            "setup", "exporters", "set", "--link", "router", "--exporter", "127.0.0.1", "--value", declaration
        )
        for name in ("watch", "udp-0", "udp-1", "router-0", "router-1", "stdin"):
            self.start_live_tap(name)

    def apply_firewall(self, own_rules: list[str]) -> None:
        """Replaces the rules of the calling thread."""
        self.firewall_rules[threading.get_ident()] = own_rules
        rules = [rule for rules in list(self.firewall_rules.values()) for rule in rules]
        groups = [*range(2001, 2040), CLIENT_GROUP, *TAP_GROUPS.values()]
        marks = "\n".join(f"ct state new meta skgid {group} ct mark set {group}" for group in groups)
        text = (
            f"flush ruleset\ntable inet faults {{\nchain output {{ type filter hook output priority 0;\n{marks}\n}}\n"
        )
        text += "chain input { type filter hook input priority 0;\n" + "\n".join(rules) + "\n}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=text.encode(), check=True)
