"""The checks that need the generated workload of a scenario. Each check yields one sentence per violation."""

import json
import math
import re
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from audit.analysis import Audit, find_resume_index, sum_batches
from audit.probes import LATE_TAP, PROBE_TAPS
from audit.provisional import check_provisional_traffic
from audit.router import ROUTER_DIRECTIONS
from audit.scenarios import SETTING_COMMANDS
from audit.totals import (
    HOUR_MS,
    ONE_SIDED_LABEL,
    OVERLOAD_LABEL,
    CounterKey,
    Json,
    list_differences,
    parse_time_ms,
    sum_field,
)

# The largest difference between the clocks of two recording machines. All readers must share one machine.
CLOCK_TOLERANCE_MS = 100
IMPOSSIBLE_RECORD_DEFECTS = {"impossible_records", "impossible_bytes", "loss_marks"}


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
            periods += [(save.sent_ms, save.saved_ms) for save in audit.history.live_saves.get(tap, [])]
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


def check_taps_equal_input(audit: Audit) -> Iterator[str]:
    for version in audit.exact_versions:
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
        elif missing := set(audit.list_late_rounds(hour_ms)) - audit.find_accounted_rounds(version):
            yield f"{version.name} is the last, and lacks the late rounds {missing}"


def check_labels(audit: Audit) -> Iterator[str]:
    for version in (version for version in audit.exact_versions if version.shed_bytes == 0):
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
        for index in set(audit.list_late_rounds(version.hour_ms)) - audit.find_accounted_rounds(version):
            entry = audit.history.probe_rounds[LATE_TAP].get(index)
            if entry and entry.saved_ms and entry.saved_ms + CLOCK_TOLERANCE_MS < close_ms:
                yield f"{version.name} lacks late round {index}, which was saved before the hour closed"
    for previous, version in audit.list_successions():
        if previous and (missing := audit.find_accounted_rounds(previous) - audit.find_accounted_rounds(version)):
            yield f"{version.name} lacks the late rounds {missing}, which {previous.name} has"


def check_bills(audit: Audit) -> Iterator[str]:
    """A bill's number always names the same charges, also after a correction or a restore."""
    commands = [*audit.history.list_commands("bills", "issue"), *audit.history.list_commands("bills", "show")]
    bills: dict[int, Json] = {}
    for command in sorted(commands, key=lambda command: command.started_ms):
        output = json.loads(command.output)
        bill = {field: output[field] for field in ("link", "month", "issued_at", "charges")}
        if command.arguments[1] == "issue":
            bills.setdefault(output["number"], bill)
        if bills.get(output["number"]) != bill:
            yield f"{command.arguments} gave bill {output['number']}, which was not issued with that content"


def check_shed_bytes(audit: Audit) -> Iterator[str]:
    for version in (version for version in audit.exact_versions if version.shed_bytes != 0):
        audit.notes["versions with shed bytes"] += 1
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


def check_coverage(audit: Audit) -> Iterator[str]:
    """Without a loss, every interval of a live tap is measured."""
    for hour_ms in audit.on_time_totals.keys() - audit.lossy_hours:
        coverage, expected_count = audit.find_coverage(hour_ms), audit.count_input_intervals(hour_ms)
        for tap in audit.schedule.live_taps:
            if (count := coverage.get(tap, {}).get("measured_sample_count")) != expected_count:
                yield f"hour {hour_ms}, {tap}: expected {expected_count} measured intervals, got {count}"
        partial_taps = {tap for tap, row in coverage.items() if row["partial_sample_count"]}
        for tap in partial_taps - set(audit.list_implausible_taps()):
            yield f"hour {hour_ms}, {tap}: an interval is partial"


def check_probe_marks(audit: Audit) -> Iterator[str]:
    """Without a loss, the impossible records of a probe tap are the only cause of its partial intervals."""
    latest_versions = (
        version for version in audit.latest_versions.values() if version.hour_ms not in audit.lossy_hours
    )
    for version in latest_versions:
        for tap in (tap for tap in version.report["taps"] if tap["tap"] in PROBE_TAPS):
            defects = {name for name, count in tap["source_quality"].items() if count}
            if defects - IMPOSSIBLE_RECORD_DEFECTS or version.has_loss_note(tap["tap"]):
                yield f"{version.name}: {tap['tap']} has the defects {defects}, or a note of a loss"
    for _, status in audit.history.list_responses("status"):
        for tap in (tap for tap in status["taps"] if tap["name"] in PROBE_TAPS):
            for entry in tap["unproven"]:
                if parse_time_ms(entry["from"]) // HOUR_MS * HOUR_MS not in audit.lossy_hours:
                    yield f"{tap['name']} has unproven intervals: {entry}"


