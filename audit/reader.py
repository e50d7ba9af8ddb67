"""Reads reports and provisional traffic from every node over HTTP and with commands, and records each response."""

import json
import random
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

from audit.client import HttpClient, create_operation, run_command
from audit.history import append_operation
from audit.totals import Json

READ_INTERVAL_S = 0.25
PROVISIONAL_READ_INTERVAL_S = 2
READ_TIMEOUT_S = 10

Query = tuple[str, int] | None


class Endpoint(Protocol):
    def read_resource(self, operation: Json, path: str, arguments: str) -> Json:
        """Returns `operation` with the outcome of the HTTP `path`, or of the command with `arguments`."""


class HttpEndpoint(HttpClient):
    def read_resource(self, operation: Json, path: str, arguments: str) -> Json:
        return self.send_request(operation, "GET", path, READ_TIMEOUT_S)


@dataclass
class CommandEndpoint:
    binary: Path
    cluster_path: Path

    def read_resource(self, operation: Json, path: str, arguments: str) -> Json:
        command = [str(self.binary), *arguments.split(), "--cluster", str(self.cluster_path), "--format", "json"]
        return run_command(operation, command, READ_TIMEOUT_S)


@dataclass
class Reader:
    history_path: Path
    shutdown: threading.Event = field(default_factory=threading.Event)
    # Every hour and version that a response has shown or implied.
    known_versions: set[tuple[str, int]] = field(default_factory=set)

    def read_until_shutdown(self, endpoint: Endpoint) -> None:
        while not self.shutdown.wait(READ_INTERVAL_S):
            self.record_read(endpoint, None)
            if versions := list(self.known_versions):
                self.record_read(endpoint, random.choice(versions))

    def record_read(self, endpoint: Endpoint, query: Query) -> None:
        """Reads the hour and version of `query`, or else the latest version of all hours."""
        path, arguments = "/hours", "report"
        if query:
            path += f"/{query[0]}?version={query[1]}"
            arguments += f" --hour {query[0]} --version {query[1]}"
        operation = endpoint.read_resource(
            create_operation("version" if query else "report", query=query), path, arguments
        )
        append_operation(self.history_path, operation)
        body = json.loads(operation["body"]) if operation["ok"] else []
        for report in body if isinstance(body, list) else [body]:
            # Only the direct predecessor, because a restore skips over a billion numbers. Reading it adds the next.
            numbers = {report["version"], max(1, report["version"] - 1)}
            self.known_versions.update([(report["hour"], number) for number in numbers])

    def read_provisional_until_shutdown(self, endpoint: Endpoint, start: str, end: str) -> None:
        path = f"/traffic/provisional?from={start}&to={end}&step=1m&group_by=link"
        arguments = f"traffic --provisional --from {start} --to {end} --step 1m --group-by link"
        while not self.shutdown.wait(PROVISIONAL_READ_INTERVAL_S):
            operation = endpoint.read_resource(create_operation("provisional"), path, arguments)
            append_operation(self.history_path, operation)
