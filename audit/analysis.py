"""What follows from a history and its workload: the saved batches, the close of each hour and the expected totals."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from functools import cache, cached_property
from itertools import combinations
from pathlib import Path

from audit.deployment import DEPLOYMENT_FILE_NAME, read_deployment
from audit.history import Batch, Command, History, Stream
from audit.probes import CONTENT_TYPES, LATE_TAP, PROBE_TAPS, Probes, Record
from audit.router import TOTALS_TAP, Routers
from audit.totals import (
    HOUR_MS,
    INTERVAL_MS,
    JOIN_WINDOW_MS,
    CounterKey,
    Json,
    Totals,
    parse_ground_truth,
    parse_hour_ms,
    parse_time_ms,
    parse_totals,
)
from audit.workload import BULK_REPORT_FILE_NAME, RENAMED_LABELS, Schedule, read_schedule

LATE_BYTES_KEY = CounterKey("taps", LATE_TAP, "bytes")
# A restore from the object store loses nothing that is older.
MAX_BACKUP_AGE_MS = 60_000


@dataclass
class Version:
    report: Json
    first_read_ms: int

    def __post_init__(self) -> None:
        self.name = f"version {self.report['version']} of {self.report['hour']}"
        self.hour_ms = parse_hour_ms(self.report)
        self.totals = parse_totals(self.report)
        self.shed_bytes: int = sum(tap["outcomes"]["shed_bytes"] for tap in self.report["taps"])
        self.withdrawn_bytes: dict[str, int] = {tap["tap"]: tap["withdrawn_bytes"] for tap in self.report["taps"]}
        self.added_bytes: dict[str, int] = {tap["tap"]: tap["added_bytes"] for tap in self.report["taps"]}
        self.has_new_labels = any(row["label"] in RENAMED_LABELS.values() for row in self.report["rows"])
        self.is_reclassified = self.has_new_labels and len(self.report["rules_digests"]) == 1
        if not self.is_reclassified:
            # An hour that closes during a reclassification names both rules. Each label's two rows must then add up.
            for old_label, new_label in RENAMED_LABELS.items():
                for key in [key for key in self.totals if key.table == "rows" and key.name == new_label]:
                    self.totals[key._replace(name=old_label)] += self.totals.pop(key)

    def has_loss_note(self, tap: str) -> bool:
        return any(note.startswith("Data loss") and f'tap "{tap}"' in note for note in self.report["notes"])


def find_resume_index(stream: Stream, successor: Stream) -> int | None:
    """Returns the number of batches of `stream` after which `successor` resumed."""
    points = [stream.resume_point, *(batch.end for batch in stream.batches)]
    return max((index for index, point in enumerate(points) if point == successor.resume_point), default=None)


def sum_batches(tap: str, batches: list[Batch], hour_ms: int) -> Totals:
    counters = [batch.counters[hour_ms] for batch in batches if hour_ms in batch.counters]
    return Totals({CounterKey("taps", tap, field): sum(c[field] for c in counters) for field in ("bytes", "packets")})


@cache
def create_routers(seed: int, start_ms: int, duration_ms: int) -> Routers:
    """It takes a second, and the tests analyse many histories of one workload."""
    return Routers(Schedule(seed, start_ms, duration_ms, duration_ms, 1, {}, []))


class Observations:
    """What follows from a history of any workload."""

    def __init__(self, history: History) -> None:
        self.history = history
        # What the checks have compared, and findings that are no violations.
        self.notes = Counter[str]()
        first_reads = {key: read.received_ms for read in reversed(history.reads) for key in read.report_hashes}
        self.versions = [Version(history.reports[key], time_ms) for key, time_ms in first_reads.items()]
        self.versions.sort(key=lambda version: (version.hour_ms, version.report["version"]))
        self.latest_versions = {version.hour_ms: version for version in self.versions}

        # A restore loses what was published between these times. Nothing may be published while a backup command runs.
        self.backup_ms = min((command.finished_ms for command in history.list_commands("backup")), default=math.inf)
        self.restore_ms = min((command.started_ms for command in history.list_commands("restore")), default=math.inf)
        # The object store may have more than it promises.
        self.restored_digests: set[str] = set()
        if self.backup_ms > self.restore_ms:
            self.backup_ms = self.restore_ms - MAX_BACKUP_AGE_MS
            feeds = (
                command for command in history.list_commands("versions", "feed") if command.started_ms > self.restore_ms
            )
            self.restored_digests = {entry["digest"] for feed in feeds for entry in json.loads(feed.output)["versions"]}

    def is_lost(self, version: Version, time_ms: int) -> bool:
        """Says whether a restore has lost `version` by `time_ms`."""
        is_after_backup = self.backup_ms < version.first_read_ms < self.restore_ms < time_ms
        return is_after_backup and version.report["digest"] not in self.restored_digests

    def list_successions(self) -> Iterator[tuple[Version | None, Version]]:
        """Yields each version, after the version of its hour that it replaced."""
        for index, version in enumerate(self.versions):
            earlier_versions = (other for other in reversed(self.versions[:index]) if other.hour_ms == version.hour_ms)
            yield (
                next((other for other in earlier_versions if not self.is_lost(other, version.first_read_ms)), None),
                version,
            )

    def list_record_changes(self, action: str, hour_ms: int) -> list[Command]:
        """Returns the confirmed commands `records ACTION` whose range has the start of the hour."""
        return [
            command
            for command in self.history.list_commands("records", action)
            if "--confirm" in command.arguments
            and parse_time_ms(command.get_option("--from")) <= hour_ms < parse_time_ms(command.get_option("--to"))
        ]


class Audit(Observations):
    """A history, the generated workload of a scenario, and what follows from both."""

    def __init__(self, directory: Path, history: History, lossy_hours: Collection[int] = ()) -> None:
        """In `lossy_hours`, a fault destroyed the only copy of some input. Those hours must declare their losses."""
        super().__init__(history)
        self.scenario = read_deployment(directory).scenario if (directory / DEPLOYMENT_FILE_NAME).exists() else None
        self.lossy_hours = {*lossy_hours, *map(parse_time_ms, self.scenario.lossy_hours if self.scenario else ())}
        self.schedule = read_schedule(directory)
        self.probes = Probes(self.schedule)
        self.on_time_totals = self.probes.on_time_totals
        if self.schedule.bulk_taps:
            for report in json.loads((directory / BULK_REPORT_FILE_NAME).read_text()):
                self.on_time_totals[parse_hour_ms(report)].update(parse_totals(report))
        self.exports = {command.get_option("--name"): command for command in history.list_commands("bench", "export")}
        for export in self.exports.values():
            for hour_ms, hour in json.loads(export.output)["hours"].items():
                self.on_time_totals[int(hour_ms)].update(parse_ground_truth(hour))
        self.routers = (
            create_routers(self.schedule.seed, self.schedule.start_ms, self.schedule.duration_ms)
            if TOTALS_TAP in self.schedule.live_taps
            else None
        )
        if self.routers:
            for hour_ms, totals in self.routers.totals.items():
                self.on_time_totals[hour_ms].update(totals)
        self.exact_versions = [version for version in self.versions if version.hour_ms not in self.lossy_hours]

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
        for tap, export in self.exports.items():
            offset_ms = parse_time_ms(export.get_option("--real-time-from")) - self.schedule.start_ms
            times_ms[tap] = [close_ms + offset_ms + self.schedule.watermark_delay_ms]
            for command in self.history.list_commands("tap"):
                if command.get_option("--name") == tap and parse_time_ms(command.get_option("--until")) >= close_ms:
                    times_ms[tap].append(command.started_ms)
        for tap in PROBE_TAPS:
            rounds = self.history.probe_rounds[tap].items()
            times_ms[tap] = [
                entry.started_ms for index, entry in rounds if self.schedule.get_watermark_ms(index) >= close_ms
            ]
        return max((min(tap_times_ms, default=math.inf), tap) for tap, tap_times_ms in times_ms.items())

    def list_withdrawals(self, tap: str, hour_ms: int) -> list[Command]:
        return [
            command for command in self.list_record_changes("withdraw", hour_ms) if command.get_option("--tap") == tap
        ]

    def list_included_moves(self, version: Version) -> list[Command]:
        """The moves cover whole hours, swap nothing, and have no tap in common."""
        moves = self.list_record_changes("move", version.hour_ms)
        return [command for command in moves if version.added_bytes.get(command.get_option("--to-tap"))]

    def count_moved_bytes(self, version: Version, option: str) -> Counter[str]:
        """Returns the bytes that `version` must have moved, by the tap that `option` names."""
        totals = self.on_time_totals[version.hour_ms]
        return Counter(
            {
                command.get_option(option): totals[CounterKey("taps", command.get_option("--tap"), "bytes")]
                for command in self.list_included_moves(version)
            }
        )

    @cached_property
    def on_time_records(self) -> list[Record]:
        """Those that this package creates. Only the hourly totals of the generator's records are known."""
        records = [record for (tap, _), records in self.probes.records.items() for record in records if tap != LATE_TAP]
        return records + (self.routers.records if self.routers else [])

    def list_implausible_taps(self) -> tuple[str, ...]:
        return () if self.schedule.has_plausible_probes else PROBE_TAPS

    def list_late_rounds(self, hour_ms: int) -> list[int]:
        return [index for index, changes in self.probes.late_changes.items() if hour_ms in changes]

    def find_late_rounds(self, hour_ms: int, byte_count: int) -> set[int]:
        """Returns the late rounds whose bytes in the hour add up to `byte_count`, or none if no subset does."""
        rounds = self.list_late_rounds(hour_ms)
        for subset in (subset for size in range(len(rounds) + 1) for subset in combinations(rounds, size)):
            if sum(self.probes.late_changes[index][hour_ms][LATE_BYTES_KEY] for index in subset) == byte_count:
                return set(subset)
        return set()

    def find_included_rounds(self, version: Version) -> set[int]:
        return self.find_late_rounds(version.hour_ms, version.totals[LATE_BYTES_KEY])

    def find_withdrawn_rounds(self, version: Version) -> set[int]:
        return self.find_late_rounds(version.hour_ms, version.withdrawn_bytes.get(LATE_TAP, 0))

    def find_accounted_rounds(self, version: Version) -> set[int]:
        return self.find_included_rounds(version) | self.find_withdrawn_rounds(version)

    def has_restored_labels(self, previous: Version, version: Version) -> bool:
        """Says whether the shed bytes fell by any amount but that of late rounds which `version` withdraws."""
        withdrawn_sums = {0}
        for index in self.find_withdrawn_rounds(version) & self.find_included_rounds(previous):
            changes = self.probes.late_changes[index][version.hour_ms]
            # Without their late halves, these flows are one-sided, and those are never shed.
            byte_count = sum(changes[CounterKey("rows", label, "bytes")] for label in CONTENT_TYPES)
            withdrawn_sums |= {total + byte_count for total in withdrawn_sums}
        decrease = previous.shed_bytes - version.shed_bytes
        return decrease > 0 and decrease not in withdrawn_sums

    def count_input_intervals(self, hour_ms: int) -> int:
        start_ms = max(hour_ms, self.schedule.start_ms)
        end_ms = min(hour_ms + HOUR_MS, self.schedule.start_ms + self.schedule.duration_ms)
        return len(range(start_ms - start_ms % INTERVAL_MS, end_ms, INTERVAL_MS))

    def find_coverage(self, hour_ms: int) -> dict[str, Json]:
        """Returns each link's row in the last recorded statement of the hour."""
        return {
            row["name"]: row
            for command in self.history.list_commands("statement")
            if parse_time_ms(command.get_option("--from")) == hour_ms
            for row in json.loads(command.output)["usage"]
            if row["kind"] == "link"
        }

    def compute_expected_totals(self, version: Version) -> Totals:
        expected = self.on_time_totals[version.hour_ms].copy()
        for index in self.find_included_rounds(version):
            expected.update(self.probes.late_changes[index][version.hour_ms])
        for command in self.list_included_moves(version):
            for field in ("bytes", "packets"):
                count = expected.pop(CounterKey("taps", command.get_option("--tap"), field))
                expected[CounterKey("taps", command.get_option("--to-tap"), field)] += count
        if version.is_reclassified:
            for key in [key for key in expected if key.table == "rows" and key.name in RENAMED_LABELS]:
                expected[key._replace(name=RENAMED_LABELS[key.name])] = expected.pop(key)
        return expected
