"""Two IPFIX exporters whose records need a collector's state: one sends running totals, and the other samples."""

import random
import socket
import struct
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from ipaddress import IPv6Address

from audit.probes import CONTENT_TYPES, CSV_HEADER, PSH, SERVER_NAME, SYN, Record, add_flow
from audit.totals import Totals
from audit.workload import Schedule

TOTALS_TAP = "router-totals"
SAMPLED_TAP = "router-sampled"
ROUTER_TAPS = (TOTALS_TAP, SAMPLED_TAP)
ROUTER_DIRECTIONS = {TOTALS_TAP: "out", SAMPLED_TAP: "in"}
ROUTER_TAP_OPTIONS = ["--field=server_name=30001", "--field=content_type=30002", "--subscriber-prefix=fd00:a0d1::/32"]
SAMPLING_INTERVAL = 100
ACTIVE_TIMEOUT_MS = 5000
ANNOUNCEMENT_PERIOD_MS = 60_000
FLOW_PERIOD_MS = 50
MAX_RECORDS_PER_HALF = 20
# Above the probes' key indexes.
FIRST_KEY_INDEX = 1 << 24
TICK_MS = 100
RECORDS_PER_MESSAGE = 10
DATA_TEMPLATE_ID = 256
OPTIONS_TEMPLATE_ID = 257
ACK = 16


def encode_set(set_id: int, content: bytes) -> bytes:
    return struct.pack("!HH", set_id, 4 + len(content)) + content


def encode_announcement(tap: str) -> bytes:
    """Returns both templates, and one options record with the sampling interval and the active timeout."""
    counter_fields = [85, 8, 86, 8] if tap == TOTALS_TAP else [1, 8, 2, 8]
    fields = [27, 16, 7, 2, 28, 16, 11, 2, 4, 1, 6, 1, 152, 8, 153, 8, *counter_fields, 30001, 65535, 30002, 65535]
    template = struct.pack(f"!{2 + len(fields)}H", DATA_TEMPLATE_ID, len(fields) // 2, *fields)
    options_template = struct.pack("!9H", OPTIONS_TEMPLATE_ID, 3, 1, 149, 4, 34, 4, 36, 2)
    options = struct.pack("!IIH", 1, SAMPLING_INTERVAL if tap == SAMPLED_TAP else 1, ACTIVE_TIMEOUT_MS // 1000)
    return encode_set(2, template) + encode_set(3, options_template) + encode_set(OPTIONS_TEMPLATE_ID, options)


def encode_record(record: Record) -> bytes:
    client = (IPv6Address("fd00:a0d1::") + record.key_index).packed + struct.pack("!H", 40000)
    server = IPv6Address("fd00:a0d2::1").packed + struct.pack("!H", 443)
    times = struct.pack("!BBQQ", socket.IPPROTO_TCP, record.tcp_flags | ACK, record.start_ms, record.end_ms)
    counters = struct.pack("!QQ", record.byte_count, record.packet_count)
    evidence = bytes([len(record.evidence)]) + record.evidence.encode()
    if record.is_from_server:
        return server + client + times + counters + b"\0" + evidence
    return client + server + times + counters + evidence + b"\0"


class Routers:
    """Each flow's client half crosses `TOTALS_TAP`, and its server half `SAMPLED_TAP`."""

    def __init__(self, schedule: Schedule) -> None:
        self.schedule = schedule
        self.totals: dict[int, Totals] = defaultdict(Totals)
        # With the true deltas, in order of `end_ms`.
        self.records: list[Record] = []
        generator = random.Random(schedule.seed)
        last_start_ms = schedule.start_ms + schedule.duration_ms - ACTIVE_TIMEOUT_MS
        for key_index, start_ms in enumerate(range(schedule.start_ms, last_start_ms, FLOW_PERIOD_MS), FIRST_KEY_INDEX):
            label = generator.choice(list(CONTENT_TYPES))
            end_ms = min(start_ms + generator.randint(1, MAX_RECORDS_PER_HALF) * ACTIVE_TIMEOUT_MS, last_start_ms)
            records = [
                Record(
                    tap,
                    key_index,
                    is_from_server=tap == SAMPLED_TAP,
                    start_ms=time_ms,
                    end_ms=time_ms + ACTIVE_TIMEOUT_MS,
                    byte_count=generator.randrange(100_000, 700_000) * SAMPLING_INTERVAL,
                    packet_count=generator.randrange(500, 1000) * SAMPLING_INTERVAL,
                    tcp_flags=PSH | SYN * (time_ms == start_ms),
                    evidence=evidence,
                )
                for tap, evidence in [(TOTALS_TAP, SERVER_NAME), (SAMPLED_TAP, CONTENT_TYPES[label])]
                for time_ms in range(start_ms, end_ms, ACTIVE_TIMEOUT_MS)
            ]
            add_flow(self.totals, label, records)
            self.records += records
        self.records.sort(key=lambda record: record.end_ms)

    def format_records(self, tap: str, until_ms: int) -> str:
        """Returns the records of `tap` that end before `until_ms`, as CSV."""
        records = (record for record in self.records if record.tap == tap and record.end_ms < until_ms)
        return CSV_HEADER + "".join(record.format_row() for record in records)

    def list_exported_records(self, tap: str) -> Iterator[Record]:
        totals: dict[int, Record] = {}
        for record in (record for record in self.records if record.tap == tap):
            if tap == SAMPLED_TAP:
                byte_count = record.byte_count // SAMPLING_INTERVAL
                record = replace(record, byte_count=byte_count, packet_count=record.packet_count // SAMPLING_INTERVAL)
            elif total := totals.get(record.key_index):
                byte_count = total.byte_count + record.byte_count
                packet_count = total.packet_count + record.packet_count
                record = replace(total, end_ms=record.end_ms, byte_count=byte_count, packet_count=packet_count)
            totals[record.key_index] = record
            yield record

    def list_message_bodies(self, tap: str) -> Iterator[tuple[int, bytes, int]]:
        """Yields each message's time since the trace's start, its sets, and its record count."""
        due_records = defaultdict(list)
        for record in self.list_exported_records(tap):
            due_records[(record.end_ms - self.schedule.start_ms) // TICK_MS + 1].append(encode_record(record))
        for elapsed_ms in range(0, self.schedule.duration_ms + TICK_MS, TICK_MS):
            if elapsed_ms % ANNOUNCEMENT_PERIOD_MS == 0:
                yield elapsed_ms, encode_announcement(tap), 1
            records = due_records[elapsed_ms // TICK_MS]
            for index in range(0, len(records), RECORDS_PER_MESSAGE):
                chunk = records[index : index + RECORDS_PER_MESSAGE]
                yield elapsed_ms, encode_set(DATA_TEMPLATE_ID, b"".join(chunk)), len(chunk)

    def export_records(self, tap: str, port: int, start_time_s: float) -> None:
        """Sends the messages of `tap` in real time, over TCP to the local `port`."""
        sequence = 0
        with socket.create_connection(("127.0.0.1", port)) as connection:
            for elapsed_ms, body, record_count in self.list_message_bodies(tap):
                time.sleep(max(0, start_time_s + elapsed_ms / 1000 - time.time()))
                export_time_s = (self.schedule.start_ms + elapsed_ms + 999) // 1000
                connection.sendall(struct.pack("!HHIII", 10, 16 + len(body), export_time_s, sequence, 1) + body)
                sequence += record_count
