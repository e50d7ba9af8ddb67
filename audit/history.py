"""History files: one JSON event per line, from this package's recorders, `fault-test tap` and `tap --report-saves`."""

import gzip
import json
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from audit.totals import Json


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def append_event(path: Path, kind: str, **fields: object) -> None:
    """Appends with one write. The line break comes first, to end a line that a killed process left incomplete."""
    with path.open("ab", buffering=0) as file:
        file.write(b"\n" + json.dumps({"time_ms": get_time_ms(), "kind": kind, **fields}).encode())


def record_command(path: Path, command: list[str]) -> int:
    """Runs a `splitpath` command, appends it to the history at `path` if it succeeds, and returns its exit status."""
    started_ms = get_time_ms()
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if result.returncode == 0:
        append_event(path, "Command", arguments=command[1:], started_ms=started_ms, output=result.stdout)
    return result.returncode


def read_events(path: Path) -> Iterator[Json]:
    content = path.read_bytes()
    for line in (gzip.decompress(content) if path.suffix == ".gz" else content).splitlines():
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
    commands: list[Command] = field(default_factory=list)
    # The processes that exited with an error, and the commands that never succeeded.
    failure_counts: Counter[str] = field(default_factory=Counter)

    def list_commands(self, *prefix: str) -> list[Command]:
        return [command for command in self.commands if tuple(command.arguments[: len(prefix)]) == prefix]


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


def load_history(paths: Iterable[Path]) -> History:
    """The events of one stream must be in one file."""
    history = History()
    streams: dict[tuple[int, int], Stream] = {}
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
            case "Report":
                history.reports[event["hash"]] = event["report"]
            case "Read":
                query = event["query"] and (event["query"][0], event["query"][1])
                history.reads.append(Read(event["endpoint"], event["requested_ms"], time_ms, query, event["hashes"]))
            case "LiveSave":
                history.live_saves[event["process"]].append(LiveSave(time_ms - event["latency_us"] // 1000, time_ms))
            case "Command":
                history.commands.append(Command(event["arguments"], event["started_ms"], time_ms, event["output"]))
            case "ProcessFailed":
                history.failure_counts[event["name"]] += 1
            case "Isolation":
                history.isolations.append(Isolation(event["taps"], event["start_ms"], time_ms))
    for tap_streams in history.streams.values():
        tap_streams.sort(key=lambda stream: stream.epoch)
    history.reads.sort(key=lambda read: read.received_ms)
    return history
