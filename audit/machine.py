"""One machine's part of a scenario. The current directory must be that machine's copy of the deployment."""

import json
import logging
import multiprocessing
import os
import random
import re
import shutil
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

from audit import relay
from audit.client import HttpClient, create_operation, find_credential_id, list_grouping_commands, record_command
from audit.deployment import read_deployment
from audit.history import append_event, append_operation, get_time_ms
from audit.probes import PROBE_TAPS
from audit.router import ROUTER_TAP_OPTIONS, ROUTER_TAPS, Routers
from audit.scenarios import HOURS, STDIN_DECLARATION, WATCHED_LINK
from audit.supervisor import Service, Supervisor
from audit.workload import LIVE_WORKLOAD_FILE_NAME

AUDIT_COMMAND = [sys.executable, "-m", "audit"]
COMMAND_TIMEOUT_S = 60
# From the exporters' end until the taps must have saved everything.
DRAIN_TIME_S = 15
# The cluster has finished when it has shown no work for this long. That is above the wait before a correction.
IDLE_TIME_S = 15
BACKLOG_TIMEOUT_S = 600
RUN_TIMEOUT_S = 800
BUSY_PROCESS_COUNT = 24
HTTP_PORT = 7401
CONNECT_TIMEOUT_S = 0.5
# These steps affect other users of the machine, or of its file system.
MACHINE_ACTIONS = ("step_clock", "saturate_cpu")
DISK_ACTIONS = ("fill_disk", "free_disk")


def start_child(function: Callable[..., object], *arguments: object) -> multiprocessing.Process:
    process = multiprocessing.Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def is_reachable(host: str) -> bool:
    try:
        with suppress(ConnectionRefusedError):
            socket.create_connection((host, HTTP_PORT), CONNECT_TIMEOUT_S).close()
    except OSError:
        return False
    return True


