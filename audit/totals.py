"""Hourly counters in a form that can be added and compared."""

from collections import Counter
from datetime import datetime
from typing import Any, Literal, NamedTuple

HOUR_MS = 3_600_000
INTERVAL_MS = 300_000
MINUTE_MS = 60_000
JOIN_WINDOW_MS = 30_000
ONE_SIDED_LABEL = "unclassified-one-sided"
OVERLOAD_LABEL = "unclassified-overload"

Json = dict[str, Any]


class CounterKey(NamedTuple):
    table: Literal["rows", "taps"]
    name: str
    field: str

    def __str__(self) -> str:
        return f"{self.field} of {self.name} in {self.table}"


Totals = Counter[CounterKey]


def parse_time_ms(text: str) -> int:
    """`text` is RFC 3339, or Unix time in milliseconds."""
    return int(text) if text.isdigit() else round(datetime.fromisoformat(text).timestamp() * 1000)


def parse_hour_ms(report: Json) -> int:
    return parse_time_ms(report["hour"])


def parse_totals(report: Json) -> Totals:
    totals = Totals()
    for row in report["rows"]:
        totals.update({CounterKey("rows", row["label"], field): row[field] for field in ("bytes", "packets", "flows")})
    for tap in report["taps"]:
        totals.update({CounterKey("taps", tap["tap"], field): tap[field] for field in ("bytes", "packets")})
    return totals


def parse_ground_truth(hour: Json) -> Totals:
    """`hour` is one hour of the output of `splitpath bench export`."""
    rows = [{"label": label, **counters} for label, counters in hour["rows"].items()]
    return parse_totals({"rows": rows, "taps": [{"tap": tap, **counters} for tap, counters in hour["taps"].items()]})


def sum_field(totals: Totals, table: str, field: str) -> int:
    return sum(value for key, value in totals.items() if (key.table, key.field) == (table, field))


def list_differences(expected: Totals, actual: Totals, table: str) -> list[str]:
    keys = sorted(key for key in expected.keys() | actual.keys() if key.table == table)
    return [f"{key}: expected {expected[key]}, got {actual[key]}" for key in keys if expected[key] != actual[key]]
