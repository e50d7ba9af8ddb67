"""Describes what a history exercised, since a check proves nothing about events that did not occur."""

from collections import Counter
from collections.abc import Iterator

from audit.checks import Audit
from audit.totals import sum_field


def describe_history(audit: Audit) -> Iterator[str]:
    history = audit.history
    streams = [stream for streams in history.streams.values() for stream in streams]
    batches = [batch for stream in streams for batch in stream.batches]
    flow_count = sum(sum_field(totals, "rows", "flows") for totals in audit.on_time_totals.values())
    times_ms = [batch.sent_ms for batch in batches] or [0]
    start_ms, duration_ms = min(times_ms), max(1, max(times_ms) - min(times_ms))
    yield f"{flow_count} flows in {duration_ms / 1000:.0f} s: {flow_count * 1000 // duration_ms} per second"
    sealed = [batch for tap in audit.saved_batches.values() for stream in tap.values() for batch in stream]
    yield (
        f"{len(batches)} batches in {len(streams)} streams; {sum(not batch.dropped_ms for batch in sealed)} saved by a "
        f"seal, {len(batches) - len(sealed)} discarded and sent again"
    )
    round_count = sum(len(rounds) for rounds in history.probe_rounds.values())
    yield f"{round_count} probe rounds; {len(history.isolations)} recorded isolations"
    yield f"successful reads: {dict(sorted(Counter(read.endpoint for read in history.reads).items()))}"
    for version in audit.versions:
        close_ms, tap = audit.find_close(version.hour_ms)
        yield (
            f"{version.name}: read at {(version.first_read_ms - start_ms) / 1000:.0f} s, "
            f"{(version.first_read_ms - close_ms) / 1000:.1f} s after the watermark of {tap}; "
            f"late rounds {sorted(audit.find_included_rounds(version))}; {version.shed_bytes} shed bytes; "
            f"{version.report['reason']}; notes {version.report['notes']}"
        )
