"""Measures three nodes under a SYN flood in real time, and checks their reports. Prints one line of JSON.

A node whose anonymous memory exceeds 4/3 of its budget is killed and restarted, as by the kernel and a supervisor.
The hour ends 90 s before the flood. Options after `--` change the other traffic, as for `splitpath bench`.
"""

import argparse
import json
import os
import re
import socket
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from measure_live import (
    HOUR_MS,
    JOIN_WINDOW_MS,
    START_DELAY_MS,
    TRANSMISSION_MARGIN_MS,
    Command,
    Export,
    Json,
    Splitpath,
    find_free_ports,
    read_cpu_seconds,
    run_command,
)

NODE_COUNT = 3
TAP_COUNT = 4
HOUR_END_MS = 1_799_024_400_000
FLOWS_PER_MESSAGE = 512
# The addresses, ports, protocol, TCP flags, bytes, packets, start and end, as elements and lengths.
TEMPLATE = [8, 4, 12, 4, 7, 2, 11, 2, 4, 1, 6, 1, 1, 4, 2, 4, 152, 8, 153, 8]
RECORD = struct.Struct(">IIHHBBIIQQ")
RECORD_BYTES = 40
# No rule of the generator names this port.
VICTIM_PORT = 7
VICTIM_ADDRESS = 0x647FFF00
SYN, SYN_ACK = 2, 18


def get_time_ms() -> int:
    return int(time.time() * 1000)