def check_declared_losses(audit: Audit) -> Iterator[str]:
    """After a loss, nothing counts twice, and a tap that lacks bytes has an interval that is not measured."""
    for version in (version for version in audit.versions if version.hour_ms in audit.lossy_hours):
        expected, coverage = audit.compute_expected_totals(version), audit.find_coverage(version.hour_ms)
        interval_count = audit.count_input_intervals(version.hour_ms)
        for key in (key for key in expected.keys() | version.totals.keys() if key.table == "taps"):
            is_declared = key.name in coverage and coverage[key.name]["measured_sample_count"] < interval_count
            # Those intervals are partial even without a loss.
            is_declared &= key.name not in audit.list_implausible_taps() or version.has_loss_note(key.name)
            if version.totals[key] > expected[key] or (version.totals[key] < expected[key] and not is_declared):
                yield f"{version.name}, {key}: expected {expected[key]} or a declared loss, got {version.totals[key]}"


def check_correction_causes(audit: Audit) -> Iterator[str]:
    """A fault alone causes no further version, and a version's reason names each change that it has."""
    for previous, version in audit.list_successions():
        if not previous or version.hour_ms in audit.lossy_hours:
            continue
        changes = {
            "late records": bool(audit.find_included_rounds(version) - audit.find_included_rounds(previous)),
            "records withdrawn": audit.find_withdrawn_rounds(version) != audit.find_withdrawn_rounds(previous),
            "records moved": audit.list_included_moves(version) != audit.list_included_moves(previous),
            "reclassification": version.is_reclassified != previous.is_reclassified,
            "shed labels restored": audit.has_restored_labels(previous, version),
        }
        causes = [cause for cause, has_changed in changes.items() if has_changed]
        if not causes or not all(cause in version.report["reason"] for cause in causes):
            yield f"{version.name} has the changes {causes}, and the reason {version.report['reason']!r}"


def check_withdrawals(audit: Audit) -> Iterator[str]:
    """A withdrawal of whole hours of the late tap takes the rounds that were saved before it, and no later ones."""
    rounds = audit.history.probe_rounds[LATE_TAP]
    for version in audit.versions:
        required, allowed = set(), set()
        for command in audit.list_withdrawals(LATE_TAP, version.hour_ms):
            for index in rounds.keys() & audit.list_late_rounds(version.hour_ms):
                if rounds[index].started_ms < command.finished_ms:
                    allowed.add(index)
                    if (rounds[index].saved_ms or math.inf) < command.started_ms:
                        required.add(index)
        withdrawn = audit.find_withdrawn_rounds(version)
        if withdrawn - allowed or (version is audit.latest_versions[version.hour_ms] and required - withdrawn):
            yield f"{version.name} has the withdrawn rounds {withdrawn}, expected from {required} to {allowed}"
        moved_bytes = audit.count_moved_bytes(version, "--tap")
        for tap in version.withdrawn_bytes.keys() | moved_bytes.keys():
            byte_count = version.withdrawn_bytes.get(tap, 0) - moved_bytes[tap]
            if tap != LATE_TAP and audit.list_withdrawals(tap, version.hour_ms):
                # Other taps are withdrawn once, while their hour is open, and then send the same records again.
                if not 0 < byte_count <= version.totals[CounterKey("taps", tap, "bytes")]:
                    yield f"{version.name}: {byte_count} withdrawn bytes of {tap} are not a part of its input"
            elif byte_count and not (tap == LATE_TAP and withdrawn):
                yield f"{version.name}: no withdrawal explains {byte_count} withdrawn bytes of {tap}"


