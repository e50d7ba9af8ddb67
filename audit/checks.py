"""The promises as checks of a history. Each check yields one sentence per violation."""

import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import combinations, pairwise
from pathlib import Path

from audit.history import Batch, History, Stream
from audit.probes import LATE_TAP, PROBE_TAPS, Probes
from audit.totals import (
    HOUR_MS,
    JOIN_WINDOW_MS,
    ONE_SIDED_LABEL,
    OVERLOAD_LABEL,
    CounterKey,
    Json,
    Totals,
    list_differences,
    parse_hour_ms,
    parse_totals,
    sum_field,
)
from audit.workload import BULK_REPORT_FILE_NAME, read_schedule

# The largest difference between the clocks of two recording machines. All readers must share one machine.
CLOCK_TOLERANCE_MS = 100


@dataclass
class Version:
    report: Json
    first_read_ms: int

    def __post_init__(self) -> None:
        self.name = f"version {self.report['version']} of {self.report['hour']}"
        self.hour_ms = parse_hour_ms(self.report)
        self.totals = parse_totals(self.report)
        self.shed_bytes: int = sum(tap["outcomes"]["shed_bytes"] for tap in self.report["taps"])


def find_resume_index(stream: Stream, successor: Stream) -> int | None:
    """Returns the number of batches of `stream` after which `successor` resumed."""
    points = [stream.resume_point, *(batch.end for batch in stream.batches)]
    return max((index for index, point in enumerate(points) if point == successor.resume_point), default=None)


def sum_batches(tap: str, batches: list[Batch], hour_ms: int) -> Totals:
    counters = [batch.counters[hour_ms] for batch in batches if hour_ms in batch.counters]
    return Totals({CounterKey("taps", tap, field): sum(c[field] for c in counters) for field in ("bytes", "packets")})


class Audit:
    """A history, its workload, and what follows from both."""

    def __init__(self, directory: Path, history: History) -> None:
        self.history = history
        self.schedule = read_schedule(directory)
        self.probes = Probes(self.schedule)
        self.on_time_totals = self.probes.on_time_totals
        for report in json.loads((directory / BULK_REPORT_FILE_NAME).read_text()):
            self.on_time_totals[parse_hour_ms(report)].update(parse_totals(report))

        first_reads = {key: read.received_ms for read in reversed(history.reads) for key in read.report_hashes}
        self.versions = [Version(history.reports[key], time_ms) for key, time_ms in first_reads.items()]
        self.versions.sort(key=lambda version: (version.hour_ms, version.report["version"]))
        self.latest_versions = {version.hour_ms: version for version in self.versions}

        # By tap and epoch. A seal may also save batches that the tap had not dropped yet.
        self.saved_batches: dict[str, dict[int, list[Batch]]] = defaultdict(dict)
        for tap, streams in history.streams.items():
            for stream, successor in zip(streams, [*streams[1:], None], strict=True):
                count = find_resume_index(stream, successor) if successor else stream.count_dropped_batches()
                self.saved_batches[tap][stream.epoch] = stream.batches[:count]

    def find_close(self, hour_ms: int) -> tuple[float, str]:
        """Returns a lower bound of the time at which the last watermark that closes the hour was saved, and its tap."""
        close_ms, times_ms = hour_ms + HOUR_MS + JOIN_WINDOW_MS, {}
        for tap in self.schedule.bulk_taps:
            batches = (batch for stream in self.saved_batches[tap].values() for batch in stream)
            times_ms[tap] = [
                batch.dropped_ms or batch.sent_ms for batch in batches if batch.end["watermark_ms"] >= close_ms
            ]
        for tap in PROBE_TAPS:
            rounds = self.history.probe_rounds[tap].items()
            times_ms[tap] = [
                entry.started_ms for index, entry in rounds if self.schedule.get_watermark_ms(index) >= close_ms
            ]
        return max((min(tap_times_ms, default=math.inf), tap) for tap, tap_times_ms in times_ms.items())

    def list_late_rounds(self, hour_ms: int) -> list[int]:
        return [index for index, changes in self.probes.late_changes.items() if hour_ms in changes]

    def find_included_rounds(self, version: Version) -> set[int]:
        """Returns the late rounds that add up to the late tap's counter, or none if no subset does."""
        key, rounds = CounterKey("taps", LATE_TAP, "bytes"), self.list_late_rounds(version.hour_ms)
        for subset in (subset for size in range(len(rounds) + 1) for subset in combinations(rounds, size)):
            if sum(self.probes.late_changes[index][version.hour_ms][key] for index in subset) == version.totals[key]:
                return set(subset)
        return set()

    def compute_expected_totals(self, version: Version) -> Totals:
        expected = self.on_time_totals[version.hour_ms].copy()
        for index in self.find_included_rounds(version):
            expected.update(self.probes.late_changes[index][version.hour_ms])
        return expected


