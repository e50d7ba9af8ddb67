"""Checks the counters of every publication against the delivered records.

It finds the delivered pieces that explain each (interval, tap) exactly, and compares the labels with the oracle's for
those pieces.
"""

import math
import re
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import cache

import oracle
from expected_results import TapRecord, round_down

from audit.random_load.analysis import Pieces, RandomAudit, explain_cell, explain_pending_cell, parse_time, sum_bytes
from audit.random_load.records import TAPS, build_rules, format_ms
from audit.totals import HOUR_MS, INTERVAL_MS, JOIN_WINDOW_MS

RULES = [oracle.Rule(rule) for rule in tomllib.loads(build_rules(0))["rule"]]
ROUTER_LINK = "router"

FlowKey = tuple[int, oracle.Endpoint, oracle.Endpoint]
# By interval, tap, direction, label without its generation, and the index of bytes, packets or flows.
Counters = Counter[tuple[int, str, str, str, int]]


def remove_generation(label: str) -> str:
    return re.sub(r"-g\d+$", "", label)


def get_flow_key(record: oracle.Record) -> FlowKey:
    return record.protocol, min(record.source, record.destination), max(record.source, record.destination)


def label_pieces(pieces: Iterable[TapRecord]) -> Counters:
    by_record, cells = {piece.record: piece for piece in pieces}, Counters()
    ordered = sorted(by_record, key=lambda record: (TAPS.index(by_record[record].tap), by_record[record].direction))
    for flow in oracle.assemble_flows(ordered):
        for index, (record, label) in enumerate(oracle.label_records(flow, RULES)):
            key = (round_down(record.start, INTERVAL_MS), *by_record[record][:2], remove_generation(label))
            cells[*key, 0] += record.byte_count
            cells[*key, 1] += record.packet_count
            cells[*key, 2] += index == 0
    return cells


def find_required_state(audit: RandomAudit, publication: int, interval: int, tap: str) -> int:
    """Returns the index of the last state that was certainly saved before its hour closed."""
    hour = round_down(interval, HOUR_MS)
    close_times = audit.get_close_times(hour)
    is_clock_close = close_times[tap] == audit.get_clock_close_time(hour)
    return max(
        index
        for index, (change, _, _) in enumerate(audit.cell_states[interval, tap])
        if not change
        or publication == audit.last_publication
        or change.get("end", math.inf) < max(close_times.values())
        or (is_clock_close and change.get("arrival", math.inf) < close_times[tap] - 1)
        or (tap.startswith("file") and change["start"] < close_times[tap] + 0.002)
    )


def check_cells(audit: RandomAudit) -> Iterator[str]:
    """Each interval has the bytes of one saved state, never an earlier one than before, with the oracle's labels."""
    states, engine = audit.cell_states, audit.settings["engine"]
    find_matches = cache(lambda key, byte_count: explain_cell(states[key], byte_count))
    current: dict[tuple[int, str], tuple[float, Pieces]] = {}
    pieces_by_key: dict[FlowKey, set[TapRecord]] = defaultdict(set)
    results_by_key: dict[FlowKey, Counters] = {}
    expected_cells, reported = Counters(), set()
    for publication, cells in audit.cells.items():
        title, until = audit.describe_publication(publication), audit.get_published_until(publication)
        totals, actual_cells = Counter[tuple[int, str]](), Counters()
        for (interval, tap, direction, label), counters in cells.items():
            if tap != ROUTER_LINK:
                totals[interval, tap] += counters[0]
                for counter_index, value in enumerate(counters):
                    actual_cells[interval, tap, direction, remove_generation(label), counter_index] += value
        changed_keys, is_explained = set(), True
        for key in sorted(states.keys() | totals.keys()):
            interval, tap = key
            old_index, old_pieces = current.get(key, (0, frozenset()))
            if interval >= until:
                first_pieces = (piece for state in states[key] if interval == until for piece in state.pieces)
                index: float = 0
                pieces = frozenset(piece for piece in first_pieces if piece.record.start <= until + JOIN_WINDOW_MS)
            else:
                minimum, matches = find_required_state(audit, publication, *key), find_matches(key, totals[key])
                if not matches and audit.awaits_correction(publication, round_down(interval, HOUR_MS)):
                    matches = explain_pending_cell(states[key], totals[key])
                allowed = [match for match in matches if match[0] >= max(minimum, old_index)]
                if not allowed and (key, totals[key]) not in reported:
                    reported.add((key, totals[key]))
                    yield (
                        f"{'a confirmed change is missing' if matches else 'the bytes match no saved state'}: {title} "
                        f"{tap} {format_ms(interval)}: {totals[key]} (states {[match[0] for match in matches]}), "
                        f"minimum state {minimum}, previous {old_index}, "
                        f"of {[sum_bytes(state.pieces) for state in states[key]]}"
                    )
                is_explained &= bool(matches)
                index, pieces = (allowed or matches or [(old_index, old_pieces)])[0]
                audit.notes["explained cells"] += 1
            current[key] = (index, pieces)
            for piece in pieces ^ old_pieces if pieces is not old_pieces else ():
                pieces_by_key[get_flow_key(piece.record)].symmetric_difference_update([piece])
                changed_keys.add(get_flow_key(piece.record))
        for flow_key in changed_keys:
            expected_cells.subtract(results_by_key.get(flow_key, {}))
            results_by_key[flow_key] = label_pieces(pieces_by_key[flow_key])
            expected_cells.update(results_by_key[flow_key])
        is_explained &= "retention_ms" not in engine
        is_explained &= "classification_lag" not in engine or publication == audit.last_publication
        audit.notes["publications with compared labels"] += is_explained
        differences = [
            f"{format_ms(cell[0])[11:16]} {cell[1:]} {actual_cells[cell]} expected {expected_cells[cell]}"
            for cell in sorted(expected_cells.keys() | actual_cells.keys())
            if cell[0] < until and expected_cells[cell] != actual_cells[cell]
        ]
        if differences and is_explained:
            yield f"{len(differences)} labels differ from the oracle: {title}: {differences[:4]}"