def check_reclassification(audit: Audit) -> Iterator[str]:
    commands = audit.history.list_commands("rules", "reclassify")
    started_ms = min((command.started_ms for command in commands), default=math.inf)
    for version in audit.versions:
        if version.has_new_labels and version.first_read_ms < started_ms:
            yield f"{version.name} has the new labels before any reclassification"
        if commands and not version.is_reclassified and version is audit.latest_versions[version.hour_ms]:
            yield f"{version.name} is the last, and has the old labels"


def check_moves(audit: Audit) -> Iterator[str]:
    """A move adds exactly the source's bytes to its destination, reverses them if asked, and stays in effect."""
    for version in audit.exact_versions:
        if (added_bytes := +Counter(version.added_bytes)) != (expected := audit.count_moved_bytes(version, "--to-tap")):
            yield f"{version.name} has the added bytes {dict(added_bytes)}, expected {dict(expected)}"
    for previous, version in audit.list_successions():
        required = audit.list_included_moves(previous) if previous else []
        if version is audit.latest_versions[version.hour_ms]:
            required = audit.list_record_changes("move", version.hour_ms)
        for command in (command for command in required if command not in audit.list_included_moves(version)):
            yield f"{version.name} lacks the move {command.arguments}"
    versions = {(version.report["hour"], version.report["version"]): version for version in audit.versions}
    for operation, body in audit.history.list_responses("grouping"):
        if body["group_by"] != ["link", "direction"]:
            continue
        numbers = {entry["hour"]: entry["version"] for entry in body["range"]["versions"]}
        for row in (row for row in body["rows"] if row["link"] in ROUTER_DIRECTIONS):
            moves = audit.list_included_moves(versions[row["time"], numbers[row["time"]]])
            is_reversed = any({row["link"], "--reverse-direction"} <= set(command.arguments) for command in moves)
            if (row["direction"] != ROUTER_DIRECTIONS[row["link"]]) != is_reversed:
                yield f"`{operation['request']}` has the wrong direction in {row}"


def check_restored_settings(audit: Audit) -> Iterator[str]:
    """A restore loses no setting that was listed before its backup."""
    for arguments in map(str.split, SETTING_COMMANDS):
        commands = audit.history.list_commands(*arguments)
        earlier = [command.output for command in commands if command.finished_ms < audit.backup_ms]
        for command in (command for command in commands if earlier and command.started_ms > audit.restore_ms):
            audit.notes["compared restored settings"] += 1
            # A restore skips version numbers.
            if len({re.sub(r'"version": \d+', "", text) for text in (command.output, earlier[-1])}) > 1:
                yield f"{arguments} gave {earlier[-1]!r} before the restore, and {command.output!r} after it"


def check_store_outages(audit: Audit) -> Iterator[str]:
    """An hour that closes in an outage of the object store is published before that ends."""
    for outage in (fault for fault in audit.history.operations["fault"] if fault["fault"] == "store outage"):
        for hour_ms in audit.on_time_totals:
            if outage["start"] * 1000 < audit.find_close(hour_ms)[0] < outage["end"] * 1000:
                audit.notes["hours that closed in a store outage"] += 1
                times_ms = [version.first_read_ms for version in audit.versions if version.hour_ms == hour_ms]
                if min(times_ms, default=math.inf) > outage["end"] * 1000:
                    yield f"hour {hour_ms} was not published during the outage of the store"


def check_recording(audit: Audit) -> Iterator[str]:
    """The run of a scenario has the responses without which other checks would pass trivially."""
    for kind in ("report", "version", "provisional", "grouping", "status") if audit.scenario else ():
        if not audit.history.list_responses(kind):
            yield f"the history has no response of the kind {kind}"


CHECKS = [
    check_two_acknowledgements,
    check_isolated_taps,
    check_resume_points,
    check_input_saved_once,
    check_taps_equal_input,
    check_covered_batches,
    check_final_versions,
    check_coverage,
    check_probe_marks,
    check_declared_losses,
    check_withdrawals,
    check_moves,
    check_labels,
    check_reclassification,
    check_watermarks,
    check_late_records,
    check_correction_causes,
    check_bills,
    check_shed_bytes,
    check_restored_labels,
    check_provisional_traffic,
    check_restored_settings,
    check_store_outages,
    check_recording,
]