def check_two_acknowledgements(audit: Audit) -> Iterator[str]:
    for stream in (stream for streams in audit.history.streams.values() for stream in streams):
        for index, batch in enumerate(stream.batches[: stream.count_dropped_batches()]):
            if batch.node_count < 2:
                yield f"{stream.tap} dropped batch {stream.epoch}/{index} after {batch.node_count} acknowledgements"


def check_isolated_taps(audit: Audit) -> Iterator[str]:
    """Does not depend on the acknowledgements that the tap says it received."""
    for isolation in audit.history.isolations:
        for tap in isolation.taps:
            periods = [(entry.started_ms, entry.saved_ms) for entry in audit.history.probe_rounds[tap].values()]
            periods += [
                (batch.sent_ms, batch.dropped_ms) for stream in audit.history.streams[tap] for batch in stream.batches
            ]
            for sent_ms, saved_ms in periods:
                if saved_ms and isolation.start_ms < sent_ms <= saved_ms < isolation.end_ms:
                    yield f"{tap} sent and dropped records at {saved_ms}, when it could reach at most one node"


def check_resume_points(audit: Audit) -> Iterator[str]:
    for tap, streams in audit.history.streams.items():
        for stream, successor in pairwise(streams):
            index, dropped_count = find_resume_index(stream, successor), stream.count_dropped_batches()
            if index is None or index < dropped_count:
                yield f"{tap} dropped {dropped_count} batches of stream {stream.epoch}, and resumed after {index}"


def check_input_saved_once(audit: Audit) -> Iterator[str]:
    for tap in audit.schedule.bulk_taps:
        batches = [batch for stream in audit.saved_batches[tap].values() for batch in stream]
        for hour_ms, expected in audit.on_time_totals.items():
            for key, value in sum_batches(tap, batches, hour_ms).items():
                if value != expected[key]:
                    yield f"hour {hour_ms}, {key}: the input has {expected[key]}, the saved batches have {value}"


def check_rows_equal_taps(audit: Audit) -> Iterator[str]:
    for version in audit.versions:
        labels = [row["label"] for row in version.report["rows"]]
        if len(set(labels)) < len(labels) or min(version.totals.values(), default=0) < 0:
            yield f"{version.name} has a repeated label or a negative counter"
        for field in ("bytes", "packets"):
            sums = [sum_field(version.totals, table, field) for table in ("rows", "taps")]
            total = version.report[f"total_{field}"]
            if sums != [total, total]:
                yield f"{version.name}: rows and taps have {sums} {field}, and the total is {total}"


def check_taps_equal_input(audit: Audit) -> Iterator[str]:
    for version in audit.versions:
        for difference in list_differences(audit.compute_expected_totals(version), version.totals, "taps"):
            yield f"{version.name}, {difference}"


def check_covered_batches(audit: Audit) -> Iterator[str]:
    for version in audit.versions:
        for tap in audit.schedule.bulk_taps:
            batches = []
            for covered in (covered for covered in version.report["batches"] if covered["tap"] == tap):
                saved = audit.saved_batches[tap].get(covered["stream"], [])
                if covered["end_sequence"] > len(saved):
                    yield f"{version.name} covers {covered}, but {len(saved)} batches are saved"
                batches += saved[covered["start_sequence"] : covered["end_sequence"]]
            for key, value in sum_batches(tap, batches, version.hour_ms).items():
                if value != version.totals[key]:
                    yield f"{version.name}, {key}: it has {version.totals[key]}, the batches that it names have {value}"


def check_final_versions(audit: Audit) -> Iterator[str]:
    for hour_ms in audit.on_time_totals:
        if (version := audit.latest_versions.get(hour_ms)) is None:
            yield f"hour {hour_ms} was never published"
        elif missing := set(audit.list_late_rounds(hour_ms)) - audit.find_included_rounds(version):
            yield f"{version.name} is the last, and lacks the late rounds {missing}"


