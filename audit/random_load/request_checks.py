"""Checks that all reads and settings of the random load are linearizable, and that its requests succeed."""

import bisect
import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterator

from audit.history import parse_json
from audit.random_load.analysis import RandomAudit
from audit.totals import Json

MAX_REQUEST_SECONDS = 45

Observation = tuple[Json, int]


def select_higher(left: Observation, right: Observation) -> Observation:
    return right if right[1] > left[1] else left


def list_decreases(audit: RandomAudit, observations: list[Observation]) -> Iterator[str]:
    """No observation may be lower than one that ended before it started."""
    ordered = sorted(observations, key=lambda pair: pair[0]["end"])
    ends = [event["end"] for event, _ in ordered]
    maxima = list(itertools.accumulate(ordered, select_higher))
    for event, value in observations:
        index = bisect.bisect_left(ends, event["start"])
        if index and maxima[index - 1][1] > value:
            earlier, maximum = maxima[index - 1]
            yield f"{audit.describe_event(event)} has {value} after {audit.describe_event(earlier)} had {maximum}"


def find_publication(audit: RandomAudit, reports: list[Json]) -> int:
    return max((audit.publications.get((report["hour"], report["version"]), 0) for report in reports), default=0)


def check_listed_versions(audit: RandomAudit) -> Iterator[str]:
    """The final list has each version that was read, and the feed had each of them once."""
    for key in audit.reports.keys() - audit.publications.keys():
        yield f"the version {key} was read, but is not listed"
    entries = (entry for _, body in audit.history.list_responses("feed") for entry in body["versions"])
    if (fed := sorted((entry["hour"], entry["version"]) for entry in entries)) != sorted(audit.publications):
        yield f"the feed had {len(fed)} entries for {len(audit.publications)} versions"


def check_atomic_publications(audit: RandomAudit) -> Iterator[str]:
    for event, reports in audit.history.list_responses("report"):
        publication = find_publication(audit, reports)
        expected = dict(sorted(key for key, number in audit.publications.items() if number <= publication))
        if {(report["hour"], report["version"]) for report in reports} != set(expected.items()):
            yield f"{audit.describe_event(event)} has only a part of publication {publication}"


def check_publication_order(audit: RandomAudit) -> Iterator[str]:
    """Reports, the feed, the status and statements never show an earlier publication than a finished read."""
    list_responses = audit.history.list_responses
    observations = [(event, find_publication(audit, reports)) for event, reports in list_responses("report")]
    observations += [(event, body["next_since"]) for event, body in list_responses("feed")]
    observations += [(event, body["publication"]) for event, body in list_responses("status")]
    yield from list_decreases(audit, observations)
    for event, body in list_responses("statement"):
        publication = max((value for earlier, value in observations[::5] if earlier["end"] < event["start"]), default=0)
        for entry in body["range"]["versions"]:
            if audit.publications.get((entry["hour"], entry["version"] + 1), math.inf) <= publication:
                yield f"{audit.describe_event(event)} is older than publication {publication}"


def remove_pending_corrections(original: Json, reproduced: Json) -> Json:
    """Returns the statement `original` with the coverage of `reproduced`, as far as pending corrections explain that.

    They make measured intervals partial, with a note, and a statement with `as_of` ignores them."""
    notes = [note for note in original["range"]["notes"] if "until a correction has published" not in note]
    if notes == original["range"]["notes"]:
        return original

    def replace_counts(row: Json, other: Json) -> Json:
        added_count = row["partial_sample_count"] - other["partial_sample_count"]
        if added_count < 0 or row["is_complete"]:
            return row
        counts = {"measured_sample_count": row["measured_sample_count"] + added_count}
        return row | counts | {name: other[name] for name in ("is_complete", "partial_sample_count")}

    limits = replace_counts(original["range"], reproduced["range"])
    return original | {
        "range": limits | {"notes": notes, "gaps": reproduced["range"]["gaps"]},
        "usage": [replace_counts(*rows) for rows in zip(original["usage"], reproduced["usage"], strict=True)],
    }


def check_reproductions(audit: RandomAudit) -> Iterator[str]:
    for event, body in audit.history.list_responses("reproduction"):
        if body != (original := remove_pending_corrections(parse_json(event["original"]), body)):
            yield f"{event['request']} differs in {[name for name in body if body[name] != original[name]]}"


