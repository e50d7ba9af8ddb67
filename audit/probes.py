"""Probe flows, whose labels and hourly totals are known by construction, without any code of the product."""

import random
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace

from audit.totals import HOUR_MS, JOIN_WINDOW_MS, ONE_SIDED_LABEL, OVERLOAD_LABEL, CounterKey, Totals
from audit.workload import Schedule

FILE_TAP, WATCH_TAP, STDIN_TAP, LATE_TAP = "probe-files", "probe-watch", "probe-stdin", "probe-late"
ON_TIME_TAPS = (FILE_TAP, WATCH_TAP, STDIN_TAP)
PROBE_TAPS = (*ON_TIME_TAPS, LATE_TAP)
FLOWS_PER_ROUND = 60
LATE_FLOW_COUNT = 50
SLICE_MS = 30_000
SYN, PSH = 2, 8
CSV_HEADER = "start,end,protocol,src_ip,src_port,dst_ip,dst_port,bytes,packets,tcp_flags,inspected,"
CSV_HEADER += "server_name,content_type\n"

# A label needs the client half's name and the server half's content type, so it proves a join.
SERVER_NAME = "probe.invalid"
CONTENT_TYPES = {"probe-video": "video/mp4", "probe-web": "text/html"}
PROBE_RULES = "".join(
    f'[[rule]]\nlabel = "{label}"\nserver_name = ["{SERVER_NAME}"]\ncontent_type = ["{content_type}"]\n\n'
    for label, content_type in CONTENT_TYPES.items()
)


@dataclass(frozen=True)
class Record:
    tap: str
    key_index: int
    is_from_server: bool
    start_ms: int
    end_ms: int
    byte_count: int
    packet_count: int
    tcp_flags: int = PSH
    is_inspected: bool = True
    evidence: str = ""

    def format_row(self) -> str:
        endpoints = [f"fd00:a0d1::{self.key_index >> 16:x}:{self.key_index & 0xFFFF:x},40000", "fd00:a0d2::1,443"]
        source, destination = reversed(endpoints) if self.is_from_server else endpoints
        evidence = f",{self.evidence}" if self.is_from_server else f"{self.evidence},"
        counters = f"{self.byte_count},{self.packet_count},{self.tcp_flags},{str(self.is_inspected).lower()}"
        return f"{self.start_ms},{self.end_ms},tcp,{source},{destination},{counters},{evidence}\n"

    def prorate_total(self, total: int, period_ms: int) -> Iterator[tuple[int, int]]:
        """Yields each period's start and its part of `total`."""
        time_ms, assigned = self.start_ms - self.start_ms % period_ms, 0
        while time_ms + period_ms < self.end_ms:
            cumulative = total * (time_ms + period_ms - self.start_ms) // (self.end_ms - self.start_ms)
            yield time_ms, cumulative - assigned
            time_ms, assigned = time_ms + period_ms, cumulative
        yield time_ms, total - assigned


def add_flow(hours: dict[int, Totals], label: str, records: list[Record], sign: int = 1) -> None:
    start_ms = min(record.start_ms for record in records)
    hours[start_ms - start_ms % HOUR_MS][CounterKey("rows", label, "flows")] += sign
    for record in records:
        for field, total in (("bytes", record.byte_count), ("packets", record.packet_count)):
            for hour_ms, part in record.prorate_total(total, HOUR_MS):
                hours[hour_ms][CounterKey("rows", label, field)] += sign * part
                hours[hour_ms][CounterKey("taps", record.tap, field)] += sign * part


