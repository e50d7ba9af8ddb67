#!/usr/bin/env python3
"""Records the data that a release stores, for the upgrade tests. samples/README.md describes the output."""

import argparse
import csv
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

MINUTE_MS = 60_000
START_MS = 1_799_020_800_000  # 2027-01-04T00:00:00Z
UPGRADE_MS = START_MS + 140 * MINUTE_MS
CLOSE_MS = START_MS + 180 * MINUTE_MS + 30_000
# Above the number of log entries after which a voter writes a snapshot.
SNAPSHOT_ENTRY_COUNT = 1030
# (information element, length): addresses, ports, protocol, start, end, bytes, packets, direction.
IPFIX_FIELDS = [(8, 4), (12, 4), (7, 2), (11, 2), (4, 1), (152, 8), (153, 8), (1, 8), (2, 8), (61, 1)]
RULE_TEMPLATE = '[[rule]]\nlabel = "{0}"\nserver_name = ["{0}.example"]\n\n'

Row = dict[str, str]


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.1)


def build_halves(label: str, start_ms: int, client_port: int) -> tuple[Row, Row]:
    """Returns a client half at `start_ms` that matches the rule `label`, and its server half 15 s later."""
    client = {"src_ip": "192.0.2.1", "src_port": str(client_port), "dst_ip": "198.51.100.1", "dst_port": "443"}
    server = {"dst_ip": "192.0.2.1", "dst_port": str(client_port), "src_ip": "198.51.100.1", "src_port": "443"}
    client |= {"start": str(start_ms), "end": str(start_ms), "protocol": "6", "bytes": "1000", "direction": "out"}
    server |= {"start": str(start_ms + 15_000), "end": str(start_ms + 15_000), "protocol": "6", "bytes": "50000"}
    return client | {"server_name": f"{label}.example"}, server | {"direction": "in"}