def check_labels(audit: Audit) -> Iterator[str]:
    for version in (version for version in audit.versions if version.shed_bytes == 0):
        for difference in list_differences(audit.compute_expected_totals(version), version.totals, "rows"):
            yield f"{version.name}, {difference}"


def check_watermarks(audit: Audit) -> Iterator[str]:
    for version in audit.versions:
        close_ms, tap = audit.find_close(version.hour_ms)
        if version.first_read_ms + CLOCK_TOLERANCE_MS < close_ms:
            yield f"{version.name} was read {close_ms - version.first_read_ms} ms before the watermark of {tap}"


def check_late_records(audit: Audit) -> Iterator[str]:
    for version in audit.versions:
        close_ms, _ = audit.find_close(version.hour_ms)
        for index in set(audit.list_late_rounds(version.hour_ms)) - audit.find_included_rounds(version):
            entry = audit.history.probe_rounds[LATE_TAP].get(index)
            if entry and entry.saved_ms and entry.saved_ms + CLOCK_TOLERANCE_MS < close_ms:
                yield f"{version.name} lacks late round {index}, which was saved before the hour closed"
    for previous, version in pairwise(audit.versions):
        missing = audit.find_included_rounds(previous) - audit.find_included_rounds(version)
        if previous.hour_ms == version.hour_ms and missing:
            yield f"{version.name} lacks the late rounds {missing}, which {previous.name} has"


def check_version_chain(audit: Audit) -> Iterator[str]:
    for previous, version in zip([None, *audit.versions], audit.versions, strict=False):
        expected = (1, None)
        if previous and previous.hour_ms == version.hour_ms:
            expected = (previous.report["version"] + 1, previous.report["digest"])
        if previous and previous.name == version.name:
            yield f"{version.name} was read with two different contents"
        elif (version.report["version"], version.report["previous_digest"]) != expected:
            yield f"{version.name}: expected the number and previous digest {expected}"


def check_read_order(audit: Audit) -> Iterator[str]:
    """A response includes each version that any reader had received before the request."""
    for read in audit.history.reads:
        reports = [audit.history.reports[key] for key in read.report_hashes]
        numbers = {report["hour"]: report["version"] for report in reports}
        for version in (version for version in audit.versions if version.first_read_ms < read.requested_ms):
            hour, number = version.report["hour"], version.report["version"]
            is_stale = read.query is None and numbers.get(hour, 0) < number
            if is_stale or (read.query == (hour, number) and numbers != {hour: number}):
                yield f"{read.endpoint} answered at {read.received_ms} without {version.name}"


def check_shed_bytes(audit: Audit) -> Iterator[str]:
    for version in (version for version in audit.versions if version.shed_bytes != 0):
        expected, actual = audit.compute_expected_totals(version), version.totals
        overload_key = CounterKey("rows", OVERLOAD_LABEL, "bytes")
        if actual[overload_key] != expected[overload_key] + version.shed_bytes:
            yield f"{version.name}: {overload_key} is not the bypassed bytes plus {version.shed_bytes} shed bytes"
        if sum_field(actual, "rows", "flows") != sum_field(expected, "rows", "flows"):
            yield f"{version.name}: shedding changed the number of flows"
        for key in (
            key for key in expected.keys() | actual.keys() if key.table == "rows" and key.name != OVERLOAD_LABEL
        ):
            if actual[key] > expected[key] or (key.name == ONE_SIDED_LABEL and actual[key] < expected[key]):
                yield f"{version.name}, {key}: {expected[key]} without shedding, got {actual[key]}"


def check_restored_labels(audit: Audit) -> Iterator[str]:
    for version in (version for version in audit.latest_versions.values() if version.shed_bytes != 0):
        yield f"{version.name} is the last, and has {version.shed_bytes} shed bytes"


Check = Callable[[Audit], Iterator[str]]

CHECKS_BY_PROMISE: dict[int, list[Check]] = {
    1: [check_two_acknowledgements, check_isolated_taps, check_resume_points, check_input_saved_once],
    2: [check_rows_equal_taps, check_taps_equal_input, check_covered_batches, check_final_versions],
    3: [check_labels],
    4: [check_watermarks, check_late_records, check_version_chain, check_read_order],
    5: [check_shed_bytes, check_restored_labels],
}
