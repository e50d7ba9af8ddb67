"""Delivers the records of the random load by every kind of input, and withdraws and resends some."""

import json
import os
import socket
import threading
import time
from contextlib import nullcontext
from random import Random

import oracle
from expected_results import START_MS, TapRecord
from flow_encoding import (
    DAY,
    Exporter,
    Field,
    Key,
    build_data_set,
    build_key,
    build_key_fields,
    build_record,
    encode_csv,
)
from random_traffic import encode_records

from audit.random_load.cluster import (
    BASE_PORT,
    FIRST_CLOSE_SECONDS,
    ROUTER_EXTRA_DELAY,
    TAP_GROUPS,
    LoadCluster,
)
from audit.random_load.records import (
    ROUND_MS,
    ROUND_SECONDS,
    TAPS,
    encode_entry,
    format_ms,
)
from audit.totals import HOUR_MS, INTERVAL_MS, Json

SAMPLING_INTERVAL = 100


class LoadTaps(LoadCluster):
    def write_records(self, tap: str, records: list[TapRecord]) -> str:
        name = f"{tap}-{next(self.identifiers)}.csv"
        (self.directory / name).write_bytes(encode_records(records))
        return name

    def send_file(self, random: Random, tap: str, records: list[TapRecord], watermark: int) -> None:
        delivery = self.record_operation("delivery", tap=tap, records=list(map(encode_entry, records)))
        arguments = ["tap", "tap", "--name", tap, self.write_records(tap, records)]
        if tap.startswith("file"):
            arguments += ["--until", format_ms(watermark)]
        if random.random() < 0.25:
            pacing = ["--rate", len(records), "--batch-interval-ms", 20]
            self.run_command(*arguments, *pacing, timeout=random.uniform(0.05, 1.1), group=TAP_GROUPS[tap])
        result = self.retry_command(*arguments, group=TAP_GROUPS[tap])
        delivery.update({"end": time.time()} if result["ok"] else {"failure": result["error"]})
        if result["ok"] and random.random() < 0.1:
            repeated = self.write_records(tap, random.sample(records, len(records)))
            self.retry_command(*arguments[:4], repeated, *arguments[5:], group=TAP_GROUPS[tap])

    def deliver_records(self, random: Random, tap: str, records: list[TapRecord], watermark: int) -> None:
        if tap.startswith("file"):
            self.send_file(random, tap, records, watermark)
            return
        delivery = self.record_operation("delivery", tap=tap, records=list(map(encode_entry, records)))
        if tap == "watch":
            name = self.write_records(tap, records)
            os.utime(self.directory / name, (time.time() - 3,) * 2)
            path = (self.directory / name).rename(self.directory / "watched" / name)
            delivery["arrival"] = time.time()
            while path.exists() and time.time() < self.deadline:
                time.sleep(0.05)
            delivery.update({"end": time.time()} if (path.parent / "sent" / name).exists() else {"failure": name})
        elif tap == "stdin":
            with self.stdin_lock:
                self.stdin_chunks.append(encode_records(records).partition(b"\n")[2])
                self.write_stdin(self.stdin_chunks[-1])
            delivery["arrival"] = time.time()
        else:
            self.udp_queue.extend(records)
            while self.udp_queue and time.time() < self.deadline:
                time.sleep(0.05)
            delivery["arrival"] = time.time() + 0.1

    def run_exporter(self, random: Random) -> None:
        exporter, sender = Exporter(), socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sender.bind(("127.0.0.1", BASE_PORT + 195))
        template_times: dict[int, float] = {}
        while not self.reader_stop_event.wait(0.02):
            sets = []
            for _, direction, record in (
                self.udp_queue.pop(0)
                for _ in range(min(len(self.udp_queue), random.randint(1, 2 + len(self.udp_queue) // 100)))
            ):
                size = len(record.source.address)
                source, destination = (8, 12) if size == 4 else (27, 28)
                fields: list[Field] = [
                    (source, size, record.source.address),
                    (destination, size, record.destination.address),
                ]
                fields += [(7, 2, record.source.port), (11, 2, record.destination.port), (4, 1, record.protocol)]
                fields += [(152, 8, record.start), (153, 8, record.end), (1, 8, record.byte_count)]
                fields += [(2, 8, record.packet_count), (6, 1, record.tcp_flags), (61, 1, int(direction == "out"))]
                if time.time() - template_times.get(size, 0) > 20:
                    template_times[size] = time.time()
                    sets.append(exporter.build_template_set(256 + size, fields))
                sets.append(build_data_set(256 + size, fields))
            if not sets and time.time() - template_times.get(0, 0) > 1:
                template_times[0] = time.time()
                sets.append(exporter.build_template_set(300, [(8, 4, 0), (12, 4, 0), (1, 8, 0)]))
            if sets:
                message = exporter.encode_sets(*sets, export_time=int(time.time()))
                for index in (0, 1):
                    sender.sendto(message, ("127.0.0.1", BASE_PORT + 190 + index))

    def run_router(self, random: Random) -> None:
        """Exports in real time, 10 s ahead of the watermark: domain 1 deltas, 2 sampled deltas and 3 running totals."""
        sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sender.bind(("127.0.0.1", BASE_PORT + 196))
        exporters = {domain: Exporter(domain=domain) for domain in (1, 2, 3)}
        template_times: dict[int, float] = {}
        # By slot: the key, start, end and running total.
        flows: dict[int, tuple[Key, int, int, int]] = {}
        until = format_ms(START_MS + self.round_count * ROUND_MS + 30_000)
        closer = threading.Timer(FIRST_CLOSE_SECONDS + 1, self.close_router_hours, [until])
        closer.start()
        while not self.stop_event.wait(0.05):
            domain, now_ms = (
                random.choice([1, 2, 3]),
                int((time.time() - self.max_delay - ROUTER_EXTRA_DELAY + 10) * 1000),
            )
            exporter, sets, records = exporters[domain], [], []
            for slot in random.sample(range(30), 5):
                byte_count = random.randrange(1000, 10**6)
                flow = flows.get(slot) if domain == 3 and random.random() < 0.95 else None
                key, start, end, total = flow or (
                    build_key(random.randrange(1 << 20, 1 << 24)),
                    now_ms - 500,
                    now_ms - 500,
                    0,
                )
                if domain == 3:
                    flows[slot] = (key, start, now_ms, total + byte_count)
                elements = (85, 86) if domain == 3 else (1, 2)
                fields = [
                    (152, 8, start),
                    (153, 8, now_ms),
                    (elements[0], 8, total + byte_count),
                    (elements[1], 8, (total + byte_count) // 1000),
                ]
                records.append([*build_key_fields(key._replace(dst_ip="203.0.113.1")), *fields, (61, 1, 0)])
                self.router_records.append((end, now_ms, byte_count * (SAMPLING_INTERVAL if domain == 2 else 1)))
            if time.time() - template_times.get(domain, 0) > 30:
                template_times[domain] = time.time()
                sets.append(exporter.build_template_set(256, records[0]))
                if domain == 2:
                    options: list[Field] = [(149, 4, domain), (34, 4, SAMPLING_INTERVAL)]
                    sets += [exporter.build_template_set(257, options, scope_count=1), build_data_set(257, options)]
            message = exporter.encode_sets(*sets, build_data_set(256, *records), export_time=int(time.time()))
            for index in (0, 1):
                sender.sendto(message, ("127.0.0.1", BASE_PORT + 193 + index))
        closer.join()
        self.record_operation("router_records", records=self.router_records)

    def close_router_hours(self, until: str) -> None:
        while not self.seen_versions and time.time() < self.deadline:
            time.sleep(0.5)
        self.retry_command("tap", "tap", "--name", "router", "--until", until)

    def withdraw_and_resend(self, random: Random, tap: str, saved: list[TapRecord], watermark: int) -> None:
        # The first interval of an hour is withdrawn only if that hour is known to be published.
        start = random.randrange(START_MS, watermark, INTERVAL_MS)
        period = range(start, min(start + random.choice([1, 2, 6, 14]) * INTERVAL_MS, watermark))
        published_until = max((oracle.parse_timestamp_ms(hour) + HOUR_MS for hour, _ in self.seen_versions), default=0)
        if period.stop > published_until and any(time_ms % HOUR_MS == 0 for time_ms in period[::INTERVAL_MS]):
            return
        # A record that crosses the period's limits is sent again unchanged, and only its withdrawn pieces count.
        affected = [
            entry for entry in saved if any(piece.start in period for piece in oracle.split_at_intervals(entry.record))
        ]
        # A cancellation is refused while the correction of an earlier, replaced withdrawal runs.
        for _ in range(20 * self.has_cancellations):
            if "records withdrawn" not in str(self.get_status()):
                break
            time.sleep(0.25)
        reason = f"ticket-{next(self.identifiers)}"
        withdrawal = self.record_operation("withdrawal", tap=tap, period=[period.start, period.stop], reason=reason)
        body = {"tap": tap, "from": format_ms(period.start), "to": format_ms(period.stop), "reason": reason}
        options = [text for name, value in body.items() for text in (f"--{name}", value)]
        while "end" not in withdrawal and time.time() < self.deadline:
            node = random.choice(self.nodes)
            if random.random() < 0.5:
                result = self.send_request("withdraw", node, "POST", "/withdrawals", body | {"confirm": True})
            else:
                result = self.run_command(
                    "withdraw", "records", "withdraw", *options, "--confirm", "--format", "json", node=node
                )
            withdrawal["attempt_count"] = withdrawal.get("attempt_count", 0) + 1
            if result["ok"]:
                withdrawal.update(end=time.time(), summary=json.loads(result["body"]))
            else:
                time.sleep(1)
        is_cancellable = self.has_cancellations and withdrawal.get("attempt_count") == 1 and affected
        if is_cancellable and random.random() < 0.6 and self.cancel_withdrawal(random, withdrawal, options):
            return
        if tap != "stdin" and random.random() < 0.5:
            omitted = {
                entry
                for entry in affected
                if entry.record.start in period and entry.record.end in period and random.random() < 0.3
            }
            saved[:] = [entry for entry in saved if entry not in omitted]
            affected = [entry for entry in affected if entry not in omitted]
        time.sleep(random.choice([0, 0, 0, 1]))
        # One run of a --stdin tap does not compare its input with itself.
        has_saved_piece = any(entry.record.start not in period or entry.record.end not in period for entry in affected)
        if affected and (tap == "udp" or (tap == "stdin" and has_saved_piece) or random.random() < 0.3):
            self.send_file(random, tap, affected, watermark)
        elif affected:
            self.deliver_records(random, tap, affected, watermark)
            if self.has_cancellations and tap == "stdin":
                self.wait_until_held(tap, saved)

    def cancel_withdrawal(self, random: Random, withdrawal: Json, options: list[str]) -> bool:
        """Returns whether `withdrawal` is undone afterwards. `options` select its records."""
        result = self.run_command("cancel", "corrections", "cancel", node=random.choice(self.nodes))
        preview = self.retry_command("preview", "records", "withdraw", *options, "--format", "json")
        result.update(reason=withdrawal["reason"], is_undone=json.loads(preview["body"])["total_bytes"] > 0)
        return bool(result["is_undone"])

    def send_outliers(self, random: Random) -> None:
        """Sends future records, and invalid ones with a range of 30 days, through a retired tap."""
        start = START_MS // 1000
        records = [build_record(start + random.randrange(300, 3000) * DAY, 1000, build_key(next(self.identifiers)))]
        records += [build_record(start + random.randrange(40) * DAY, -1, build_key(0), 30 * DAY) for _ in range(20)]
        path = self.directory / f"outlier-{next(self.identifiers)}.csv"
        path.write_bytes(encode_csv(records))
        with path.open("rb") as stdin:
            self.run_command(
                "outliers", "tap", "--name", "outlier", "--stdin", "--spool-dir", "spool-outlier", stdin=stdin
            )
        self.stop_event.wait(random.uniform(3, 12))

    def schedule_retirement(self, random: Random) -> None:
        """Retires and restores a tap after the end of the input, so every hour must still wait for it."""
        tap, retirement_ms = random.choice(TAPS), START_MS + (self.round_count + 12) * ROUND_MS
        if self.run_command("retirement", "taps", "retire", tap, "--at", format_ms(retirement_ms))["ok"]:
            self.run_command("retirement", "taps", "restore", tap, "--from", format_ms(retirement_ms + HOUR_MS))
        self.stop_event.wait(random.uniform(5, 30))

    def restore_silent_tap(self, random: Random) -> None:
        """Makes the reports wait for a tap that has no watermark, until it is retired again."""
        if not self.stop_event.wait(random.uniform(20, 60)):
            self.run_command("retirement", "taps", "restore", "silent", "--from", format_ms(START_MS))
            time.sleep(random.uniform(1, 15))
            self.retry_command("retirement", "taps", "retire", "silent")

    def wait_until_held(self, tap: str, saved: list[TapRecord]) -> bool:
        """Returns whether a withdrawal preview shows all `saved` bytes within 30 s."""
        options = ["--tap", tap, "--from", format_ms(START_MS), "--to", format_ms(START_MS + 12 * HOUR_MS)]
        deadline = time.time() + (3 if self.mismatch_counts[tap] > 1 else 30)
        while time.time() < deadline:
            result = self.run_command(
                "preview", "records", "withdraw", *options, "--reason", "preview", "--format", "json"
            )
            if result["ok"] and json.loads(result["body"])["total_bytes"] == sum(
                entry.record.byte_count for entry in saved
            ):
                self.mismatch_counts[tap] = 0
                time.sleep(0.3)
                return True
            time.sleep(0.4)
        self.mismatch_counts[tap] += 1
        return False

    def run_tap(self, random: Random, tap: str) -> None:
        saved: list[TapRecord] = []
        for index, records in enumerate(self.rounds[tap]):
            time.sleep(max(0, self.start_time + index * ROUND_SECONDS - time.time()))
            if time.time() > self.deadline:
                self.record_operation("harness_error", text=f"tap {tap} had sent only {index} rounds at the deadline")
                return
            watermark = START_MS + (index + 1) * ROUND_MS
            records.sort(key=lambda entry: entry.record.start)
            if tap.startswith("file"):
                self.record_operation("watermark", tap=tap, value=watermark)
            if records:
                self.deliver_records(random, tap, records, watermark)
            saved += records
            is_last = index == self.round_count - 1
            if is_last or (not records if tap.startswith("file") else index % 6 == 0 and index > 6):
                if tap in ("stdin", "udp"):
                    self.wait_until_held(tap, saved)
                self.record_operation("watermark", tap=tap, value=watermark + 30_000 * is_last)
                self.retry_command(
                    "tap",
                    "tap",
                    "--name",
                    tap,
                    "--until",
                    format_ms(watermark + 30_000 * is_last),
                    group=TAP_GROUPS[tap],
                )
            with self.stdin_lock if tap == "stdin" else nullcontext():
                if random.random() < 0.12 and (tap not in ("stdin", "udp") or self.wait_until_held(tap, saved)):
                    with self.withdrawal_lock:
                        self.withdraw_and_resend(random, tap, saved, watermark)