def check_traffic_equals_reports(audit: RandomAudit) -> Iterator[str]:
    for publication, cells in audit.cells.items():
        for entry in audit.list_entries(publication):
            hour, rows = parse_time(entry["hour"]), Counter[str]()
            for (interval, _, _, label), counters in cells.items():
                rows[label] += counters[0] * (round_down(interval, HOUR_MS) == hour)
            report = audit.reports[entry["hour"], entry["version"]]
            if rows != Counter({row["label"]: row["bytes"] for row in report["rows"]}):
                yield f"{audit.describe_publication(publication)}: the traffic of {entry['hour']} differs"


def check_publication_times(audit: RandomAudit) -> Iterator[str]:
    for entry in audit.entries:
        close_times = audit.get_close_times(parse_time(entry["hour"]))
        if parse_time(entry["published_at"]) / 1000 + 0.001 < max(close_times.values()):
            yield f"{audit.describe_publication(entry['publication'])} has {entry['hour']} before its close"


def check_withdrawn_bytes(audit: RandomAudit) -> Iterator[str]:
    """A withdrawal's summary has exactly the bytes that were saved for its range."""
    expected = Counter[str]()
    for states in audit.cell_states.values():
        for index, (change, _, _) in enumerate(states):
            if change and change["kind"] == "withdrawal":
                expected[change["reason"]] += sum_bytes(states[index - 1].pieces)
    for event in audit.operations["withdrawal"]:
        is_comparable = event["reason"] in expected and event.get("attempt_count") == 1 and "summary" in event
        if is_comparable and (actual := event["summary"]["total_bytes"]) != expected[event["reason"]]:
            yield f"{event['tap']} {event['reason']}: {actual}, expected {expected[event['reason']]}"


def check_router(audit: RandomAudit) -> Iterator[str]:
    """A router interval is exact or marked. After the first hour, its late records arrive gradually."""
    expected_bytes, endpoint = Counter[int](), oracle.Endpoint(0, b"")
    for start, end, byte_count in (
        record for event in audit.operations["router_records"] for record in event["records"]
    ):
        record = oracle.Record(start, end, oracle.TCP, endpoint, endpoint, byte_count, 0, 0, "", True, "", "", "")
        for piece in oracle.split_at_intervals(record):
            expected_bytes[round_down(piece.start, INTERVAL_MS)] += piece.byte_count
    for event, body in audit.history.list_responses("traffic"):
        publication = event["publication"]
        until, is_final = audit.get_published_until(publication), publication == audit.last_publication
        for interval, expected in expected_bytes.items():
            cells = audit.cells[publication].items()
            actual = sum(counters[0] for key, counters in cells if key[:2] == (interval, ROUTER_LINK))
            gaps = (gap for gap in body["range"]["gaps"] if gap["link"] == ROUTER_LINK)
            is_marked = any(parse_time(gap["from"]) <= interval < parse_time(gap["to"]) for gap in gaps)
            is_due = is_final or interval < audit.settings["start_ms"] + HOUR_MS
            detail = f"{format_ms(interval)}: {actual - expected:+} of {expected} bytes"
            if interval < until and not is_marked and (actual > expected or (is_due and actual < expected)):
                yield f"{audit.describe_publication(publication)} has no mark for {detail}"
            elif is_final:
                audit.notes[f"{'marked' if is_marked else 'measured'} router intervals"] += 1


def check_final_rules(audit: RandomAudit) -> Iterator[str]:
    """Compares the rule generations of the last publication with the confirmed rules commands."""
    if "retention_ms" in audit.settings["engine"]:
        return
    periods = [(0, 0)]
    for event in audit.operations["write"]:
        if event["key"] == "rules" and event.get("ok") and event["value"]:
            match = re.search(r"start from (\S+Z)", event["body"])
            periods.append((parse_time(match[1]) if match else 0, event["value"]))
    pieces_by_key: dict[FlowKey, dict[oracle.Record, TapRecord]] = defaultdict(dict)
    for piece in (piece for states in audit.cell_states.values() for piece in states[-1].pieces):
        pieces_by_key[get_flow_key(piece.record)][piece.record] = piece
    expected = Counter[tuple[int, str, str, str]]()
    for pieces in pieces_by_key.values():
        for flow in oracle.assemble_flows(list(pieces)):
            reply_starts = (record.start for record in flow.records if record.source != flow.records[0].source)
            join_time = next(reply_starts, flow.start)
            for record, label in oracle.label_records(flow, RULES):
                is_relabelled = join_time > flow.start + JOIN_WINDOW_MS and record.start >= round_down(
                    join_time, HOUR_MS
                )
                label_time = join_time if is_relabelled else flow.start
                generation = next(value for start, value in reversed(periods) if start <= label_time)
                interval = round_down(record.start, INTERVAL_MS)
                expected[interval, *pieces[record][:2], label.replace("-g0", f"-g{generation}")] += record.byte_count
    cells = audit.cells[max(audit.cells)]
    actual = Counter({key: counters[0] for key, counters in cells.items() if key[1] != ROUTER_LINK})
    for key in sorted(key for key in actual.keys() | expected.keys() if actual[key] != expected[key]):
        yield f"{format_ms(key[0])[11:16]} {key[1:]} has {actual[key]} bytes, expected {expected[key]}"


CHECKS = [
    check_cells,
    check_traffic_equals_reports,
    check_publication_times,
    check_withdrawn_bytes,
    check_router,
    check_final_rules,
]
