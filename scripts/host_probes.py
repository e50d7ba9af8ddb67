"""Measures what one host's scheduler, disk and network add to a latency, independently of splitpath."""

import hashlib
import os
import re
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

TIMER_INTERVAL_S = 0.05
PROBE_INTERVAL_S = 0.23
SAMPLE_INTERVAL_S = 5
FINE_SAMPLE_INTERVAL_S = 0.1
SYNCED_BYTES = 64 << 10
SECTOR_BYTES = 512

Json = dict[str, Any]


def count_network_bytes(counter: str) -> int:
    """Returns `counter` of the busiest interface, so that a tunnel's bytes count once."""
    paths = Path("/sys/class/net").glob(f"*/statistics/{counter}")
    return max((int(path.read_text()) for path in paths if path.parts[-3] != "lo"), default=0)


def read_disk_counters() -> tuple[int, int]:
    """Returns the milliseconds with pending requests and the written bytes, of the disk that has the most of each."""
    rows = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return max(int(row[12]) for row in rows), max(int(row[9]) for row in rows) * SECTOR_BYTES


def read_protocol_counter(protocol: str, counter: str) -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith(f"{protocol}:"))
    return int(values[names.index(counter)])


def measure_reference_work() -> float:
    """Returns the CPU milliseconds of a fixed computation, by which hosts can be compared."""
    content = bytes(1 << 20)
    start_s = time.thread_time()
    hashlib.blake2b(content)
    return round((time.thread_time() - start_s) * 1000, 3)


