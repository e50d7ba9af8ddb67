"""Measures what one host's scheduler, disk and network add to a latency, independently of splitpath."""

import os
import socket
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
SYNCED_BYTES = 64 << 10

Json = dict[str, Any]


def count_network_bytes(counter: str) -> int:
    """Returns `counter` of the busiest interface, so that a tunnel's bytes count once."""
    paths = Path("/sys/class/net").glob(f"*/statistics/{counter}")
    return max((int(path.read_text()) for path in paths if path.parts[-3] != "lo"), default=0)


class HostProbes:
    """Runs on background threads until the process ends."""

    def __init__(self, data_directory: Path, closed_peer_address: tuple[str, int]) -> None:
        # For each probe, the Unix time in milliseconds at which an attempt ended, and its latency in milliseconds.
        self.latencies: dict[str, list[tuple[int, float]]] = {"timer": [], "disk": [], "network": []}
        self.samples: list[Json] = []
        self.data_directory = data_directory
        self.peer_address = (socket.gethostbyname(closed_peer_address[0]), closed_peer_address[1])
        self.descriptor = os.open(data_directory / "probe", os.O_CREAT | os.O_WRONLY)
        # The name, running time and run-queue time of each thread that was ever seen, by its id.
        self.threads: dict[str, tuple[str, int, int]] = {}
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
        while True:
            processes: dict[str, Counter[str]] = {}
            for directory in Path("/proc").glob("[0-9]*"):
                # The process may have ended.
                with suppress(OSError):
                    self.read_process(directory, processes)
            threads: dict[str, Counter[str]] = {}
            for name, running_ns, waiting_ns in self.threads.values():
                threads.setdefault(name, Counter()).update(cpu_ms=running_ns // 10**6, wait_ms=waiting_ns // 10**6)
            disk = os.statvfs(self.data_directory)
            sample = {
                "time": round(time.time(), 1),
                "cpu_ticks": list(map(int, Path("/proc/stat").read_text().split()[1:9])),
                "free_disk_mib": disk.f_bavail * disk.f_frsize >> 20,
                "received_bytes": count_network_bytes("rx_bytes"),
                "sent_bytes": count_network_bytes("tx_bytes"),
                "processes": processes,
                "threads": threads,
            }
            self.samples.append(sample)
            time.sleep(SAMPLE_INTERVAL_S - time.time() % SAMPLE_INTERVAL_S)

    def read_process(self, directory: Path, processes: dict[str, Counter[str]]) -> None:
        program, *arguments = (directory / "cmdline").read_text().split("\0")
        if not program:
            return
        # The subcommand tells nodes and taps apart.
        role = arguments[0] if arguments[:1] in (["node"], ["tap"], ["bench"]) else Path(program).name
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        processes.setdefault(role, Counter()).update(
            cpu_ms=(int(fields[11]) + int(fields[12])) * 1000 // os.sysconf("SC_CLK_TCK"),
            resident_mib=int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20,
        )
        for thread in (directory / "task").iterdir():
            running_ns, waiting_ns, _ = map(int, (thread / "schedstat").read_text().split())
            name = "main" if thread.name == directory.name else (thread / "comm").read_text().strip()
            self.threads[thread.name] = (f"{role}/{name}", running_ns, waiting_ns)
