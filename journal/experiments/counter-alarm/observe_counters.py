"""Sends real frames through veth interfaces that snmpd reads, and exports them with faults, across a month's end.

Usage, as root in an empty network namespace: SPLITPATH_BINARY=... PYTHONPATH=faults observe_counters.py DIRECTORY [declared]
With `declared`, the profile has an active timeout of 60 s. The cluster runs until DIRECTORY/stop exists.
"""

import json
import random
import socket
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from cluster_driver import Cluster, is_port_bound, reserve_ports
from flow_encoding import Exporter, Key, build_key, build_key_fields, build_time_fields, format_time

BOUNDARY = 1801440000  # 2027-02-01T00:00:00Z
CLOCK_OFFSET = BOUNDARY - 16 * 60 - int(time.time())
FAULT_OFFSETS = [-600, -450, -300, -150, 0, 150]
LINKS = [("healthy-1", "", 0), ("healthy-2", "", 0)] + [
    (f"{fault}-{offset % 3600}", fault, BOUNDARY + offset) for fault in ("family", "rate") for offset in FAULT_OFFSETS
]


def get_time():
    return time.time() + CLOCK_OFFSET


def create_interface(name):
    """Returns the index of the interface, and a socket whose frames it receives."""
    subprocess.run(f"ip link add {name} type veth peer name p{name}".split(), check=True)
    for device in (name, f"p{name}"):
        subprocess.run(f"ip link set {device} addrgenmode none".split(), check=False)
        subprocess.run(f"ip link set {device} up".split(), check=True)
    peer = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    peer.bind((f"p{name}", 0))
    return socket.if_nametoindex(name), peer


def send_flows(index, peer, fault, now):
    """Sends the frames of one second, 30% as IPv6, and returns the exported records by address family."""
    records = {False: [], True: []}
    for _ in range(10):
        is_ipv6, size, packet_count = random.random() < 0.3, random.randrange(100, 1400), random.randrange(1, 9)
        for _ in range(packet_count):
            peer.send(b"\2" * 12 + b"\x88\xb5" + bytes(size))
        if fault == "rate":
            packet_count = sum(random.random() < 0.1 for _ in range(packet_count))
        if packet_count and not (is_ipv6 and fault == "family"):
            number = random.randrange(1 << 16)
            key = Key(src_ip=f"2001:db8::{number:x}", dst_ip="2001:db8:1::1") if is_ipv6 else build_key(number)
            counters = [(1, 8, size * packet_count), (2, 8, packet_count), (10, 4, index), (14, 4, 999)]
            records[is_ipv6].append([*build_key_fields(key), *build_time_fields(now - 1, now), *counters])
    return records


def run_observation(cluster, is_declared):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    clock = {
        "LD_PRELOAD": library,
        "FAKETIME": f"+{CLOCK_OFFSET}",
        "FAKETIME_DONT_FAKE_MONOTONIC": 1,
        "NO_FAKE_STAT": 1,
    }
    cluster.environment |= {name: str(value) for name, value in clock.items()}
    cluster.write_file("clock.env", "".join(f"export {name}={value}\n" for name, value in clock.items()).encode())
    interfaces = [create_interface(name) for name, _, _ in LINKS]
    cluster.write_file("agent.conf", b"rocommunity secret 127.0.0.1\n")
    agent = subprocess.Popen(
        "snmpd -f -C -c agent.conf -Lf agent.log udp:127.0.0.1:1161".split(),
        cwd=cluster.directory,
        env={"SNMP_PERSISTENT_DIR": str(cluster.directory / "state"), "MIBS": "", "PATH": "/usr/sbin:/usr/bin"},
    )
    cluster.resources.callback(agent.kill)
    cluster.write_file("snmp.toml", b'[[router]]\naddress = "127.0.0.1:1161"\ncommunity = "secret"\n')
    cluster.start_nodes(*(name for name, _, _ in LINKS))
    text = '[exporter.edge]\naddresses = ["127.0.0.1"]\nactive_timeout = "60s"\n' * is_declared
    for (name, _, _), (index, _) in zip(LINKS, interfaces, strict=True):
        text += f'[link.{name}]\ntap = "healthy-1"\ninterfaces = [{{ exporter = "127.0.0.1", index = {index} }}]\n'
    cluster.run_command("links", "apply", cluster.write_file("links.toml", text.encode()))
    options = "--name healthy-1 --spool-dir spool --listen-udp 127.0.0.1:4739 --snmp-config snmp.toml"
    cluster.start_process("tap", *options.split())
    cluster.wait_until(lambda: is_port_bound(4739, "udp"), "the listener")
    sender, exporter, alarms, now = cluster.open_sender(), Exporter(), set(), int(get_time())
    status = None
    while not (cluster.directory / "stop").exists():
        now += 1
        time.sleep(max(now - get_time(), 0))
        for (_, fault, fault_time), (index, peer) in zip(LINKS, interfaces, strict=True):
            for is_ipv6, records in send_flows(index, peer, fault * (now >= fault_time), now).items():
                if records:
                    message = exporter.encode_records(*records, template_id=256 + is_ipv6, export_time=now)
                    sender.sendto(message, ("127.0.0.1", 4739))
        if status and status.poll() is not None:
            conditions = json.loads(status.stdout.read() or "{}").get("conditions")
            status = None
            if conditions is not None:
                current = {(entry["kind"], entry["message"][:130]) for entry in conditions}
                for sign, entries in (("+", current - alarms), ("-", alarms - current)):
                    for entry in sorted(entries):
                        print(format_time(now), sign, *entry, flush=True)
                alarms = current
        if now % 10 == 0 and not status:
            command = [
                "sh",
                "-c",
                f"{cluster.binary} status --format json >status.json; jq -c '{{conditions}}' status.json",
            ]
            status = subprocess.Popen(command, cwd=cluster.directory, env=cluster.environment, stdout=subprocess.PIPE)


with ExitStack() as resources:
    Path(sys.argv[1]).mkdir()
    run_observation(
        Cluster(Path(sys.argv[1]), resources.enter_context(reserve_ports()), resources), "declared" in sys.argv
    )
