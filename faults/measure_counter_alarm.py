#!/usr/bin/env python3
"""Measures in real time how soon the counters of Debian's snmpd reveal a meter that has lost traffic.

Each link has a live tap that polls one interface. The faults begin around the next hour boundary, so the run takes
up to 90 minutes. It needs pytest, and the path of the binary in SPLITPATH_BINARY.
"""

import random
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from cluster_driver import Cluster, LiveTap, reserve_ports
from flow_encoding import HOUR, INTERVAL, Exporter, build_key, build_key_fields, build_time_fields, format_time

EXTENSION_ENTRY = ".1.3.6.1.2.1.31.1.1.1"
FLOWS_PER_SECOND = 10
FRAMING_BYTES = 18
MAX_DELAY = 120
# The share of the flows that each fault leaves in the export.
EXPORTED_SHARES = {"family": 0.7, "rate": 0.1}
# From the hour boundary to the start of each fault, in seconds.
FAULT_OFFSETS = [-600, -450, -300, -150, 0, 750]
DURATION_AFTER_BOUNDARY = 1800


@dataclass
class Link:
    name: str
    exported_share: float
    fault_time: float
    exporter: Exporter
    tap: LiveTap | None = None
    octet_count: int = 0
    packet_count: int = 0
    alarm_time: float | None = None

    def encode_second(self, index: int, now: int) -> bytes:
        """Counts the flows of one second, and returns the message with those that the meter exports."""
        records = []
        for _ in range(FLOWS_PER_SECOND):
            packet_count = random.randrange(10, 1000)
            byte_count = packet_count * random.randrange(100, 1400)
            self.octet_count += byte_count + FRAMING_BYTES * packet_count
            self.packet_count += packet_count
            if now < self.fault_time or random.random() < self.exported_share:
                fields = [*build_key_fields(build_key(random.randrange(1 << 22))), *build_time_fields(now - 1, now)]
                records.append([*fields, (1, 8, byte_count), (2, 8, packet_count), (10, 4, index), (14, 4, 999)])
        return self.exporter.encode_records(*records, export_time=now) if records else b""


def write_counters(directory: Path, links: list[Link]) -> None:
    lines = []
    for index, link in enumerate(links, 1):
        counts = {6: link.octet_count, 7: link.packet_count, 10: 0, 11: 0}
        lines += [f"{EXTENSION_ENTRY}.{column}.{index} counter64 {count}\n" for column, count in counts.items()]
        lines.append(f"{EXTENSION_ENTRY}.1.{index} string et-0/0/{index}\n")
    (directory / "next-values").write_text("".join(lines))
    (directory / "next-values").rename(directory / "values")


def start_agent(cluster: Cluster, port: int) -> None:
    directory = cluster.directory
    (directory / "get.sh").write_text(f'grep "^$2 " {directory}/values | tr " " "\\n"')
    (directory / "agent.conf").write_text(
        f"rocommunity secret 127.0.0.1\npass {EXTENSION_ENTRY} /bin/sh {directory}/get.sh\n"
    )
    arguments = ["-f", "-C", "-I", "pass,vacm_conf,system_mib", "-c", "agent.conf", "-Lf", "agent.log"]
    environment = {"SNMP_PERSISTENT_DIR": str(directory / "state"), "MIBS": "", "PATH": "/usr/bin:/bin"}
    command = [shutil.which("snmpd") or sys.exit("snmpd is not installed"), *arguments, f"udp:127.0.0.1:{port}"]
    agent = subprocess.Popen(command, cwd=directory, env=environment)
    cluster.resources.callback(agent.wait)
    cluster.resources.callback(agent.kill)
    cluster.write_file("snmp.toml", f'[[router]]\naddress = "127.0.0.1:{port}"\ncommunity = "secret"\n'.encode())


def record_alarms(cluster: Cluster, links: list[Link]) -> None:
    conditions = cluster.query_json("status")["conditions"]
    # On a busy host, the agent's script misses polls. That delays a link's mismatch by two intervals.
    for condition in conditions:
        if condition["kind"] == "unread_counters":
            print(f"{format_time(time.time())}: {condition['message']}", flush=True)
    messages = [condition["message"] for condition in conditions if condition["kind"] == "counter_mismatch"]
    for link in links:
        if link.alarm_time is None and any(f'"{link.name}"' in message for message in messages):
            link.alarm_time = time.time()
            print(f"{format_time(link.alarm_time)}: alarm for {link.name}", flush=True)


def measure_alarms(cluster: Cluster) -> None:
    boundary = -(-(int(time.time()) + 60 - min(FAULT_OFFSETS)) // HOUR) * HOUR
    links = [Link("healthy", 1, boundary, Exporter())] + [
        Link(f"{fault}-{(boundary + offset) % HOUR}", share, boundary + offset, Exporter())
        for fault, share in EXPORTED_SHARES.items()
        for offset in FAULT_OFFSETS
    ]
    cluster.start_nodes(*(link.name for link in links))
    write_counters(cluster.directory, links)
    start_agent(cluster, next(cluster.free_ports))
    for index, link in enumerate(links, 1):
        options = ["--interface", index, "--snmp-config", "snmp.toml"]
        link.tap = cluster.start_listener(*options, name=link.name, max_delay=MAX_DELAY)
    sender = cluster.open_sender()
    for now in range(int(time.time()) + 1, boundary + DURATION_AFTER_BOUNDARY + 10):
        time.sleep(max(now - time.time(), 0))
        for index, link in enumerate(links, 1):
            if message := link.encode_second(index, now):
                sender.sendto(message, ("127.0.0.1", link.tap.port))
        write_counters(cluster.directory, links)
        if now % 10 == 5:
            record_alarms(cluster, links)
    print("link, seconds from the fault to the alarm, partial intervals in the 10 minutes before the hour boundary")
    for link in links:
        coverage = cluster.get_statement(link.name, start=boundary - 2 * INTERVAL, end=boundary)["range"]
        print(link.name, link.alarm_time and round(link.alarm_time - link.fault_time), coverage["partial_sample_count"])


if __name__ == "__main__":
    with ExitStack() as resources:
        path = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        measure_alarms(Cluster(path, resources.enter_context(reserve_ports()), resources))
