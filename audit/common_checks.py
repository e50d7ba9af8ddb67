"""The checks that need no knowledge of the workload. Each check yields one sentence per violation."""

import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from http import HTTPStatus
from itertools import groupby

from audit.analysis import Observations
from audit.probes import PROBE_TAPS
from audit.totals import HOUR_MS, parse_time_ms, sum_field


def check_rows_equal_taps(audit: Observations) -> Iterator[str]:
    for version in audit.versions:
        labels = [row["label"] for row in version.report["rows"]]
        if len(set(labels)) < len(labels) or min(version.totals.values(), default=0) < 0:
            yield f"{version.name} has a repeated label or a negative counter"
        for field in ("bytes", "packets"):
            sums = [sum_field(version.totals, table, field) for table in ("rows", "taps")]
            total = version.report[f"total_{field}"]
            if sums != [total, total]:
                yield f"{version.name}: rows and taps have {sums} {field}, and the total is {total}"


def check_version_chain(audit: Observations) -> Iterator[str]:
    """Numbers are consecutive, except that an hour's first version after a restore may skip some."""
    for name, count in Counter(version.name for version in audit.versions).items():
        if count > 1:
            yield f"{name} was read with {count} different contents"
    for previous, version in audit.list_successions():
        number = previous.report["version"] + 1 if previous else 1
        digest = previous.report["digest"] if previous else None
        if (previous.first_read_ms if previous else 0) < audit.restore_ms < version.first_read_ms:
            number = max(number, version.report["version"])
        if (version.report["version"], version.report["previous_digest"]) != (number, digest):
            yield f"{version.name}: expected the number {number} and the previous digest {digest}"


def check_publications(audit: Observations) -> Iterator[str]:
    """A publication's number always names the same versions, also after a restore."""
    digests_by_number: dict[int, list[str]] = {}
    for command in audit.history.list_commands("versions", "feed"):
        for number, entries in groupby(json.loads(command.output)["versions"], lambda entry: entry["publication"]):
            digests = [entry["digest"] for entry in entries]
            if digests_by_number.setdefault(number, digests) != digests:
                yield f"publication {number} was read with the versions {digests_by_number[number]} and {digests}"


def check_read_order(audit: Observations) -> Iterator[str]:
    """A response includes each version that any reader had received before the request."""
    for read in audit.history.reads:
        reports = [audit.history.reports[key] for key in read.report_hashes]
        numbers = {report["hour"]: report["version"] for report in reports}
        for version in (version for version in audit.versions if version.first_read_ms < read.requested_ms):
            if audit.is_lost(version, read.received_ms):
                continue
            hour, number = version.report["hour"], version.report["version"]
            is_stale = read.query is None and numbers.get(hour, 0) < number
            if is_stale or (read.query == (hour, number) and numbers != {hour: number}):
                yield f"{read.endpoint} answered at {read.received_ms} without {version.name}"


def check_processes(audit: Observations) -> Iterator[str]:
    """No node or live tap exits by itself, and every command succeeds. A restore fences the taps that keep running."""
    for name, count in audit.history.failure_counts.items():
        is_fenced = name.startswith("tap-") and count == 1 and audit.restore_ms < math.inf
        if name not in (*PROBE_TAPS, "reader") and not is_fenced:
            yield f"{name} failed {count} times"


def check_outcomes(audit: Observations) -> Iterator[str]:
    for version in audit.versions:
        for tap in version.report["taps"]:
            if sum(tap["outcomes"].values()) - tap["outcomes"]["split_bytes"] != tap["bytes"]:
                yield f"{version.name}: the outcomes of {tap['tap']} do not add up to its bytes"


def check_pending_corrections(audit: Observations) -> Iterator[str]:
    for version in audit.latest_versions.values():
        if any("await a correction" in note for note in version.report["notes"]):
            yield f"{version.name} is the last, and awaits a correction"


