"""Describes what a history exercised, since a check proves nothing about events that did not occur."""

import json
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from audit.analysis import Audit, Observations
from audit.totals import CounterKey, parse_time_ms, sum_field

# A longer time between two saves of a live tap is listed.
MAX_SAVE_GAP_MS = 3000


def describe_requests(audit: Observations) -> Iterator[str]:
    history = audit.history
    yield f"{len(history.list_requests())} requests, {len(audit.versions)} versions"
    yield f"faults: {dict(Counter(operation['fault'] for operation in history.operations['fault']))}"
    yield f"failed processes and commands: {dict(history.failure_counts)}"
    yield f"successful commands: {dict(Counter(' '.join(command.arguments[:2]) for command in history.commands))}"
    yield f"successful reads: {dict(sorted(Counter(read.endpoint for read in history.reads).items()))}"
    for version in audit.latest_versions.values():
        for tap in version.report["taps"]:
            # Many generated counters are impossibly large on purpose.
            quality = tap["source_quality"]
            if defects := {name: count for name, count in quality.items() if count and "impossible" not in name}:
                yield f"{version.name}, {tap['tap']}: {defects}"


def describe_live_taps(audit: Audit, start_ms: int) -> Iterator[str]:
    for tap, export in sorted(audit.exports.items()):
        record_count = json.loads(export.output)["record_count"]
        yield f"{tap}: {record_count} records, {record_count * 1000 // audit.schedule.duration_ms} per second"
    for tap in audit.schedule.live_taps:
        processes = [process for process in audit.history.live_saves if process.partition("@")[0] == tap]
        saves = sorted((save.saved_ms, process) for process in processes for save in audit.history.live_saves[process])
        for (previous_ms, previous_process), (saved_ms, process) in pairwise(saves):
            if process != previous_process or saved_ms - previous_ms > MAX_SAVE_GAP_MS:
                yield (
                    f"    {previous_process} saved at {(previous_ms - start_ms) / 1000:.1f} s, "
                    f"and {process} {(saved_ms - previous_ms) / 1000:.1f} s later"
                )


def describe_losses(audit: Audit) -> Iterator[str]:
    for version in audit.latest_versions.values():
        expected = audit.compute_expected_totals(version)
        for tap in version.report["taps"]:
            key = CounterKey("taps", tap["tap"], "bytes")
            if version.totals[key] != expected[key]:
                yield f"{version.name}: {version.totals[key] / max(1, expected[key]):.4%} of the {key}"


def describe_scenario(audit: Audit) -> Iterator[str]:
    history = audit.history
    streams = [stream for streams in history.streams.values() for stream in streams]
    batches = [batch for stream in streams for batch in stream.batches]
    flow_count = sum(sum_field(totals, "rows", "flows") for totals in audit.on_time_totals.values())
    times_ms = [batch.sent_ms for batch in batches]
    for export in audit.exports.values():
        times_ms += [parse_time_ms(export.get_option("--real-time-from")), export.finished_ms]
    times_ms = times_ms or [0]
    start_ms, duration_ms = min(times_ms), max(1, max(times_ms) - min(times_ms))
    yield f"{flow_count} flows in {duration_ms / 1000:.0f} s: {flow_count * 1000 // duration_ms} per second"
    sealed = [batch for tap in audit.saved_batches.values() for stream in tap.values() for batch in stream]
    yield (
        f"{len(batches)} batches in {len(streams)} streams; {sum(not batch.dropped_ms for batch in sealed)} saved by a "
        f"seal, {len(batches) - len(sealed)} discarded and sent again"
    )
    yield from describe_live_taps(audit, start_ms)
    yield from describe_losses(audit)
    round_count = sum(len(rounds) for rounds in history.probe_rounds.values())
    durations_ms = [isolation.end_ms - isolation.start_ms for isolation in history.isolations]
    yield f"{round_count} probe rounds; isolations of {durations_ms} ms"
    for version in audit.versions:
        close_ms, tap = audit.find_close(version.hour_ms)
        yield (
            f"{version.name}: read at {(version.first_read_ms - start_ms) / 1000:.0f} s, "
            f"{(version.first_read_ms - close_ms) / 1000:.1f} s after the watermark of {tap}; "
            f"late rounds {sorted(audit.find_included_rounds(version))}; {version.shed_bytes} shed bytes; "
            f"{version.report['reason']}; {len(version.report['notes'])} notes"
        )
