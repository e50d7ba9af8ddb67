"""Checks the bills and statements of the random load."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import ROUND_HALF_UP, Decimal

from expected_results import ALL_TIME

from audit.random_load.analysis import RandomAudit, parse_time
from audit.random_load.request_checks import list_decreases
from audit.totals import Json


def check_bill_lists(audit: RandomAudit) -> Iterator[str]:
    contents: dict[int, tuple[str, str, str]] = {}
    voidings, observations = defaultdict(set), []
    for event, body in audit.history.list_responses("bills"):
        bills = body["bills"]
        observations.append((event, sum(1 + bill["adjustment_count"] + bool(bill["voiding"]) for bill in bills)))
        if sorted(bill["number"] for bill in bills) != list(range(1, len(bills) + 1)):
            yield f"{audit.describe_event(event)} has numbers that are not consecutive"
        if max(Counter(bill["link"] for bill in bills if not bill["voiding"]).values(), default=0) > 1:
            yield f"{audit.describe_event(event)} has two valid bills of one link"
        for bill in bills:
            content = (bill["link"], bill["issued_at"], bill["total"])
            if contents.setdefault(bill["number"], content) != content:
                yield f"a bill has changed: {bill}"
            if bill["voiding"]:
                voidings[bill["voiding"]["reason"]].add(bill["number"])
    yield from list_decreases(audit, observations)
    for reason, numbers in voidings.items():
        if len(numbers) > 1:
            yield f"the command with the reason {reason} voided the bills {numbers}"


def check_bill_effects(audit: RandomAudit) -> Iterator[str]:
    """The next list shows each confirmed issue, adjustment and voiding."""
    lists = audit.history.list_responses("bills")
    for kind in ("issue", "void"):
        for event, body in audit.history.list_responses(kind):
            later: list[Json] = next((bills["bills"] for read, bills in lists if read["start"] > event["end"]), [])
            for effect in (effect for effect in body["effects"] if later and not effect["error"]):
                bill = next((bill for bill in later if bill["number"] == effect["bill_number"]), None)
                if (
                    not bill
                    or bill["link"] != effect["link"]
                    or bill["adjustment_count"] < (effect["adjustment_number"] or 0)
                    or (kind == "void" and not bill["voiding"])
                    or (kind == "issue" and not effect["adjustment_number"] and bill["total"] != effect["new_total"])
                ):
                    yield f"{audit.describe_event(event)} confirmed {effect}, which is missing"


def check_charges(audit: RandomAudit) -> Iterator[str]:
    issues: dict[tuple[int, int, str], Json] = {}
    for _, bill in audit.history.list_responses("bill"):
        charges = [bill["charges"], *(entry["charges"] for entry in bill["adjustments"] if entry.get("issued_at"))]
        for index, charge in enumerate(charges if bill["number"] else []):
            if issues.setdefault((bill["number"], index, bill["link"]), charge) != charge:
                yield f"issue {index} of bill {bill['number']} has changed"
    audit.notes["compared charges"] += len(issues)
    for (number, _, link), charge in issues.items():
        rate = audit.compute_billable_rate(charge["as_of"], link, ALL_TIME)
        (segment,) = charge["segments"]
        total = (Decimal(rate) * Decimal(segment["terms"]["price"]) / 10**6).quantize(Decimal("0.01"), ROUND_HALF_UP)
        if (segment["billable_bits_per_second"] or 0, Decimal(charge["total"])) != (rate, total):
            yield f"bill {number}: {segment['billable_bits_per_second']} {charge['total']}, expected {rate} {total}"


def check_statements(audit: RandomAudit) -> Iterator[str]:
    for event, body in audit.history.list_responses("statement"):
        limits = body["range"]
        period = range(parse_time(limits["from"]), parse_time(limits["to"]))
        rate = audit.compute_billable_rate(limits["as_of"], "file1", period)
        if any((usage["billable_bits_per_second"] or 0) != rate for usage in body["usage"]):
            yield f"{audit.describe_event(event)}: expected the rate {rate}"


CHECKS = [check_bill_lists, check_bill_effects, check_charges, check_statements]
