"""Starts, signals and restarts the processes of one machine."""

import re
import signal
import subprocess
import threading
from dataclasses import dataclass
from pathlib import Path

from audit.history import append_event


@dataclass
class Service:
    command: list[str]
    stdout_path: Path
    stderr_path: Path
    # None while the service is stopped on purpose.
    process: subprocess.Popen[bytes] | None = None

    def start_process(self) -> None:
        with self.stdout_path.open("ab") as stdout, self.stderr_path.open("ab") as stderr:
            self.process = subprocess.Popen(self.command, stdout=stdout, stderr=stderr)


class Supervisor:
    """Each `pattern` is a regular expression for the names of services."""

    def __init__(self, history_path: Path) -> None:
        self.history_path = history_path
        self.services: dict[str, Service] = {}
        self.lock = threading.Lock()

    def find_services(self, pattern: str) -> list[Service]:
        return [service for name, service in self.services.items() if re.fullmatch(pattern, name)]

    def start_processes(self, pattern: str) -> None:
        """Also resumes those that are paused."""
        with self.lock:
            for service in self.find_services(pattern):
                if service.process:
                    service.process.send_signal(signal.SIGCONT)
                else:
                    service.start_process()

    def pause_processes(self, pattern: str) -> None:
        for service in self.find_services(pattern):
            if service.process:
                service.process.send_signal(signal.SIGSTOP)

    def stop_processes(self, pattern: str, signal_number: int = signal.SIGTERM) -> None:
        with self.lock:
            processes = [service.process for service in self.find_services(pattern) if service.process]
            for service in self.find_services(pattern):
                service.process = None
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def kill_processes(self, pattern: str) -> None:
        self.stop_processes(pattern, signal.SIGKILL)

    def restart_failed_processes(self) -> None:
        with self.lock:
            for name, service in self.services.items():
                if service.process and (status := service.process.poll()):
                    append_event(self.history_path, "ProcessFailed", name=name, status=status)
                    service.start_process()
