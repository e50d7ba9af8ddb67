"""History files: one JSON event per line, from this package's recorders, `fault-test tap` and `tap --report-saves`."""

import gzip
import hashlib
import json
import lzma
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from http import HTTPStatus
from pathlib import Path
from typing import Any

from audit.totals import Json

# The histories and hashes of the response bodies that this process has written.
written_bodies: set[tuple[Path, str]] = set()


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def append_event(path: Path, kind: str, **fields: object) -> None:
    """Appends with one write. The line break comes first, to end a line that a killed process left incomplete."""
    with path.open("ab", buffering=0) as file:
        file.write(b"\n" + json.dumps({"time_ms": get_time_ms(), "kind": kind, **fields}).encode())


def compute_hash(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def append_operation(path: Path, operation: Json) -> None:
    """Appends an operation of `audit.client`. Its body is a separate event, because most responses repeat."""
    if "body" in operation:
        body_hash = compute_hash(operation["body"])
        if (path, body_hash) not in written_bodies:
            append_event(path, "Body", hash=body_hash, text=operation["body"])
            written_bodies.add((path, body_hash))
        operation = operation | {"body": body_hash}
    append_event(path, "Operation", operation=operation)


@cache
def parse_json(text: str) -> Any:
    """Callers must not change the result."""
    return json.loads(text)


def read_events(path: Path) -> Iterator[Json]:
    content = path.read_bytes()
    if path.suffix in (".gz", ".xz"):
        content = gzip.decompress(content) if path.suffix == ".gz" else lzma.decompress(content)
    for line in content.splitlines():
        with suppress(json.JSONDecodeError):
            event = json.loads(line)
            if "saved_at_ms" in event:
                yield {"time_ms": event["saved_at_ms"], "kind": "LiveSave", "process": path.name.split(".")[0], **event}
            elif "entry" not in event:
                yield event
            elif "Event" in event["entry"]:
                ((kind, fields),) = event["entry"]["Event"].items()
                yield {"time_ms": event["time_ms"], "kind": kind, **fields}


@dataclass
class Batch:
    sent_ms: int
    # The watermark and the hash of the source position after this batch.
    end: Json
    # By hour.
    counters: dict[int, Json]
    dropped_ms: int | None = None
    # The nodes that had acknowledged the batch when the tap dropped it.
    node_count: int = 0


@dataclass
class Stream:
    tap: str
    epoch: int
    resume_point: Json
    batches: list[Batch] = field(default_factory=list)
    synced_counts: dict[int, int] = field(default_factory=dict)

    def count_dropped_batches(self) -> int:
        return max((index + 1 for index, batch in enumerate(self.batches) if batch.dropped_ms), default=0)


@dataclass
class ProbeRound:
    started_ms: int
    # When a command for this round first exited with status 0.
    saved_ms: int | None = None


@dataclass
class Read:
    endpoint: str
    requested_ms: int
    received_ms: int
    # The hour and version that were requested, or None for the latest version of all hours.
    query: tuple[str, int] | None
    report_hashes: list[str]


@dataclass
class Isolation:
    """A period in which `taps` could reach at most one node."""

    taps: list[str]
    start_ms: int
    end_ms: int


@dataclass
class LiveSave:
    sent_ms: int
    saved_ms: int


@dataclass
class Command:
    arguments: list[str]
    started_ms: int
    finished_ms: int
    output: str

    def get_option(self, name: str) -> str:
        return self.arguments[self.arguments.index(name) + 1]


@dataclass
class History:
    # By tap name, oldest first.
    streams: dict[str, list[Stream]] = field(default_factory=lambda: defaultdict(list))
    # By tap name and round.
    probe_rounds: dict[str, dict[int, ProbeRound]] = field(default_factory=lambda: defaultdict(dict))
    reads: list[Read] = field(default_factory=list)
    # By hash.
    reports: dict[str, Json] = field(default_factory=dict)
    isolations: list[Isolation] = field(default_factory=list)
    # By process, which is named TAP@HOST.
    live_saves: dict[str, list[LiveSave]] = field(default_factory=lambda: defaultdict(list))
    # Those that succeeded.
    commands: list[Command] = field(default_factory=list)
    # By kind, in the order of their recording. `reads`, `reports` and `commands` are derived from them.
    operations: dict[str, list[Json]] = field(default_factory=lambda: defaultdict(list))
    # The lines of the processes' logs that have an error or a panic.
    log_errors: list[str] = field(default_factory=list)
    # The processes that exited with an error, and the commands that never succeeded.
    failure_counts: Counter[str] = field(default_factory=Counter)

    def list_commands(self, *prefix: str) -> list[Command]:
        return [command for command in self.commands if tuple(command.arguments[: len(prefix)]) == prefix]

    def list_requests(self) -> list[Json]:
        """Returns the commands and HTTP requests that have finished."""
        operations = (operation for operations in self.operations.values() for operation in operations)
        return [operation for operation in operations if "request" in operation and "end" in operation]

    def list_responses(self, kind: str) -> list[tuple[Json, Any]]:
        """Returns each successful operation of `kind` with its parsed body."""
        return [
            (operation, parse_json(operation["body"])) for operation in self.operations[kind] if operation.get("ok")
        ]


def add_batch_event(stream: Stream, event: Json) -> None:
    match event["kind"]:
        case "BatchSent":
            if event["sequence"] != len(stream.batches):
                raise ValueError(f"expected sequence {len(stream.batches)}, got {event}")
            counters = {int(hour): value["total"] for hour, value in event["batch"]["counters"].items()}
            stream.batches.append(Batch(event["time_ms"], event["batch"]["end"], counters))
        case "Acknowledged":
            stream.synced_counts[event["node"]] = event["synced_until"]
        case "BatchSaved":
            batch = stream.batches[event["sequence"]]
            batch.dropped_ms = event["time_ms"]
            batch.node_count = sum(count > event["sequence"] for count in stream.synced_counts.values())


def add_operation(history: History, operation: Json, hashes_by_body: dict[str, list[str]]) -> None:
    history.operations[operation["kind"]].append(operation)
    if "end" not in operation:
        return
    start_ms, end_ms = int(operation["start"] * 1000), int(operation["end"] * 1000)
    if operation.get("ok") and "arguments" in operation:
        history.commands.append(Command(operation["arguments"], start_ms, end_ms, operation["body"]))
    if operation["kind"] in ("report", "version") and (operation["ok"] or operation["code"] == HTTPStatus.NOT_FOUND):
        text = operation["body"] if operation["ok"] else "[]"
        if text not in hashes_by_body:
            reports = body if isinstance(body := json.loads(text), list) else [body]
            for tap in (tap for report in reports for tap in report["taps"]):
                # Release 0.4.0 shows the same version without these fields.
                tap.update(added_bytes=tap.get("added_bytes", 0), added_packets=tap.get("added_packets", 0))
            hashes_by_body[text] = [compute_hash(json.dumps(report)) for report in reports]
            history.reports.update(zip(hashes_by_body[text], reports, strict=True))
        query = operation.get("query") and (operation["query"][0], operation["query"][1])
        endpoint = operation.get("endpoint", "splitpath report")
        history.reads.append(Read(endpoint, start_ms, end_ms, query, list(hashes_by_body[text])))


def load_history(paths: Iterable[Path]) -> History:
    """The events of one stream must be in one file."""
    history = History()
    streams: dict[tuple[int, int], Stream] = {}
    bodies: dict[str, str] = {}
    hashes_by_body: dict[str, list[str]] = {}
    for event in (event for path in paths for event in read_events(path)):
        time_ms = event["time_ms"]
        match event["kind"]:
            case "StreamOpened":
                stream = Stream(event["tap"], event["stream"]["epoch"], event["resume_point"])
                streams[event["stream"]["tap"], stream.epoch] = stream
                history.streams[stream.tap].append(stream)
            case "BatchSent" | "Acknowledged" | "BatchSaved":
                add_batch_event(streams[event["stream"]["tap"], event["stream"]["epoch"]], event)
            case "ProbeStarted" | "ProbeSaved":
                entry = history.probe_rounds[event["tap"]].setdefault(event["round"], ProbeRound(time_ms))
                entry.started_ms = min(entry.started_ms, time_ms)
                if event["kind"] == "ProbeSaved":
                    entry.saved_ms = min(entry.saved_ms or time_ms, time_ms)
            case "Body":
                bodies[event["hash"]] = event["text"]
            case "Operation":
                operation = event["operation"]
                if "body" in operation:
                    operation["body"] = bodies[operation["body"]]
                add_operation(history, operation, hashes_by_body)
            case "LogError":
                history.log_errors.append(event["line"])
            case "LiveSave":
                history.live_saves[event["process"]].append(LiveSave(time_ms - event["latency_us"] // 1000, time_ms))
            case "ProcessFailed":
                history.failure_counts[event["name"]] += 1
            case "Isolation":
                history.isolations.append(Isolation(event["taps"], event["start_ms"], time_ms))
    for tap_streams in history.streams.values():
        tap_streams.sort(key=lambda stream: stream.epoch)
    history.reads.sort(key=lambda read: read.received_ms)
    return history