class HostProbes:
    """Runs on background threads until the process ends."""

    def __init__(
        self, data_directory: Path, closed_peer_address: tuple[str, int], fine_period: tuple[float, float]
    ) -> None:
        """Samples are taken more often between the Unix times of `fine_period`."""
        self.fine_period = fine_period
        # The subcommand or program of each process that was ever seen, by its id.
        self.roles: dict[str, str] = {}
        # The acknowledged bytes of each TCP connection that was ever seen, by its local and remote address.
        self.connections: dict[tuple[str, str], int] = {}
        # For each probe, the Unix time in milliseconds at which an attempt ended, and its latency in milliseconds.
        self.latencies: dict[str, list[tuple[int, float]]] = {"timer": [], "disk": [], "network": []}
        self.samples: list[Json] = []
        self.data_directory = data_directory
        self.peer_address = (socket.gethostbyname(closed_peer_address[0]), closed_peer_address[1])
        self.descriptor = os.open(data_directory / "probe", os.O_CREAT | os.O_WRONLY)
        # The name, running time, run-queue time and number of runs of each thread that was ever seen, by its id.
        self.threads: dict[str, tuple[str, int, int, int]] = {}
        self.start_probe("timer", lambda: time.sleep(TIMER_INTERVAL_S), 0, TIMER_INTERVAL_S)
        self.start_probe("disk", self.sync_file, PROBE_INTERVAL_S, 0)
        self.start_probe("network", self.connect_to_peer, PROBE_INTERVAL_S, 0)
        threading.Thread(target=self.take_samples, daemon=True).start()

    def start_probe(self, name: str, attempt: Callable[[], None], pause_s: float, expected_s: float) -> None:
        def repeat_attempt() -> None:
            while True:
                time.sleep(pause_s)
                due_time = time.monotonic() + expected_s
                attempt()
                self.latencies[name].append((int(time.time() * 1000), round((time.monotonic() - due_time) * 1000, 1)))

        threading.Thread(target=repeat_attempt, daemon=True).start()

    def sync_file(self) -> None:
        os.pwrite(self.descriptor, bytes(SYNCED_BYTES), 0)
        os.fdatasync(self.descriptor)

    def connect_to_peer(self) -> None:
        """The peer's kernel refuses the connection, so the round trip waits for no program there."""
        with socket.socket() as connection:
            connection.connect_ex(self.peer_address)

    def take_samples(self) -> None:
        directories: list[Path] = []
        next_full_sample_time = 0.0
        while True:
            is_full = time.time() >= next_full_sample_time
            if is_full:
                directories = list(Path("/proc").glob("[0-9]*"))
                next_full_sample_time = (time.time() // SAMPLE_INTERVAL_S + 1) * SAMPLE_INTERVAL_S
            sample, directories = self.take_sample(directories)
            if is_full:
                sample |= {"peer_bytes": self.count_peer_bytes(), "reference_ms": measure_reference_work()}
            self.samples.append(sample)
            is_fine = self.fine_period[0] - SAMPLE_INTERVAL_S <= time.time() < self.fine_period[1]
            interval_s = FINE_SAMPLE_INTERVAL_S if is_fine else SAMPLE_INTERVAL_S
            time.sleep(interval_s - time.time() % interval_s)

    def take_sample(self, directories: list[Path]) -> tuple[Json, list[Path]]:
        """Also returns those of the /proc `directories` that belong to running programs."""
        sample_time = round(time.time(), 2)
        cpu_ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
        processes: dict[str, Counter[str]] = {}
        programs = []
        for directory in directories:
            # The process may have ended.
            with suppress(OSError):
                if self.read_process(directory, processes):
                    programs.append(directory)
        threads: dict[str, Counter[str]] = {}
        for name, running_ns, waiting_ns, run_count in self.threads.values():
            counters = threads.setdefault(name, Counter())
            counters.update(cpu_ms=running_ns // 10**6, wait_ms=waiting_ns // 10**6, run_count=run_count)
        disk = os.statvfs(self.data_directory)
        disk_busy_ms, written_bytes = read_disk_counters()
        return {
            "time": sample_time,
            "cpu_ticks": cpu_ticks,
            "free_disk_mib": disk.f_bavail * disk.f_frsize >> 20,
            "disk_busy_ms": disk_busy_ms,
            "written_bytes": written_bytes,
            "received_bytes": count_network_bytes("rx_bytes"),
            "sent_bytes": count_network_bytes("tx_bytes"),
            "retransmitted_segments": read_protocol_counter("Tcp", "RetransSegs"),
            "dropped_datagrams": read_protocol_counter("Udp", "RcvbufErrors"),
            "processes": processes,
            "threads": threads,
        }, programs

    def count_peer_bytes(self) -> Counter[str]:
        """Returns the TCP payload that was sent to each IP address."""
        sockets = subprocess.run(["ss", "-HtinO"], check=True, stdout=subprocess.PIPE, text=True).stdout
        for local, remote, size_bytes in re.findall(r"(\S+:\d+) +(\S+:\d+) .*bytes_acked:(\d+)", sockets):
            self.connections[local, remote] = int(size_bytes)
        peer_bytes: Counter[str] = Counter()
        for (_, remote), size_bytes in self.connections.items():
            peer_bytes[remote.rpartition(":")[0]] += size_bytes
        return peer_bytes

    def read_process(self, directory: Path, processes: dict[str, Counter[str]]) -> bool:
        """Returns false for a kernel thread."""
        program, *arguments = (directory / "cmdline").read_text().split("\0")
        if not program:
            return False
        # The subcommand tells nodes and taps apart.
        role = arguments[0] if arguments[:1] in (["node"], ["tap"], ["bench"]) else Path(program).name
        self.roles[directory.name] = role
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        processes.setdefault(role, Counter()).update(
            cpu_ms=(int(fields[11]) + int(fields[12])) * 1000 // os.sysconf("SC_CLK_TCK"),
            system_ms=int(fields[12]) * 1000 // os.sysconf("SC_CLK_TCK"),
            resident_mib=int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20,
        )
        for thread in (directory / "task").iterdir():
            running_ns, waiting_ns, run_count = map(int, (thread / "schedstat").read_text().split())
            name = "main" if thread.name == directory.name else (thread / "comm").read_text().strip()
            self.threads[thread.name] = (f"{role}/{name}", running_ns, waiting_ns, run_count)
        return True