def get_paused_seconds(audit: RandomAudit, event: Json) -> float:
    """Returns how long the node that the HTTP request `event` was sent to was in a `long_pause` meanwhile."""
    pauses = (fault for fault in audit.operations["fault"] if fault["fault"] == "long_pause")
    return sum(
        max(0.0, float(min(event["end"], pause["end"]) - max(event["start"], pause["start"])))
        for pause in pauses
        if event.get("is_http") and pause["target"] == f"node-{event['node']}"
    )


def check_progress(audit: RandomAudit) -> Iterator[str]:
    for event in audit.history.list_requests():
        if event["end"] - event["start"] - get_paused_seconds(audit, event) > MAX_REQUEST_SECONDS:
            yield f"{audit.describe_event(event)} took over {MAX_REQUEST_SECONDS} s"
    for event in audit.operations["harness_error"] + audit.operations["replication_timeout"]:
        yield f"{event['kind']}: {audit.describe_event(event)} {str(event)[-900:]}"
    for event in (event for event in audit.operations["delivery"] if "failure" in event):
        yield f"a delivery to {event['tap']} failed: {audit.describe_event(event)} {event['failure'][-400:]}"
    if not audit.operations["verify"][0]["ok"]:
        yield audit.describe_event(audit.operations["verify"][0])
    if not (quiescence := audit.operations["quiescence"][0])["is_caught_up"]:
        yield f"the cluster still waits for {quiescence['status'].get('waiting_for')}"


def check_logs(audit: RandomAudit) -> Iterator[str]:
    """No fault of this load is a reason to log an error."""
    yield from audit.history.log_errors


def check_cancellations(audit: RandomAudit) -> Iterator[str]:
    for event in audit.operations["cancel"]:
        audit.notes["undone withdrawals"] += event["is_undone"]
        is_unknown = event["code"] is None or re.search("unknown whether|was stored", event["error"])
        if not is_unknown and event["is_undone"] != (event["reason"] in re.findall(r"ticket-\d+", event["body"])):
            yield f"{audit.describe_event(event)} misstates its effect"


def collect_register_reads(audit: RandomAudit) -> dict[tuple[str, int], list[Json]]:
    """Returns the reads by the name of their setting and its value."""
    reads = defaultdict(list)
    for event, body in audit.history.list_responses("links"):
        for link, value in body["capacities"].items():
            reads[f"capacity/{link}", value].append(event)
    for event, body in audit.history.list_responses("contracts"):
        for link, price in {contract["link"]: contract["terms"]["price"] for contract in body["contracts"]}.items():
            reads[f"price/{link}", int(price)].append(event)
    for event in audit.operations["rules"]:
        if event.get("ok"):
            reads["rules", int(re.findall(r"-g(\d+)", event["body"])[0])].append(event)
    return reads


def check_registers(audit: RandomAudit) -> Iterator[str]:
    """Each value is written once, so the zone test of Gibbons and Korach decides linearizability."""
    reads, writes, zones = collect_register_reads(audit), defaultdict(list), defaultdict(list)
    for event in audit.operations["write"]:
        writes[event["key"], event["value"]].append(event)
    for key in reads.keys() - writes.keys():
        yield f"{key} was read, but never written"
    for (name, value), attempts in writes.items():
        last, observers = attempts[-1], reads.get((name, value), [])
        has_refusal_text = re.search("concurrently|nothing was stored", last.get("error", ""))
        if (last.get("code") in (400, 401, 409) or has_refusal_text) and observers and not last["ok"]:
            yield f"{audit.describe_event(last)} was refused, but took effect"
        if last.get("ok") or observers:
            first_end = min([event["end"] for event in observers] + [last["end"] if last.get("ok") else math.inf])
            last_start = max(event["start"] for event in [attempts[0], *observers])
            zones[name].append((first_end, last_start, last))
    for name, entries in zones.items():
        for left, right in itertools.combinations(entries, 2):
            if left[0] < right[1] and right[0] < left[1]:
                yield f"{name} is not linearizable: {audit.describe_event(left[2])}, {audit.describe_event(right[2])}"


CHECKS = [
    check_listed_versions,
    check_atomic_publications,
    check_publication_order,
    check_reproductions,
    check_progress,
    check_logs,
    check_cancellations,
    check_registers,
]
