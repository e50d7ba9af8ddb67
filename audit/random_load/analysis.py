"""What follows from a history of the random load: its publications, and the saved states of each interval."""

import itertools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import cache, cached_property
from typing import NamedTuple

import oracle
from expected_results import TapRecord, round_down

from audit.analysis import Observations
from audit.history import History, parse_json
from audit.random_load.records import TAPS, decode_entry
from audit.totals import HOUR_MS, INTERVAL_MS, JOIN_WINDOW_MS, Json, parse_time_ms

Pieces = frozenset[TapRecord]
# Bytes, packets and flows by interval, link, direction and label.
Cells = dict[tuple[int, str, str, str], tuple[int, int, int]]

parse_time = cache(parse_time_ms)


class CellState(NamedTuple):
    """What one tap has saved for one interval after `change`, which is a delivery or a withdrawal."""

    change: Json | None
    pieces: Pieces
    added_pieces: list[TapRecord]


def sum_bytes(pieces: Iterable[TapRecord]) -> int:
    return sum(piece.record.byte_count for piece in pieces)


def list_cancelled_reasons(event: Json) -> list[str]:
    """Returns the withdrawals that a cancellation names or, if its outcome is unknown, has been seen to undo."""
    return re.findall(r"ticket-\d+", event["body"]) if event["ok"] else [event["reason"]] * int(event["is_undone"])


def explain_cell(states: list[CellState], byte_count: int) -> list[tuple[float, Pieces]]:
    """Returns each (state index, pieces) with `byte_count`. A fractional index is a partially saved delivery."""
    matches: list[tuple[float, Pieces]] = [
        (index, state.pieces) for index, state in enumerate(states) if sum_bytes(state.pieces) == byte_count
    ]
    for index, (_, _, added) in enumerate([] if matches else states):
        base = states[index - 1].pieces
        for order in (added, sorted(added, key=lambda piece: piece.record.start)):
            sums = list(itertools.accumulate((piece.record.byte_count for piece in order), initial=sum_bytes(base)))
            if added and byte_count in sums:
                count = sums.index(byte_count)
                matches.append((index - 1 + count / len(sums), base.union(order[:count])))
    return matches


def explain_pending_cell(states: list[CellState], byte_count: int) -> list[tuple[float, Pieces]]:
    """Like `explain_cell`, but the earliest pieces of the last delivery may await a correction.

    A pass counts late records only in the slices that it has not processed yet.
    """
    matches: list[tuple[float, Pieces]] = []
    for index, (_, _, added) in enumerate(states):
        base, order = states[index - 1].pieces, sorted(added, key=lambda piece: piece.record.start)
        sums = list(itertools.accumulate((piece.record.byte_count for piece in order), initial=0))
        indexes_by_sum, added_bytes = {total: end for end, total in enumerate(sums)}, byte_count - sum_bytes(base)
        for start, omitted_bytes in enumerate(sums):
            if (end := indexes_by_sum.get(omitted_bytes + added_bytes, 0)) > start:
                matches.append((index - 1 + (end - start) / len(sums), base.union(order[start:end])))
    return matches