def encode_message(sequence: int, start_ms: int) -> bytes:
    """Returns an IPFIX message with one record. Only the message with `sequence` 0 has the template."""
    template = struct.pack(">HH", 256, len(IPFIX_FIELDS)) + b"".join(struct.pack(">HH", *f) for f in IPFIX_FIELDS)
    key = bytes([10, 0, 0, sequence + 1, 203, 0, 113, 1]) + struct.pack(">HHB", 50_000, 443, 6)
    record = key + struct.pack(">QQQQB", start_ms, start_ms + 1000, 7000 + sequence, 5, 0)
    sets = [(2, template), (256, record)] if sequence == 0 else [(256, record)]
    body = b"".join(struct.pack(">HH", set_id, 4 + len(content)) + content for set_id, content in sets)
    return struct.pack(">HHIII", 10, 16 + len(body), start_ms // 1000 + 2, sequence, 1) + body


class Recorder:
    """Runs `binary` in the current directory, which is temporary."""

    def __init__(self, binary: Path, output_directory: Path, base_port: int) -> None:
        self.binary = binary
        self.output_directory = output_directory
        self.base_port = base_port
        self.exporter = socket.socket(type=socket.SOCK_DGRAM)
        self.collector_address = ("127.0.0.1", base_port + 12)
        self.udp_tap = f"--name link03 --spool-dir spool --field direction=61 --listen-udp 127.0.0.1:{base_port + 12}"

    def run_command(self, command: str) -> str:
        return subprocess.run([self.binary, *command.split()], check=True, stdout=subprocess.PIPE, text=True).stdout

    def start_cluster(self) -> None:
        options = f"--data-dir cluster --base-port {self.base_port} --rules input/rules.toml"
        self.run_command(f"cluster up --taps link01,link02,link03 {options}")

    def stop_cluster(self) -> None:
        self.run_command("cluster down --data-dir cluster")

    @contextmanager
    def run_live_tap(self, options: str, watermark_ms: int) -> Iterator[subprocess.Popen[bytes]]:
        """Runs a tap whose watermark starts at `watermark_ms`."""
        max_delay = f"{int(time.time()) - watermark_ms // 1000}s"
        with subprocess.Popen([self.binary, "tap", *options.split(), "--max-delay", max_delay]) as process:
            try:
                time.sleep(1)
                yield process
            finally:
                process.terminate()

    def send_messages(self, sequences: Iterable[int], start_ms: int, spacing_ms: int) -> None:
        for index, sequence in enumerate(sequences):
            self.exporter.sendto(encode_message(sequence, start_ms + index * spacing_ms), self.collector_address)
        time.sleep(1)

    def wait_for_label(self, hour_index: int, label: str, byte_count: int) -> None:
        def has_row() -> bool:
            hours = json.loads(self.run_command("report --format json"))[hour_index : hour_index + 1]
            return any((row["label"], row["bytes"]) == (label, byte_count) for hour in hours for row in hour["rows"])

        wait_until(f"hour {hour_index} has {byte_count} bytes of {label}", has_row)

    def save_output(self, name: str, command: str) -> None:
        (self.output_directory / "expected" / name).write_text(self.run_command(command))

    def save_archive(self, name: str, directory: str, *members: str) -> None:
        options = ["--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--exclude=lock"]
        path = self.output_directory / f"{name}.tar.gz"
        subprocess.run(["tar", *options, "-czf", path, "-C", directory, *members], check=True)

    def write_inputs(self) -> None:
        self.run_command("generate --output-dir trace --taps 2 --rate 0.2 --duration 170m --services 20 --seed 13")
        files: dict[str, list[Row]] = {}
        for tap in ("link01", "link02"):
            for row in csv.DictReader(Path(f"trace/{tap}.csv").read_text().splitlines()):
                files.setdefault(f"{tap}-{'sent' if int(row['start']) < UPGRADE_MS else 'unsent'}", []).append(row)
        pairs = [
            ("corrected", START_MS + 30 * MINUTE_MS, "link01-correction"),
            ("late", START_MS + 90 * MINUTE_MS, "link01-late"),
            ("pending", UPGRADE_MS - 10_000, "link01-unsent"),
        ]
        for index, (label, start_ms, server_file) in enumerate(pairs):
            client, server = build_halves(label, start_ms, 40_000 + index)
            files["link02-sent"].append(client)
            files.setdefault(server_file, []).append(server)
        files["link04-withdrawn"] = list(build_halves("withdrawn", START_MS + 10 * MINUTE_MS, 41_000))
        Path("input").mkdir()
        for name, rows in files.items():
            with Path(f"input/{name}.csv").open("w", newline="") as file:
                writer = csv.DictWriter(file, files["link01-sent"][0], lineterminator="\n")
                writer.writeheader()
                writer.writerows(rows)
        rules = "".join(RULE_TEMPLATE.format(label) for label, _, _ in pairs) + Path("trace/rules.toml").read_text()
        Path("input/rules.toml").write_text(rules)
        Path("input/later-rules.toml").write_text(RULE_TEMPLATE.format("unused") + rules)
        self.run_command("convert --output-dir . input/link01-sent.csv")
        shutil.copyfile("link01-sent.trace", self.output_directory / "link01.trace")
        shutil.copyfile("link01-sent.trace", "link01.trace")
        self.save_output("trace-report.json", "replay --rules input/rules.toml --format json link01.trace")

    def record_stored_data(self) -> None:
        self.start_cluster()
        self.stop_cluster()
        for path in Path("cluster").glob("node-*.toml"):
            path.write_text(path.read_text() + "checkpoint_interval_ms = 1\ncorrection_interval_ms = 200\n")
        self.start_cluster()
        self.run_command(f"rules activate --from {START_MS + 100 * MINUTE_MS} input/later-rules.toml")
        self.run_command("links set-capacity 100G link01,link02")
        self.run_command("credential token --name planning")
        revoked_id = self.run_command("credential issue --role reader --name former --output former.pem")
        self.run_command(f"taps add link04 --from {START_MS}")
        self.run_command(f"tap --name link04 --until {START_MS + 30 * MINUTE_MS} input/link04-withdrawn.csv")
        self.run_command("taps retire link04")
        self.run_command(f"tap --name link01 --until {UPGRADE_MS} input/link01-sent.csv")
        Path("watched").mkdir()
        shutil.copy("input/link02-sent.csv", "watched")
        with self.run_live_tap("--name link02 --spool-dir watch-spool --watch watched", START_MS - 10 * MINUTE_MS):
            wait_until("the watched file is sent", Path("watched/sent/link02-sent.csv").exists)
        self.run_command(f"tap --name link02 --until {UPGRADE_MS}")
        with self.run_live_tap(self.udp_tap, START_MS):
            self.send_messages([*range(7), *range(8, 15)], START_MS + MINUTE_MS, 10 * MINUTE_MS)
        # A restart writes the index of each node's segment.
        self.stop_cluster()
        self.start_cluster()
        # The second run deletes the first one's segment, so the template is only in a snapshot.
        with self.run_live_tap(self.udp_tap, UPGRADE_MS) as udp_tap:
            wait_until("two hours are published", lambda: json.loads(self.run_command("report --format json"))[1:])
            with ThreadPoolExecutor(4) as executor:
                command = f"credential revoke {revoked_id}"
                list(executor.map(self.run_command, [command] * SNAPSHOT_ENTRY_COUNT))
            self.record_billing()
            # node-3 misses the last commands, a correction and its publication.
            os.kill(int(Path("cluster/node-3.pid").read_text()), signal.SIGKILL)
            self.save_output("backup-report.json", "report --format json")
            self.run_command(f"backup {self.output_directory}/backup.tar.gz")
            self.run_command("links set-group transit link01,link02")
            self.run_command(f"tap --name link01 --until {UPGRADE_MS} input/link01-correction.csv")
            self.wait_for_label(0, "corrected", 51_000)
            self.run_command("bills issue link01 --month 2027-01 --allow-incomplete")
            self.save_output("contracts.json", "contracts list --format json")
            self.save_output("bill.json", "bills show link01 --month 2027-01 --format json")
            self.save_output("report.json", "report --format json")
            self.save_output("report-version-1.json", "report --format json --version 1")
            self.save_output("empty-hour.json", "report --format json --hour 2027-01-03T12:00")
            self.save_output("versions.json", "versions list --format json")
            self.save_output("links.json", "links list --format json")
            self.save_output("statement.json", "statement --format json --from 2027-01-04 --to 2027-01-04T02:00")
            self.stop_cluster()
            self.send_messages(range(15, 21), UPGRADE_MS + 10 * MINUTE_MS, MINUTE_MS)
            udp_tap.kill()
        self.save_archive("cluster", "cluster", "node-1", "node-2", "node-3")
        self.save_archive("taps", ".", "input", "spool", "watched")

    def record_billing(self) -> None:
        """Withdraws a file, and issues a bill that the later correction and a new price adjust."""
        period = "--from 2027-01-04T00:10:00Z --to 2027-01-04T00:15:00Z"
        self.run_command(f"records withdraw --tap link04 {period} --reason misconfigured --confirm")
        wait_until("the withdrawal is published", lambda: "misconfigured" in self.run_command("versions list"))
        self.run_command(f"links declare-outage link04 {period}")
        self.run_command("links set-capacity 200G link01 --from 2027-01-04T01:00")
        terms = "--currency EUR --commit 1G --price 0.85 --tiers 2G=0.60 --billing-zone Asia/Shanghai"
        self.run_command(f"contracts set link01 {terms}")
        self.run_command("contracts set link01 --price 0.70 --from 2027-07-01")
        self.run_command("bills issue link01 --month 2027-01 --allow-incomplete")
        self.run_command("contracts set link01 --price 0.80 --from 2027-01-16 --to 2027-02-01")

    def record_continuation(self) -> None:
        """Sends the remaining input without an upgrade, which gives the reports that an upgrade must also give."""
        self.start_cluster()
        self.run_command(f"tap {self.udp_tap} --until {CLOSE_MS}")
        for tap in ("link01", "link02"):
            self.run_command(f"tap --name {tap} --until {CLOSE_MS} input/{tap}-unsent.csv")
        self.wait_for_label(2, "pending", 51_000)
        self.run_command(f"tap --name link01 --until {CLOSE_MS} input/link01-late.csv")
        self.wait_for_label(1, "late", 51_000)
        self.save_output("final-report.json", "report --format json")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the release's splitpath program")
    parser.add_argument("output_directory", type=Path, help="a new directory, such as samples/COMMIT")
    parser.add_argument("--base-port", type=int, default=21_980, help="the first of 13 free loopback ports")
    arguments = parser.parse_args()
    recorder = Recorder(arguments.binary.resolve(), arguments.output_directory.resolve(), arguments.base_port)
    (recorder.output_directory / "expected").mkdir(parents=True)
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["SPLITPATH_CLUSTER"] = "cluster/client.toml"
        recorder.write_inputs()
        try:
            recorder.record_stored_data()
            recorder.record_continuation()
        finally:
            recorder.stop_cluster()


if __name__ == "__main__":
    main()
