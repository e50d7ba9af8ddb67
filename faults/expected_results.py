"""A model of what a cluster has saved, and its results by `reference/oracle.py`. Times are Unix milliseconds."""

import sys
import threading
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from flow_encoding import START

sys.path.append(str(Path(__file__).resolve().parent / "reference"))

import oracle
from oracle import HOUR_MS, INTERVAL_MS, JOIN_WINDOW_MS

START_MS = START * 1000
ALL_TIME = range(1 << 62)
TAP_NAMES = ("a", "b", "c")


class TapRecord(NamedTuple):
    tap: str
    direction: str
    record: oracle.Record


class Results(NamedTuple):
    # By (hour, label, counter name). The counters are "bytes", "packets" and "flows".
    rows: Counter[tuple[int, str, str]]
    # Bytes by (5-minute interval, label, tap, direction).
    cells: Counter[tuple[int, str, str, str]]
    # By (hour, tap).
    withdrawn_bytes: Counter[tuple[int, str]]


def round_down(time_ms: int, unit_ms: int) -> int:
    return time_ms // unit_ms * unit_ms


def get_close_time(hour: int) -> int:
    """Returns the watermark that every tap must reach to close the hour that starts at `hour`."""
    return hour + HOUR_MS + JOIN_WINDOW_MS


def split_records(records: Iterable[TapRecord]) -> set[TapRecord]:
    """Returns the pieces of `records`, cut at the interval boundaries."""
    return {entry._replace(record=piece) for entry in records for piece in oracle.split_at_intervals(entry.record)}


class ClusterModel:
    """Tracks the acknowledged commands. One thread per tap, and one for the rules, may update it concurrently."""

    def __init__(self, rules_text: str) -> None:
        self.lock = threading.Lock()
        self.saved_pieces: set[TapRecord] = set()
        self.rule_periods: list[tuple[range, list[oracle.Rule]]] = []
        self.watermarks = dict.fromkeys(TAP_NAMES, START_MS)
        # Both are by (hour, tap). `cumulative_bytes` includes `withdrawn_bytes`.
        self.cumulative_bytes: Counter[tuple[int, str]] = Counter()
        self.withdrawn_bytes: Counter[tuple[int, str]] = Counter()
        # The keys of `withdrawn_bytes` that are unknown, because a withdrawal followed a partially saved file.
        self.indeterminate_withdrawals: set[tuple[int, str]] = set()
        # For each hour that may be closed, each tap's cumulative bytes before the closing watermark was sent.
        self.bytes_before_close: dict[int, dict[str, int]] = {}
        self.apply_rules(rules_text, ALL_TIME)

    def advance_watermark(self, tap: str, watermark: int) -> None:
        """Must be called before `watermark` is sent, so that `bytes_before_close` is a lower bound."""
        with self.lock:
            self.watermarks[tap] = watermark
            for hour in range(START_MS, self.get_closed_until(), HOUR_MS):
                self.bytes_before_close.setdefault(
                    hour, {name: self.cumulative_bytes[hour, name] for name in TAP_NAMES}
                )

    def save_records(self, records: Iterable[TapRecord]) -> None:
        """Pieces that are already saved count once. Different records must have distinct pieces."""
        pieces = split_records(records)
        with self.lock:
            for tap, _, record in pieces - self.saved_pieces:
                self.cumulative_bytes[round_down(record.start, HOUR_MS), tap] += record.byte_count
            self.saved_pieces |= pieces

    def withdraw_records(self, tap: str, period: range, has_partial_file: bool) -> None:
        with self.lock:
            pieces = {piece for piece in self.saved_pieces if piece.tap == tap and piece.record.start in period}
            self.saved_pieces -= pieces
            for _, _, record in pieces:
                self.withdrawn_bytes[round_down(record.start, HOUR_MS), tap] += record.byte_count
            if has_partial_file:
                self.indeterminate_withdrawals |= {(round_down(start, HOUR_MS), tap) for start in period[::INTERVAL_MS]}

    def apply_rules(self, rules_text: str, period: range) -> None:
        self.rule_periods.append((period, [oracle.Rule(rule) for rule in tomllib.loads(rules_text)["rule"]]))

    def get_rules(self, time_ms: int) -> list[oracle.Rule]:
        return next(rules for period, rules in reversed(self.rule_periods) if time_ms in period)

    def get_closed_until(self) -> int:
        """Returns the end of the last closed hour."""
        return round_down(min(self.watermarks.values()) - JOIN_WINDOW_MS, HOUR_MS)

    def label_records(self, flow: oracle.Flow) -> Iterator[tuple[oracle.Record, str]]:
        """Like `oracle.label_records`, with the rules in force at the flow's start and at its late join."""
        first_side = flow.records[0].source
        join_time = next((record.start for record in flow.records if record.source != first_side), flow.start)
        label = joined_label = oracle.classify_head(flow, flow.start, self.get_rules(flow.start))
        if join_time > flow.start + JOIN_WINDOW_MS:
            joined_label = oracle.classify_head(flow, join_time, self.get_rules(join_time))
        for record in flow.records:
            yield record, label if record.start < round_down(join_time, HOUR_MS) else joined_label

    def compute_results(self, period: range) -> Results:
        """Returns the expected results of the whole hours in `period`. No update may run concurrently."""
        pieces_by_key: dict[tuple[object, ...], dict[oracle.Record, TapRecord]] = defaultdict(dict)
        for piece in self.saved_pieces:
            record = piece.record
            pieces_by_key[record.protocol, *sorted((record.source, record.destination))][record] = piece

        results = Results(Counter(), Counter(), Counter())
        for pieces in pieces_by_key.values():
            for flow in oracle.assemble_flows(list(pieces)):
                for index, (record, label) in enumerate(self.label_records(flow)):
                    if record.start not in period:
                        continue
                    hour = round_down(record.start, HOUR_MS)
                    tap, direction, _ = pieces[record]
                    results.rows[hour, label, "bytes"] += record.byte_count
                    results.rows[hour, label, "packets"] += record.packet_count
                    results.rows[hour, label, "flows"] += int(index == 0)
                    results.cells[round_down(record.start, INTERVAL_MS), label, tap, direction] += record.byte_count
        for (hour, tap), byte_count in self.withdrawn_bytes.items():
            if hour in period and (hour, tap) not in self.indeterminate_withdrawals:
                results.withdrawn_bytes[hour, tap] = byte_count
        return results
