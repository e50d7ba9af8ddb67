"""The input of the random load. Event times are Unix milliseconds."""

from random import Random
from typing import Any

import oracle
from expected_results import START_MS, TapRecord
from flow_encoding import (
    format_time,
)
from random_traffic import KeyGenerator, choose_start_time

from audit.totals import HOUR_MS, INTERVAL_MS

TAPS = ("file1", "file2", "watch", "stdin", "udp")
ROUND_MS = 2 * INTERVAL_MS
ROUND_SECONDS = 5
RULE_CONDITIONS = {
    "video": 'server_name = ["video.example"]',
    "meeting": 'server_name = ["meeting.example"]\nmin_download_percent = 50',
    "sharing": 'client_protocol = ["bittorrent"]',
    "dns": "server_port = [53]",
    "download": "min_download_percent = 60",
    "upload": "max_download_percent = 30",
}


def build_rules(generation: int) -> str:
    return "".join(f'[[rule]]\nlabel = "{name}-g{generation}"\n{text}\n' for name, text in RULE_CONDITIONS.items())


def format_ms(time_ms: int) -> str:
    return format_time(time_ms / 1000)


def generate_rounds(random: Random, round_count: int) -> dict[str, list[list[TapRecord]]]:
    """Returns the records by tap and round of delivery. About 4% of them are delivered in a later round."""
    period = range(START_MS, START_MS + round_count * ROUND_MS)
    rounds: dict[str, list[list[TapRecord]]] = {tap: [[] for _ in range(round_count)] for tap in TAPS}
    for key_index in range(1, round_count * 50):
        generator = KeyGenerator(random, key_index, period)
        generator.taps = random.choices(TAPS, [8, 2, 2, 2, 3], k=2)
        records = generator.generate_records(choose_start_time(random, period))
        key_delay = random.choice([1, 2, 5, 9, 20]) if random.random() < 0.06 else 0
        for tap, direction, record in records:
            tap = tap if tap in TAPS else random.choice(TAPS)
            if tap == "udp" and len(records) > 1000:
                tap = "file1"
            if tap == "udp":
                record = record._replace(role="", inspected=True, app_protocol="", server_name="", content_type="")
                record = record._replace(tcp_flags=record.tcp_flags & ~oracle.SYN)
            delay = key_delay if direction == "in" else random.choice([1, 3, 12]) * (random.random() < 0.004)
            # The checker cannot observe which records of an unpublished hour's first 30 s a version has joined.
            if any(piece.start % HOUR_MS <= 30_000 for piece in oracle.split_at_intervals(record)):
                delay = 0
                tap = tap if tap.startswith("file") else "file2"
            index = min((record.start - START_MS) // ROUND_MS + delay, round_count - 1)
            rounds[tap][index].append(TapRecord(tap, direction, record))
    # A flow exporter's records with a repeated start are interim records, whose start the tap would move.
    starts = set()
    for records_of_round in rounds["udp"]:
        entries = records_of_round.copy()
        records_of_round.clear()
        for entry in entries:
            if (key := (entry.record.source, entry.record.destination, entry.record.start)) not in starts:
                starts.add(key)
                records_of_round.append(entry)
    return rounds


def encode_entry(entry: TapRecord) -> list[Any]:
    """Returns the JSON form of `entry`."""
    fields = [
        [field.port, field.address.hex()] if isinstance(field, oracle.Endpoint) else field for field in entry.record
    ]
    return [entry.tap, entry.direction, *fields]


def decode_entry(values: list[Any]) -> TapRecord:
    fields: list[Any] = [
        oracle.Endpoint(field[0], bytes.fromhex(field[1])) if isinstance(field, list) else field for field in values[2:]
    ]
    return TapRecord(values[0], values[1], oracle.Record(*fields))
