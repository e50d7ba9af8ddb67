"""Reads reports from every node over HTTP, and with `splitpath report`, and records each response."""

import hashlib
import http.client
import json
import random
import ssl
import subprocess
import threading
import urllib.error
import urllib.request
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

from audit.history import append_event, get_time_ms
from audit.totals import Json

READ_INTERVAL_S = 0.25
READ_TIMEOUT_S = 10

Query = tuple[str, int] | None


class Endpoint(Protocol):
    @property
    def name(self) -> str: ...

    def fetch_reports(self, query: Query) -> list[Json]:
        """Returns the hour and version of `query`, or else the latest version of all hours."""


@dataclass
class HttpEndpoint:
    name: str
    token: str | None = None
    context: ssl.SSLContext | None = None

    def fetch_reports(self, query: Query) -> list[Json]:
        url = f"{self.name}/api/v1/hours" + (f"/{query[0]}?version={query[1]}" if query else "")
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.token}"} if self.token else {})
        handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.context)]
        try:
            with urllib.request.build_opener(*handlers).open(request, timeout=READ_TIMEOUT_S) as response:
                body = json.load(response)
        except urllib.error.HTTPError as error:
            if error.code == http.client.NOT_FOUND:
                return []
            raise
        return [body] if query else list(body)


@dataclass
class CommandEndpoint:
    binary: Path
    cluster_path: Path
    name: str = "splitpath report"

    def fetch_reports(self, query: Query) -> list[Json]:
        command = [str(self.binary), "report", "--cluster", str(self.cluster_path), "--format", "json"]
        command += ["--hour", query[0], "--version", str(query[1])] if query else []
        return list(json.loads(subprocess.run(command, capture_output=True, timeout=READ_TIMEOUT_S, check=True).stdout))


@dataclass
class Reader:
    history_path: Path
    shutdown: threading.Event = field(default_factory=threading.Event)
    recorded_hashes: set[str] = field(default_factory=set)
    # Every hour and version that a response has shown or implied.
    known_versions: set[tuple[str, int]] = field(default_factory=set)

    def read_until_shutdown(self, endpoint: Endpoint) -> None:
        while not self.shutdown.wait(READ_INTERVAL_S):
            self.record_read(endpoint, None)
            if versions := list(self.known_versions):
                self.record_read(endpoint, random.choice(versions))

    def record_read(self, endpoint: Endpoint, query: Query) -> None:
        fields = {"endpoint": endpoint.name, "requested_ms": get_time_ms(), "query": query}
        try:
            reports = endpoint.fetch_reports(query)
        except (OSError, http.client.HTTPException, subprocess.SubprocessError) as error:
            append_event(self.history_path, "ReadFailed", cause=str(error), **fields)
            return
        hashes = [hashlib.sha256(json.dumps(report).encode()).hexdigest()[:16] for report in reports]
        for report_hash, report in zip(hashes, reports, strict=True):
            if report_hash not in self.recorded_hashes:
                append_event(self.history_path, "Report", hash=report_hash, report=report)
                self.recorded_hashes.add(report_hash)
        append_event(self.history_path, "Read", hashes=hashes, **fields)
        for report in reports:
            # Only the direct predecessor, because a restore skips over a billion numbers. Reading it adds the next.
            numbers = {report["version"], max(1, report["version"] - 1)}
            self.known_versions.update([(report["hour"], number) for number in numbers])
