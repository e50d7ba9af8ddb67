"""Starts, signals and restarts the processes of one machine."""

import re
import signal
import subprocess
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from audit.history import append_event

STOP_TIMEOUT_S = 40


@dataclass
class Service:
    command: list[str]
    stdout_path: Path
    stderr_path: Path
    popen_options: dict[str, Any] = field(default_factory=dict)
    # Its exit with status 0 is no failure.
    is_finite: bool = False
    # None while the service is stopped on purpose.
    process: subprocess.Popen[bytes] | None = None

    def start_process(self) -> None:
        with self.stdout_path.open("ab") as stdout, self.stderr_path.open("ab") as stderr:
            self.process = subprocess.Popen(self.command, stdout=stdout, stderr=stderr, **self.popen_options)


class Supervisor:
    """Each `pattern` is a regular expression for the names of services."""

    def __init__(self, history_path: Path) -> None:
        self.history_path = history_path
        self.services: dict[str, Service] = {}
        self.lock = threading.Lock()

    def find_services(self, pattern: str) -> list[Service]:
        return [service for name, service in list(self.services.items()) if re.fullmatch(pattern, name)]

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
        """A process counts as failed if it has already exited, or does not exit within `STOP_TIMEOUT_S`."""
        processes = {}
        with self.lock:
            for name, service in list(self.services.items()):
                if service.process and re.fullmatch(pattern, name):
                    processes[name], service.process = service.process, None
        for name, process in processes.items():
            if process.poll() or (process.returncode == 0 and not self.services[name].is_finite):
                append_event(self.history_path, "ProcessFailed", name=name, status=process.returncode)
            process.send_signal(signal_number)
        for name, process in processes.items():
            try:
                process.wait(STOP_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                append_event(self.history_path, "ProcessFailed", name=name, status="ignored SIGTERM")
                process.kill()
                process.wait()

    def kill_processes(self, pattern: str) -> None:
        self.stop_processes(pattern, signal.SIGKILL)

    def record_log_errors(self, directory: Path) -> None:
        for path in directory.glob("*.log"):
            for line in path.read_text(errors="replace").splitlines():
                if "panicked" in line or " ERROR " in line:
                    append_event(self.history_path, "LogError", line=f"{path.name} {line[:300]}")

    def restart_failed_processes(self) -> None:
        with self.lock:
            for name, service in self.services.items():
                if service.process and (status := service.process.poll()):
                    append_event(self.history_path, "ProcessFailed", name=name, status=status)
                    service.start_process()
