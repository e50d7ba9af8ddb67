"""Runs commands and HTTP requests as *operations*: dictionaries with a request, its times and its outcome.

An operation has `kind`, and `start` in Unix seconds. A finished request also has `request`, `end`, `code`, `ok`,
`body` and `error`. `code` is the exit status or HTTP status, or None after a timeout or a connection error.
"""

import http.client
import json
import re
import ssl
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from audit.history import append_operation
from audit.totals import Json

# Each must give the same total. `--top 2` leaves the other networks in one row.
GROUPINGS = (
    "label --step hour",
    "link --step hour",
    "link,direction --step hour",
    "application",
    "direction --step 5m",
    "remote-as --top 2",
    "remote-as,link,label",
    "evidence",
    "link,reverse-link",
)

running_commands: set[subprocess.Popen[bytes]] = set()


def create_operation(kind: str, **fields: Any) -> Json:
    return {"kind": kind, "start": time.time(), **fields}


def run_command(operation: Json, command: list[str], timeout_s: float | None = None, **popen_options: Any) -> Json:
    """Runs the `splitpath` `command`, and returns `operation` with the outcome. Kills it after `timeout_s`."""
    operation.update(request=" ".join(command[1:]), arguments=command[1:])
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, **popen_options)
    running_commands.add(process)
    try:
        output, error = process.communicate(timeout=timeout_s)
        code = process.returncode
    except subprocess.TimeoutExpired:
        process.kill()
        (output, error), code = process.communicate(), None
    running_commands.discard(process)
    operation.update(end=time.time(), code=code, ok=code == 0, body=sys.intern(output.decode()), error=error.decode())
    return operation


def record_command(path: Path, command: list[str], kind: str = "command") -> Json:
    """Runs the `splitpath` `command`, and appends it to the history at `path`."""
    operation = run_command(create_operation(kind), command)
    print(operation["error"], end="", file=sys.stderr)
    append_operation(path, operation)
    return operation


@dataclass
class HttpClient:
    url: str
    token: str | None = None
    context: ssl.SSLContext | None = None

    def send_request(self, operation: Json, method: str, path: str, timeout_s: float, body: Json | None = None) -> Json:
        """Returns `operation` with the outcome. `path` is relative to /api/v1."""
        operation.update(request=f"{method} {path} {body or ''}", is_http=True, endpoint=self.url)
        address = urlsplit(self.url).netloc
        connection = (
            http.client.HTTPSConnection(address, timeout=timeout_s, context=self.context)
            if self.url.startswith("https:")
            else http.client.HTTPConnection(address, timeout=timeout_s)
        )
        headers = {"Content-Type": "application/json"} | (
            {"Authorization": f"Bearer {self.token}"} if self.token else {}
        )
        try:
            connection.request(method, "/api/v1" + path, json.dumps(body) if body else None, headers)
            response = connection.getresponse()
            text = sys.intern(response.read().decode())
            operation.update(code=response.status, ok=response.status < 300, body=text, etag=response.getheader("ETag"))
            operation["error"] = "" if operation["ok"] else text
        except (OSError, http.client.HTTPException) as error:
            operation.update(code=None, ok=False, body="", error=repr(error))
        connection.close()
        operation["end"] = time.time()
        return operation


def list_grouping_commands(start: str, end: str, publication: int) -> list[list[str]]:
    options = f"--from {start} --to {end} --as-of {publication} --format json"
    return [f"traffic {options} --group-by {grouping}".split() for grouping in GROUPINGS]


def find_credential_id(listing: str, name: str) -> str | None:
    """`listing` is the output of `splitpath credential list`."""
    line = next((line for line in listing.splitlines() if re.search(name + r"\b", line)), "")
    match = re.search("[0-9a-f]{12,}", line)
    return match[0] if match else None