class RandomAudit(Observations):
    def __init__(self, history: History) -> None:
        super().__init__(history)
        self.operations = history.operations
        self.settings = self.operations["settings"][0]
        self.entries: list[Json] = parse_json(self.operations["final_versions"][0]["body"])
        # By hour and version.
        self.publications = {(entry["hour"], entry["version"]): entry["publication"] for entry in self.entries}
        self.last_publication: int = max(self.publications.values())
        self.reports = {
            (version.report["hour"], version.report["version"]): version.report for version in self.versions
        }

    def describe_event(self, event: Json) -> str:
        times = "..".join(f"{event.get(name, math.inf) - self.settings['start']:.2f}" for name in ("start", "end"))
        outcome = f"{event.get('code')} {event.get('error', '')[-170:].strip()}"
        return f"[{times} node {event.get('node')} `{event.get('request', '')[:110]}` -> {outcome}]"

    def describe_publication(self, publication: int) -> str:
        entry = self.list_entries(publication)[0]
        elapsed = parse_time(entry["published_at"]) / 1000 - self.settings["start"]
        return f"publication {publication} of {self.last_publication} ({entry['reason']}, at {elapsed:.1f})"

    def list_entries(self, publication: int) -> list[Json]:
        return [entry for entry in self.entries if entry["publication"] == publication]

    def get_published_until(self, publication: int) -> int:
        hours = (hour for (hour, _), number in self.publications.items() if number <= publication)
        return max(map(parse_time, hours)) + HOUR_MS

    def awaits_correction(self, publication: int, hour: int) -> bool:
        """Returns whether the version of `hour` that is current at `publication` has that note."""
        keys = (
            key for key, number in self.publications.items() if number <= publication and parse_time(key[0]) == hour
        )
        key = max(keys, default=None)
        return key is not None and any("await a correction" in note for note in self.reports[key]["notes"])

    def get_clock_close_time(self, hour: int) -> float:
        """Returns the wall time at which a live tap's clock closes `hour`."""
        return (hour + HOUR_MS + JOIN_WINDOW_MS) / 1000 + int(self.settings["max_delay"])

    def get_close_times(self, hour: int) -> dict[str, float]:
        """Returns, by tap, the earliest wall time at which its watermark can have closed `hour`."""
        times = {tap: math.inf if tap.startswith("file") else self.get_clock_close_time(hour) for tap in TAPS}
        for event in self.operations["watermark"]:
            if event["value"] >= hour + HOUR_MS + JOIN_WINDOW_MS:
                times[event["tap"]] = min(times[event["tap"]], event["start"])
        return times

    @cached_property
    def cells(self) -> dict[int, Cells]:
        """By publication."""
        return {
            event["publication"]: {
                (parse_time(row["time"]), row["link"], row["direction"], row["label"]): (
                    row["bytes"],
                    row["packets"],
                    row["flows"],
                )
                for row in body["rows"]
            }
            for event, body in self.history.list_responses("traffic")
        }

    @cached_property
    def cell_states(self) -> dict[tuple[int, str], list[CellState]]:
        """By interval and tap, oldest first."""
        states: dict[tuple[int, str], list[CellState]] = defaultdict(lambda: [CellState(None, frozenset(), [])])
        cancelled = {reason for event in self.operations["cancel"] for reason in list_cancelled_reasons(event)}
        withdrawals = [event for event in self.operations["withdrawal"] if event["reason"] not in cancelled]
        for event in sorted(self.operations["delivery"] + withdrawals, key=lambda event: event["start"]):
            if event["kind"] == "withdrawal":
                for interval in range(event["period"][0], event["period"][1], INTERVAL_MS):
                    states[interval, event["tap"]].append(CellState(event, frozenset(), []))
                continue
            pieces_by_interval = defaultdict(list)
            for entry in map(decode_entry, [] if "failure" in event else event["records"]):
                for piece in oracle.split_at_intervals(entry.record):
                    pieces_by_interval[round_down(piece.start, INTERVAL_MS)].append(entry._replace(record=piece))
            for interval, pieces in pieces_by_interval.items():
                cell = states[interval, event["tap"]]
                if added := [piece for piece in pieces if piece not in cell[-1].pieces]:
                    cell.append(CellState(event, cell[-1].pieces.union(added), added))
        return states

    def compute_billable_rate(self, publication: int, link: str, period: range) -> int:
        samples: dict[int, Counter[str]] = defaultdict(Counter)
        for (interval, tap, direction, _), counters in self.cells.get(publication, {}).items():
            if tap == link and interval in period:
                samples[interval][direction] += counters[0]
        ranked = (
            sorted((sample[direction] for sample in samples.values()), reverse=True) for direction in ("in", "out")
        )
        return (max(values[len(values) // 20] for values in ranked) * 8 + 150) // 300 if samples else 0