class Machine(Supervisor):
    def __init__(
        self,
        index: int,
        binary: Path,
        data_directory: Path,
        output_directory: Path,
        start_time_s: int,
        skipped_actions: Collection[str],
    ) -> None:
        self.deployment = read_deployment(Path())
        self.host = self.deployment.hosts[index]
        super().__init__(output_directory / f"machine-{index}.jsonl")
        self.index = index
        self.new_binary = binary
        self.data_directory = data_directory
        self.output_directory = output_directory
        self.start_time_s = start_time_s
        self.origin_s = time.monotonic() + start_time_s - time.time()
        self.skipped_actions = skipped_actions
        self.revoked_token = ""
        self.host_directory = Path("hosts", self.host).absolute()
        self.binary = self.host_directory / "splitpath"
        self.command_executor = ThreadPoolExecutor(1)

    def get_elapsed_s(self) -> float:
        return time.monotonic() - self.origin_s

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0, time_s - self.get_elapsed_s()))

    def get_saves_path(self, tap: str) -> Path:
        return self.output_directory / f"{tap}@{self.index}.jsonl"

    def list_local_taps(self) -> list[str]:
        taps = [*self.deployment.schedule.live_taps, *PROBE_TAPS]
        return [tap for tap in taps if self.host in self.deployment.list_tap_hosts(tap)]

    def add_service(self, name: str, command: list[str], stdout_path: Path | None = None) -> None:
        log_path = self.output_directory / f"{name}.log"
        self.services[name] = Service(command, stdout_path or log_path, log_path, is_finite=name in PROBE_TAPS)

    def add_tap(self, tap: str) -> None:
        schedule = self.deployment.schedule
        options = [f"--cluster={self.host_directory}/tap-{tap}.toml", f"--name={tap}"]
        if not (self.host_directory / f"tap-{tap}.toml").exists():
            options[0] = "--cluster=client.toml"
        if tap in PROBE_TAPS:
            options += [f"--binary={self.binary}", "--workload-dir=.", f"--start-time={self.start_time_s}"]
            options += [f"--history={self.output_directory / tap}.jsonl", f"--data-dir={self.data_directory / tap}"]
            options += [] if self.deployment.scenario.starts_with_previous_release else ["--repeat-input"]
            self.add_service(tap, [*AUDIT_COMMAND, "probe", *options])
            return
        options += [f"--max-delay={self.start_time_s * 1000 - schedule.start_ms + schedule.watermark_delay_ms}ms"]
        options += [f"--spool-dir={self.data_directory}/spool-{tap}", "--report-saves"]
        options += ROUTER_TAP_OPTIONS if tap in ROUTER_TAPS else ["--field=inspected=30000"]
        if tap == WATCHED_LINK:
            (self.data_directory / tap).mkdir(exist_ok=True)
            options += [f"--watch={self.data_directory / tap}"]
        else:
            port = self.deployment.get_relay_port(tap, self.host)
            options += [f"--listen-udp=127.0.0.1:{port}"] + ["--standby"] * self.deployment.scenario.has_standbys
            start_child(relay.deliver_datagrams, port, self.origin_s)
        self.add_service(f"tap-{tap}", [str(self.binary), "tap", *options], self.get_saves_path(tap))

    def export_link(self, tap: str) -> None:
        port = self.deployment.get_relay_port(tap)
        self.sleep_until(-3)
        if tap in ROUTER_TAPS:
            Routers(self.deployment.schedule).export_records(tap, port, self.start_time_s)
            return
        options = f"--workload {LIVE_WORKLOAD_FILE_NAME} --name {tap} --to 127.0.0.1:{port}"
        options += f" --real-time-from {self.start_time_s * 1000}"
        record_command(self.history_path, [str(self.new_binary), "bench", "export", *options.split()])

    def start_exporter(self, tap: str) -> multiprocessing.Process:
        port = self.deployment.get_relay_port(tap)
        if tap == WATCHED_LINK:
            start_child(relay.rotate_files, port, self.data_directory / tap)
        else:
            hosts = self.deployment.list_tap_hosts(tap)
            addresses = [(host, self.deployment.get_relay_port(tap, host)) for host in hosts]
            start_child(relay.replicate_stream, port, addresses, self.origin_s)
        return start_child(self.export_link, tap)

    def list_node_urls(self) -> list[str]:
        scheme = "http" if self.host.startswith("127.") else "https"
        return [f"{scheme}://{host}:{HTTP_PORT}" for host in self.deployment.hosts[:-1]]

    def start_reader(self) -> None:
        token = subprocess.check_output([self.binary, "credential", "token", "--name=audit"], text=True)
        os.environ["SPLITPATH_TOKEN"] = token.strip()
        options = [f"--binary={self.binary}", "--cluster=client.toml", "--ca-file=authority/ca.pem"]
        options += [f"--history={self.output_directory}/reader.jsonl"]
        options += ["--provisional-range", HOURS[0], HOURS[-1]]
        self.add_service("reader", [*AUDIT_COMMAND, "read", *options, "--", *self.list_node_urls()])
        self.start_processes("reader")

    def supervise_processes(self) -> None:
        while True:
            time.sleep(1)
            self.restart_failed_processes()

    def run_scenario(self, initial_binary: Path) -> None:
        """After a power loss, call it again: it then skips the steps of the past."""
        os.environ["SPLITPATH_CLUSTER"] = "client.toml"
        for directory in (self.data_directory, self.output_directory, self.host_directory):
            directory.mkdir(parents=True, exist_ok=True)
        with suppress(FileExistsError):
            self.binary.symlink_to(initial_binary)
            (self.host_directory / "volume").symlink_to(self.data_directory)
            if self.host == self.deployment.hosts[0]:
                (self.data_directory / "node").mkdir(exist_ok=True)
                (self.data_directory / "node/create-cluster").touch()
        hosts = self.deployment.hosts
        is_client = self.host == hosts[-1]
        steps = [step for step in self.deployment.scenario.steps if hosts[step.machine] == self.host]
        steps = sorted((step for step in steps if step.time_s > self.get_elapsed_s()), key=lambda step: step.time_s)
        if (self.host_directory / "node.toml").exists():
            self.add_service("node", [str(self.binary), "node", f"--config={self.host_directory}/node.toml"])
        for tap in self.list_local_taps():
            self.add_tap(tap)
        exporters = [self.start_exporter(tap) for tap in self.deployment.schedule.live_taps if is_client]
        try:
            self.start_processes(".*")
            if is_client:
                self.sleep_until(0)
                self.start_reader()
                if not self.deployment.scenario.starts_with_previous_release:
                    self.submit_command(*STDIN_DECLARATION.split())
            threading.Thread(target=self.supervise_processes, daemon=True).start()
            for step in steps:
                self.sleep_until(step.time_s)
                method_name, *arguments = step.action.split()
                if method_name not in self.skipped_actions:
                    logging.info("%.1f s: %s", self.get_elapsed_s(), step.action)
                    getattr(self, method_name)(*arguments)
            for exporter in exporters:
                exporter.join()
            if is_client:
                self.finish_run()
            else:
                self.sleep_until(RUN_TIMEOUT_S)
        finally:
            self.kill_processes(".*")
            self.record_log_errors(self.output_directory)

    def is_cluster_idle(self) -> bool:
        result = subprocess.run([self.binary, "status", "--format=json"], stdout=subprocess.PIPE, text=True)
        (self.output_directory / "status.json").write_text(result.stdout)
        status = json.loads(result.stdout or "{}")
        return status.get("published_until") == HOURS[-1] and status["is_caught_up"] and not status["correction"]

    def finish_run(self) -> None:
        schedule = self.deployment.schedule
        time.sleep(DRAIN_TIME_S)
        self.command_executor.shutdown()
        while any(self.data_directory.glob(f"{WATCHED_LINK}/*.ipfix")) and self.get_elapsed_s() < BACKLOG_TIMEOUT_S:
            time.sleep(1)
        self.stop_processes(f"tap-{WATCHED_LINK}")
        for tap in schedule.live_taps:
            if tap != WATCHED_LINK:
                # The tap is still running, so only the operator knows that its exporter has ended.
                self.run_command("exporters", "retire", "--link", tap, "127.0.0.1")
            self.run_command("tap", "--name", tap, "--until", str(schedule.get_watermark_ms(schedule.round_count)))
        busy_time_s = self.get_elapsed_s()
        while self.get_elapsed_s() < min(busy_time_s + IDLE_TIME_S, RUN_TIMEOUT_S - COMMAND_TIMEOUT_S):
            time.sleep(1)
            if not self.is_cluster_idle():
                busy_time_s = self.get_elapsed_s()
        for hour, next_hour in pairwise(HOURS):
            self.run_command("statement", "--from", hour, "--to", next_hour, "--format", "json")
        self.run_command("status", "--format", "json", kind="status")
        self.run_command("versions", "verify")
        feed = json.loads(self.run_command("versions", "feed", "--format", "json") or "{}")
        for publication in sorted({entry["publication"] for entry in feed.get("versions", [])}):
            for arguments in list_grouping_commands(HOURS[0], HOURS[-1], publication):
                self.run_command(*arguments, kind="grouping")
        logging.info("%.1f s: finished", self.get_elapsed_s())

    def run_command(self, *arguments: str, kind: str = "command") -> str:
        """Repeats a `splitpath` command until it succeeds, since it can meet a fault. Returns its output."""
        deadline_s = time.monotonic() + COMMAND_TIMEOUT_S
        while not (operation := record_command(self.history_path, [str(self.binary), *arguments], kind))["ok"]:
            if time.monotonic() > deadline_s:
                append_event(self.history_path, "ProcessFailed", name=" ".join(arguments[:3]), status=operation["code"])
                return ""
            time.sleep(2)
        logging.info("%.1f s: completed %s", self.get_elapsed_s(), arguments[:3])
        return str(operation["body"])

    def submit_command(self, *arguments: str) -> None:
        self.command_executor.submit(self.run_command, *arguments)

    def revoke_token(self) -> None:
        self.revoked_token = self.run_command("credential", "token", "--name", "revoked").strip()
        credential_id = find_credential_id(self.run_command("credential", "list"), "revoked")
        self.run_command("credential", "revoke", credential_id or "")

    def use_revoked_token(self) -> None:
        for url in self.list_node_urls():
            client = HttpClient(url, self.revoked_token, ssl.create_default_context(cafile="authority/ca.pem"))
            operation = create_operation("token_use", is_revoked=True)
            append_operation(self.history_path, client.send_request(operation, "GET", "/links", COMMAND_TIMEOUT_S))

    def resend_files(self, tap: str) -> None:
        self.submit_command("tap", "--name", tap, *map(str, (self.data_directory / tap).glob("input/*.csv")))

    def resend_watched_files(self) -> None:
        """Waits for the earlier commands, since a withdrawal is refused while files arrive, and is then repeated."""
        directory, copy_directory = self.data_directory / WATCHED_LINK, self.data_directory / "resent"
        # The relay deletes old files meanwhile.
        shutil.copytree(directory / "sent", copy_directory, copy_function=os.link)

        def move_files() -> None:
            for path in directory.glob("sent/*"):
                with suppress(FileNotFoundError):
                    path.rename(copy_directory / path.name)
            for path in sorted(copy_directory.iterdir()):
                (directory / "sent" / path.name).unlink(missing_ok=True)
                path.rename(directory / path.name)

        self.command_executor.submit(move_files)

    def change_membership(self, command: str) -> None:
        self.submit_command("nodes", command, self.host)

    def corrupt_files(self) -> None:
        """Overwrites 8 bytes of each segment, index, blob and publication of the running node."""
        for pattern in ("node/storage/*/*", "node/reports/*"):
            for path in self.data_directory.glob(pattern):
                with suppress(FileNotFoundError), path.open("r+b") as file:
                    file.seek(random.randint(0, max(0, file.seek(0, os.SEEK_END) - 8)))
                    file.write(random.randbytes(8))

    def restore_backup(self, *path: str) -> None:
        """Without `path`, restores the newest backup in the object store."""
        self.run_command(
            "restore", f"--config={self.host_directory}/node.toml", f"--current-time={int(time.time())}", *path
        )

    def upgrade_binary(self) -> None:
        temporary_path = self.binary.with_suffix(".tmp")
        temporary_path.symlink_to(self.new_binary)
        temporary_path.rename(self.binary)
        self.stop_processes("node|tap-.*")
        self.start_processes("node|tap-.*")

    def delete_data(self, pattern: str) -> None:
        for path in self.data_directory.iterdir():
            if re.fullmatch(pattern, path.name):
                shutil.rmtree(path)

    def is_tap_active(self, tap: str) -> bool:
        return time.time() - self.get_saves_path(tap).stat().st_mtime < 2

    def replace_standby(self, tap: str) -> None:
        if tap in self.list_local_taps() and not self.is_tap_active(tap):
            self.kill_processes(f"tap-{tap}")
            self.delete_data(f"spool-{tap}")
            self.start_processes(f"tap-{tap}")

    def kill_active_tap(self, tap: str) -> None:
        if tap in self.list_local_taps() and self.is_tap_active(tap):
            self.kill_processes(f"tap-{tap}")

    def record_isolation(self, duration_s: str) -> None:
        """Records the periods in which no other machine answers, since an injected partition can begin or end late."""
        taps = [tap if tap in PROBE_TAPS else f"{tap}@{self.index}" for tap in self.list_local_taps()]
        other_hosts = [host for host in self.deployment.hosts[:-1] if host != self.host]
        deadline_s = time.monotonic() + float(duration_s)
        # When each of the consecutive attempts began in which no host was reachable.
        times_ms: list[int] = []
        while times_ms or time.monotonic() < deadline_s:
            time_ms = get_time_ms()
            if not any(map(is_reachable, other_hosts)):
                times_ms.append(time_ms)
                continue
            if len(times_ms) > 2:
                append_event(self.history_path, "Isolation", taps=taps, start_ms=times_ms[1], time_ms=times_ms[-1])
            times_ms.clear()
            time.sleep(CONNECT_TIMEOUT_S)

    def step_clock(self, offset_s: str) -> None:
        time.clock_settime(time.CLOCK_REALTIME, time.time() + float(offset_s))

    def fill_disk(self) -> None:
        with (self.data_directory / "filler").open("wb") as file:
            for size in (1 << 28, 1 << 20, 1 << 12):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)

    def free_disk(self) -> None:
        (self.data_directory / "filler").unlink()

    def saturate_cpu(self, duration_s: str) -> None:
        for _ in range(BUSY_PROCESS_COUNT):
            # A new session has its own scheduler group.
            subprocess.Popen(["timeout", duration_s, "sha256sum", "/dev/zero"], start_new_session=True)