def check_added_bytes(audit: Observations) -> Iterator[str]:
    """Only a move adds bytes to a tap, and the taps that lose them show them as withdrawn."""
    for version in audit.versions:
        moves = audit.list_record_changes("move", version.hour_ms)
        destinations = {move.get_option("--to-tap") for move in moves if move.started_ms <= version.first_read_ms}
        for tap, byte_count in version.added_bytes.items():
            if byte_count and tap not in destinations:
                yield f"{version.name}: no move explains {byte_count} added bytes of {tap}"
        if sum(version.added_bytes.values()) > sum(version.withdrawn_bytes.values()):
            yield f"{version.name} has more added than withdrawn bytes"


def check_groupings(audit: Observations) -> Iterator[str]:
    """Every grouping of the traffic has the total of its versions, and their rows and taps."""
    versions = {(version.hour_ms, version.report["version"]): version for version in audit.versions}
    for operation, body in audit.history.list_responses("grouping"):
        keys = [(parse_time_ms(entry["hour"]), entry["version"]) for entry in body["range"]["versions"]]
        if not versions.keys() >= set(keys):
            yield f"`{operation['request']}` names a version that was never read"
            continue
        audit.notes["compared groupings"] += 1
        reports = {key[0]: versions[key].report for key in keys}
        totals = [sum(report["total_bytes"] for report in reports.values()), body["total_bytes"]]
        if len({*totals, row_sum := sum(row["bytes"] for row in body["rows"])}) > 1:
            yield f"`{operation['request']}`: the versions and the total have {totals} bytes, and the rows {row_sum}"
        for column, table, name in [("label", "rows", "label"), ("link", "taps", "tap")]:
            if column in body["group_by"] and body["step"]:
                sums = Counter(
                    {(hour_ms, row[name]): row["bytes"] for hour_ms, report in reports.items() for row in report[table]}
                )
                for row in body["rows"]:
                    sums[parse_time_ms(row["time"]) // HOUR_MS * HOUR_MS, row[column]] -= row["bytes"]
                if differences := {key: value for key, value in sums.items() if value}:
                    yield f"`{operation['request']}` differs from the {table} of its versions by {differences}"


def check_entity_tags(audit: Observations) -> Iterator[str]:
    bodies_by_tag = defaultdict(set)
    for operation in audit.history.list_requests():
        if operation["code"] == HTTPStatus.OK and operation["request"].startswith("GET"):
            bodies_by_tag[operation["etag"]].add(operation["body"])
    bodies = [body for bodies in bodies_by_tag.values() for body in bodies]
    if not len(bodies) == len(set(bodies)) == len(bodies_by_tag):
        yield f"{len(set(bodies))} bodies and {len(bodies_by_tag)} entity tags are not one to one"


def check_revocations(audit: Observations) -> Iterator[str]:
    for operation in audit.history.operations["token_use"]:
        audit.notes["refused uses of a revoked token"] += operation.get("code") == HTTPStatus.UNAUTHORIZED
        if operation["is_revoked"] and operation.get("ok"):
            yield f"{operation['endpoint']} accepted a revoked token at {operation['start']}"


def check_internal_errors(audit: Observations) -> Iterator[str]:
    """Nothing panics, and no request gets the status 500. Other errors than unavailability become notes."""
    yield from (line for line in audit.history.log_errors if "panicked" in line)
    for operation in audit.history.list_requests():
        if "panicked" in operation["error"] or operation["code"] == HTTPStatus.INTERNAL_SERVER_ERROR:
            yield f"`{operation['request']}` failed at {operation['start']}: {operation['error'][-300:]}"
        elif not operation["ok"] and operation["code"] not in (None, HTTPStatus.SERVICE_UNAVAILABLE):
            cause = re.sub(r"[0-9a-f]{8,}|\d+", "N", operation["error"].strip().rpartition("\n")[2])[:130]
            if not operation.get("is_revoked") and not re.search("cannot reach the cluster|has no issued bill", cause):
                audit.notes[f"error of {operation['kind']}: {operation['code']} {cause}"] += 1


CHECKS = [
    check_processes,
    check_internal_errors,
    check_rows_equal_taps,
    check_outcomes,
    check_added_bytes,
    check_groupings,
    check_version_chain,
    check_read_order,
    check_publications,
    check_pending_corrections,
    check_entity_tags,
    check_revocations,
]