class Probes:
    def __init__(self, schedule: Schedule) -> None:
        self.schedule = schedule
        self.random = random.Random(schedule.seed)
        self.key_count = 0
        self.end_ms = schedule.start_ms + schedule.duration_ms
        # By tap and round.
        self.records: dict[tuple[str, int], list[Record]] = defaultdict(list)
        # By hour, without any late record.
        self.on_time_totals: dict[int, Totals] = defaultdict(Totals)
        # By round and hour: the change that the late records of that round make.
        self.late_changes: dict[int, dict[int, Totals]] = {}

        self.add_long_flow(schedule.start_ms, self.end_ms, schedule.duration_ms // schedule.round_count // 20)
        for _ in range(FLOWS_PER_ROUND * schedule.round_count):
            self.add_random_flow(self.random.randrange(schedule.start_ms, self.end_ms - 2 * JOIN_WINDOW_MS))
        for hour_ms in range(schedule.start_ms + -schedule.start_ms % HOUR_MS, self.end_ms, HOUR_MS):
            for offset_ms in (-JOIN_WINDOW_MS, -1, 0):
                if schedule.start_ms <= hour_ms + offset_ms < self.end_ms - 2 * JOIN_WINDOW_MS:
                    self.add_on_time_flow(*self.create_halves(hour_ms + offset_ms, JOIN_WINDOW_MS))
        for round_index, source_index in schedule.late_rounds.items():
            self.add_late_flows(round_index, schedule.get_round_start_ms(source_index))

    def format_round(self, tap: str, round_index: int) -> str:
        return CSV_HEADER + "".join(record.format_row() for record in self.records[tap, round_index])

    def resample_record(self, record: Record, start_ms: int, end_ms: int) -> Record:
        """Returns `record` with other times, and by default with counters whose hourly sum exceeds 2^64."""
        byte_count, packet_count = self.random.getrandbits(56), self.random.getrandbits(40)
        if self.schedule.has_plausible_probes:
            byte_count, packet_count = (1 << 20) + (byte_count >> 27), (1 << 10) + (packet_count >> 30)
        return replace(record, start_ms=start_ms, end_ms=end_ms, byte_count=byte_count, packet_count=packet_count)

    def create_halves(self, start_ms: int, reply_delay_ms: int) -> tuple[str, list[Record]]:
        """Returns the label, the client's record and the server's record of a new flow that crosses two taps."""
        self.key_count += 1
        label = self.random.choice(list(CONTENT_TYPES))
        client_tap, server_tap = self.random.sample(ON_TIME_TAPS, 2)
        client = Record(client_tap, self.key_count, False, 0, 0, 0, 0, SYN | PSH, evidence=SERVER_NAME)
        server = replace(client, tap=server_tap, is_from_server=True, evidence=CONTENT_TYPES[label])
        halves = [(client, start_ms), (server, start_ms + reply_delay_ms)]
        return label, [self.resample_record(half, time_ms, time_ms + 500) for half, time_ms in halves]

    def add_on_time_flow(self, label: str, records: list[Record]) -> None:
        add_flow(self.on_time_totals, label, records)
        for record in records:
            elapsed_ms = record.start_ms - self.schedule.start_ms
            round_index = ((elapsed_ms + 1) * self.schedule.round_count - 1) // self.schedule.duration_ms
            self.records[record.tap, round_index].append(record)

    def add_long_flow(self, start_ms: int, end_ms: int, export_period_ms: int) -> None:
        label, halves = self.create_halves(start_ms, 10)
        interim = [
            self.resample_record(
                replace(half, tcp_flags=PSH, evidence=""), time_ms, min(time_ms + export_period_ms, end_ms)
            )
            for half in halves
            for time_ms in range(start_ms + 1000, end_ms, export_period_ms)
        ]
        self.add_on_time_flow(label, halves + interim)

    def add_random_flow(self, start_ms: int) -> None:
        kind = self.random.choice(["split", "split", "one-sided", "bypassed", "long", "port reuse"])
        if kind == "long":
            self.add_long_flow(start_ms, min(start_ms + self.random.randrange(1_200_000), self.end_ms), 170_000)
            return
        reply_delay_ms = self.random.choice([0, self.random.randrange(JOIN_WINDOW_MS), JOIN_WINDOW_MS])
        label, (client, server) = self.create_halves(start_ms, reply_delay_ms)
        if kind == "one-sided":
            self.add_on_time_flow(ONE_SIDED_LABEL, [self.random.choice([client, server])])
        elif kind == "bypassed":
            self.add_on_time_flow(OVERLOAD_LABEL, [client, replace(server, is_inspected=False, evidence="")])
        else:
            self.add_on_time_flow(label, [client, server])
        if kind == "port reuse":
            label, halves = self.create_halves(server.end_ms + 1, 10)
            self.add_on_time_flow(label, [replace(half, key_index=client.key_index) for half in halves])

    def add_late_flows(self, round_index: int, time_ms: int) -> None:
        """Adds flows in the slice of `time_ms` whose server halves are sent in round `round_index`."""
        changes = self.late_changes[round_index] = defaultdict(Totals)
        first_ms = max(time_ms - time_ms % SLICE_MS, self.schedule.start_ms)
        for _ in range(LATE_FLOW_COUNT):
            label, (client, server) = self.create_halves(first_ms + self.random.randrange(1000), 10)
            server = replace(server, tap=LATE_TAP)
            self.add_on_time_flow(ONE_SIDED_LABEL, [client])
            self.records[LATE_TAP, round_index].append(server)
            add_flow(changes, ONE_SIDED_LABEL, [client], sign=-1)
            add_flow(changes, label, [client, server])
