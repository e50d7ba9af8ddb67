"""Checks provisional traffic against the input of a scenario."""

from collections import Counter
from collections.abc import Iterator

from audit.analysis import Audit
from audit.probes import LATE_TAP
from audit.scenarios import STEADY_LATENESS
from audit.totals import HOUR_MS, INTERVAL_MS, MINUTE_MS, CounterKey, Json, parse_time_ms

# Bytes by link, and by the start and length of a period.
PeriodBytes = Counter[tuple[str, int, int]]


def sum_input(audit: Audit) -> PeriodBytes:
    # A batch from before an upgrade has no counters by minute.
    period_ms = INTERVAL_MS if audit.history.list_commands("nodes", "finish-upgrade") else MINUTE_MS
    sums = PeriodBytes()
    for record in audit.on_time_records:
        for time_ms, byte_count in record.prorate_total(record.byte_count, period_ms):
            sums[record.tap, time_ms, period_ms] += byte_count
    for hour_ms, totals in audit.on_time_totals.items():
        for tap in audit.exports:
            sums[tap, hour_ms, HOUR_MS] = totals[CounterKey("taps", tap, "bytes")]
    return sums


def apply_corrections(audit: Audit, sums: PeriodBytes, operation: Json) -> tuple[PeriodBytes, set[str]]:
    """Returns `sums` after the moves that preceded `operation`, and the links whose bytes were unknown during it."""
    sums, unknown_links = sums.copy(), {LATE_TAP}
    for command in audit.history.list_commands("records"):
        source = command.get_option("--tap")
        if command.started_ms > operation["end"] * 1000:
            continue
        if command.arguments[1] == "withdraw":
            unknown_links.add(source)
        elif command.finished_ms >= operation["start"] * 1000 - 1:
            unknown_links |= {source, command.get_option("--to-tap")}
        else:
            period = range(*(parse_time_ms(command.get_option(name)) for name in ("--from", "--to")))
            for key in [key for key in sums if key[0] == source and key[1] in period]:
                byte_count, sums[key] = sums[key], 0
                sums[command.get_option("--to-tap"), *key[1:]] += byte_count
    return sums, unknown_links


def check_provisional_traffic(audit: Audit) -> Iterator[str]:
    """No period exceeds its input, and each one before `complete_until` equals it, unless it has late or lost input."""
    responses = audit.history.list_responses("provisional")
    input_sums = sum_input(audit) if responses else PeriodBytes()
    periods_ms = {link: period_ms for link, _, period_ms in input_sums}
    late_links = set(audit.exports) if audit.scenario and audit.scenario.trace_options == STEADY_LATENESS else set()
    for operation, body in responses:
        name = f"the provisional traffic at {operation['start']:.1f}"
        if body["total_bytes"] != sum(row["bytes"] for row in body["rows"]):
            yield f"{name} has a total that differs from its rows"
        expected, unknown_links = apply_corrections(audit, input_sums, operation)
        actual = PeriodBytes()
        for row in (row for row in body["rows"] if row["link"] not in unknown_links):
            period_ms = periods_ms[row["link"]]
            actual[row["link"], parse_time_ms(row["time"]) // period_ms * period_ms, period_ms] += row["bytes"]
        bounds_ms = {link["link"]: parse_time_ms(link["complete_until"] or "0") for link in body["links"]}
        for key in (key for key in expected.keys() | actual.keys() if key[0] not in unknown_links):
            link, start_ms, period_ms = key
            is_lost = start_ms // HOUR_MS * HOUR_MS in audit.lossy_hours
            is_covered = parse_time_ms(body["from"]) <= start_ms <= bounds_ms[link] - period_ms
            is_complete = is_covered and link not in late_links and not is_lost
            audit.notes["complete provisional periods"] += is_complete
            if actual[key] > expected[key] or (is_complete and actual[key] < expected[key]):
                yield f"{name} has {actual[key]} bytes of {link} from {start_ms}, and the input has {expected[key]}"