def send_flood(port: int, tap_index: int, time_ms: range, offset_ms: int, arguments: argparse.Namespace) -> Json:
    """Sends each flow when the clock is `offset_ms` past its time, and returns the ground truth."""
    flow_rate = arguments.rate * arguments.factor / TAP_COUNT
    half_count = 1 if arguments.unanswered else 2
    template_set = struct.pack(f">HHHH{len(TEMPLATE)}H", 2, 8 + 2 * len(TEMPLATE), 300, len(TEMPLATE) // 2, *TEMPLATE)
    victim = VICTIM_ADDRESS + tap_index
    flow_counts: Counter[int] = Counter()
    with socket.create_connection(("127.0.0.1", port)) as connection:
        for index in range(int(len(time_ms) / 1000 * flow_rate / FLOWS_PER_MESSAGE)):
            start_ms = time_ms.start + int(index * FLOWS_PER_MESSAGE * 1000 / flow_rate)
            time.sleep(max(0, start_ms + offset_ms - get_time_ms()) / 1000)
            source = 0xF000_0000 + index
            counters = (RECORD_BYTES, 1, start_ms, start_ms)
            request = RECORD.pack(source, victim, 0, VICTIM_PORT, 6, SYN, *counters)
            reply = RECORD.pack(victim, source, VICTIM_PORT, 0, 6, SYN_ACK, *counters)
            flow = b"".join([request, reply][:half_count])
            records = bytearray(flow * FLOWS_PER_MESSAGE)
            # The flows of a message differ in their source ports, which are 1,024 to 1,535.
            for port_offset in [8, RECORD.size + 10][:half_count]:
                records[port_offset :: len(flow)] = b"\x04" * 256 + b"\x05" * 256
                records[port_offset + 1 :: len(flow)] = bytes(range(256)) * 2
            sets = (b"" if index else template_set) + struct.pack(">HH", 300, 4 + len(records)) + records
            sequence = index * FLOWS_PER_MESSAGE * half_count
            connection.sendall(struct.pack(">HHIII", 10, 16 + len(sets), start_ms // 1000, sequence, 1000) + sets)
            flow_counts[start_ms // HOUR_MS * HOUR_MS] += FLOWS_PER_MESSAGE
    label = "unclassified-one-sided" if arguments.unanswered else "other"
    rows = {
        hour_ms: {"flows": count, "packets": count * half_count, "bytes": count * half_count * RECORD_BYTES}
        for hour_ms, count in flow_counts.items()
    }
    return {"hours": {hour_ms: {"rows": {label: row}} for hour_ms, row in rows.items()}}


def start_process(command: Command, cleanup: ExitStack) -> subprocess.Popen[bytes]:
    process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE)
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


class LimitedNode:
    """A node with its CPU time and peak memory over all of its processes."""

    def __init__(self, arguments: argparse.Namespace, config_path: Path, cleanup: ExitStack) -> None:
        budget_mib = arguments.budget_mib
        config = config_path.read_text().replace("[engine]\n", f"[engine]\nmemory_budget_bytes = {budget_mib << 20}\n")
        if arguments.disk_budget_mib:
            config = config.replace(
                "[storage]\n", f"[storage]\ndisk_budget_bytes = {arguments.disk_budget_mib << 20}\n"
            )
        config_path.write_text(config)
        self.command: Command = [arguments.binary, "node", "--config", config_path]
        self.limit_mib = budget_mib * 4 // 3
        self.cleanup = cleanup
        self.process = start_process(self.command, cleanup)
        self.earlier_cpu_seconds = 0.0
        self.peak_mib = 0
        self.excess_count = 0

    def restart_process(self, pause_s: float) -> None:
        self.earlier_cpu_seconds += read_cpu_seconds(self.process.pid)
        self.process.kill()
        self.process.wait()
        self.process = start_process(["sh", "-c", f'sleep {pause_s}; exec "$@"', "sh", *self.command], self.cleanup)

    def enforce_limit(self) -> None:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        sizes_mib = {name: int(size) // 1024 for name, size in re.findall(r"(VmHWM|RssAnon):\s+(\d+)", status)}
        self.peak_mib = max(self.peak_mib, sizes_mib.get("VmHWM", 0))
        if sizes_mib.get("RssAnon", 0) > self.limit_mib:
            self.excess_count += 1
            self.restart_process(0)


def measure_flood(arguments: argparse.Namespace, cleanup: ExitStack) -> Json:
    binary = arguments.binary
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    time_ms = range(HOUR_END_MS - (arguments.duration - 90) * 1000, HOUR_END_MS + 90_000)
    traffic = ["--input=ipfix-tcp", "--preset=carrier", f"--taps={TAP_COUNT}", f"--rate={arguments.rate}"]
    traffic += [f"--start={time_ms.start}", f"--duration={arguments.duration}s", *arguments.traffic]
    taps = run_command(binary, "bench", "prepare", f"--output-dir={directory}", *traffic).strip().split(",")
    export = Export(directory, tomllib.loads((directory / "workload.toml").read_text()), taps)
    cluster = Splitpath(export, directory / "cluster", binary, NODE_COUNT, cleanup)
    run_command(binary, "cluster", "down", f"--data-dir={cluster.directory}")
    config_paths = sorted(cluster.directory.glob("node-*.toml"))
    nodes = [LimitedNode(arguments, path, cleanup) for path in config_paths]
    start_ms = get_time_ms() + 2 * START_DELAY_MS
    ports = dict(zip(taps, find_free_ports(TAP_COUNT), strict=True))
    commands = [[*cluster.build_command(tap, port, start_ms), "--max-extra-delay=0s"] for tap, port in ports.items()]
    receivers = [start_process(command, cleanup) for command in commands]
    time.sleep((start_ms - get_time_ms()) / 1000)
    send = [binary, "bench", "export", f"--workload={directory}/workload.toml", "--real-time-from", start_ms]
    senders = [start_process([*send, f"--name={tap}", f"--to=127.0.0.1:{ports[tap]}"], cleanup) for tap in taps]
    executor = cleanup.enter_context(ThreadPoolExecutor(TAP_COUNT + 1))
    offset_ms = start_ms - time_ms.start
    floods = [executor.submit(send_flood, ports[tap], taps.index(tap), time_ms, offset_ms, arguments) for tap in taps]

    def finish_run() -> Json:
        max_delay_ms = offset_ms + export.workload["trace"]["export_timeout_ms"] + TRANSMISSION_MARGIN_MS
        watermark_at_ms = HOUR_END_MS + JOIN_WINDOW_MS + max_delay_ms
        if arguments.reclassify_at:
            time.sleep((start_ms - get_time_ms()) / 1000 + arguments.reclassify_at)
            rules = directory / "rules.toml"
            rules.write_text(f'[[rule]]\nlabel = "unused"\nserver_port = [{VICTIM_PORT + 1}]\n{rules.read_text()}')
            run_command(binary, "rules", "reclassify", cluster.client, rules)
        time.sleep(max(0, watermark_at_ms - get_time_ms()) / 1000)
        query = [binary, "report", cluster.client, f"--from={HOUR_END_MS - HOUR_MS}", "--format=json"]
        deadline = time.monotonic() + arguments.timeout
        while b"total_bytes" not in subprocess.run(query, capture_output=True).stdout and time.monotonic() < deadline:
            time.sleep(0.25)
        report_delay_s = (get_time_ms() - watermark_at_ms) / 1000
        export.truths = [json.loads(sender.communicate()[0]) for sender in senders]
        export.truths += [flood.result() for flood in floods]
        time.sleep(3)
        for receiver in receivers:
            receiver.terminate()
            receiver.wait()
        is_exact = cluster.finish_run(arguments.timeout)[0]
        return {"is_exact": is_exact, "report_delay_s": report_delay_s}

    result = executor.submit(finish_run)
    restart_at_ms = arguments.restart_at and start_ms + arguments.restart_at * 1000
    while not result.done():
        if restart_at_ms and get_time_ms() >= restart_at_ms:
            restart_at_ms = 0
            nodes[1].restart_process(arguments.restart_pause)
        for node in nodes:
            node.enforce_limit()
        time.sleep(0.02)
    return result.result() | {
        "kill_count": sum(node.excess_count for node in nodes),
        "peak_mib": [node.peak_mib for node in nodes],
        "cpu_seconds": [round(node.earlier_cpu_seconds + read_cpu_seconds(node.process.pid), 1) for node in nodes],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", default="splitpath", help="the program")
    parser.add_argument("--rate", type=int, default=31_250, help="the flows per second of the other traffic")
    parser.add_argument("--factor", type=int, default=10, help="the flood's multiple of that rate")
    parser.add_argument("--budget-mib", type=int, default=512, help="the memory budget of each node")
    parser.add_argument("--disk-budget-mib", type=int, default=0, help="the disk budget of each node, if not 0")
    parser.add_argument("--duration", type=int, default=600, help="in seconds")
    parser.add_argument("--unanswered", action="store_true", help="send no SYN-ACKs")
    parser.add_argument("--restart-at", type=int, default=0, help="kill one node after this many seconds")
    parser.add_argument("--restart-pause", type=int, default=15, help="the seconds for which it is down")
    parser.add_argument("--reclassify-at", type=int, default=0, help="reapply the rules after this many seconds")
    parser.add_argument("--timeout", type=int, default=240, help="the seconds to wait for a report")
    parser.add_argument("traffic", nargs="*", metavar="BENCH_OPTION")
    arguments = parser.parse_args()
    os.environ.setdefault("SPLITPATH_LOG", "error")
    with ExitStack() as cleanup:
        result = measure_flood(arguments, cleanup)
    print(json.dumps(result))
    sys.exit(not result["is_exact"] or result["kill_count"] > 0)


if __name__ == "__main__":
    main()
