"""Generated network tables, traffic with an uneven share for each network, and its expected sums."""

import ipaddress
import random
import shutil
import subprocess
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, Key, Record, build_record, encode_csv

LINKS = ["a", "b"]
NAMES = {"video.example": "video", "meeting.example": "conferencing", "": "other"}
# The AS number of each prefix. Every prefix is a /24 or a /48, so that a look-up needs no search.
Table = dict[str, int]


def generate_table(seed: int, prefix_count: int) -> Table:
    """One prefix in six is of IPv6. AS numbers take two or four bytes."""
    generator = random.Random(seed)
    numbers = [generator.randrange(1, 23_000) if index % 2 else 200_000 + index for index in range(80_000)]
    indexes = generator.sample(range(11 << 16, 126 << 16), prefix_count)
    return {
        f"{index >> 16}.{index >> 8 & 255}.{index & 255}.0/24"
        if index % 6
        else f"2a00:{index >> 12:x}:{0x1000 + index % 4096:x}::/48": generator.choice(numbers)
        for index in indexes
    }


def encode_table(table: Table) -> bytes:
    return "".join(["prefix,as,name\n", *(f"{prefix},{n},Net {n}\n" for prefix, n in table.items())]).encode()


def generate_traffic(
    seed: int, table: Table, flow_count: int, hour_count: int = 2, first_hour: int = START
) -> list[Record]:
    """Each flow has a request and a reply. The columns that a tap ignores have the expected dimensions."""
    generator = random.Random(seed)
    prefixes = [*table]
    records = []
    for index in range(flow_count):
        prefix = prefixes[int(len(prefixes) ** generator.random()) - 1] if index % 50 else "192.0.2.0/24"
        server = prefix.partition("/")[0].removesuffix("0") + "7"
        client = (
            f"fd00::{index >> 16:x}:{index & 65535:x}"
            if ":" in server
            else str(ipaddress.ip_address((10 << 24) + index))
        )
        start = first_hour + generator.randrange(hour_count * HOUR)
        name = generator.choice([*NAMES])
        links = generator.choices(LINKS, [3, 1], k=2)
        request = Key(client, server, protocol=17)
        for side, (key, direction) in enumerate([(request, "out"), (request.swap_endpoints(), "in")]):
            columns = {"packets": 1 + side, "direction": direction, "server_name": "" if side else name}
            expected = {"link": links[side], "label": NAMES[name], "remote_as": table.get(prefix, "unknown")}
            expected["evidence"] = "server-name" if name else "none"
            expected["reverse_link"] = links[1 - side] if links[0] != links[1] else None
            records.append(
                build_record(start, generator.randrange(10**6, 10**9) >> 6 * (1 - side), key, **columns, **expected)
            )
    return records


def send_records(cluster: Cluster, file_name: str, records: list[Record]) -> None:
    for link in LINKS:
        content = encode_csv([record for record in records if record["link"] == link])
        cluster.send_file(f"{link}-{file_name}", content, name=link)


def sum_bytes(rows: Iterable[Record], get_key: Callable[[Record], Any]) -> Counter[Any]:
    sums: Counter[Any] = Counter()
    for row in rows:
        sums[get_key(row)] += row["bytes"]
    return sums


def dump_with_bird(cluster: Cluster, table: Table) -> list[str]:
    """Announces `table` over an eBGP session on loopback, and returns the receiver's MRT dump of each family."""
    if not shutil.which("bird"):
        pytest.skip("bird is not installed")
    ports = [next(cluster.free_ports) for _ in range(2)]
    lines = ["router id 192.0.2.1;", "protocol device {}", "ipv4 table received4;", "ipv6 table received6;"]
    for family, separator in (("ipv4", "."), ("ipv6", "::")):
        route = "route {} blackhole {{ bgp_path.prepend({}); bgp_path.prepend(64999); }};"
        routes = [route.format(prefix, number) for prefix, number in table.items() if separator in prefix]
        lines += [f"protocol static {{ {family};", *routes, "}"]
    channels = [
        "ipv4 { import none; export all; next hop address 192.0.2.1; };"
        "ipv6 { import none; export all; next hop address 2001:db8::1; };",
        "ipv4 { table received4; import all; export none; }; ipv6 { table received6; import all; export none; };",
    ]
    for own, other in ((0, 1), (1, 0)):
        lines += [
            f"protocol bgp {{ router id 192.0.2.{own + 1}; multihop; strict bind; connect delay time 1;",
            f"local 127.0.0.{own + 1} port {ports[own]} as {65001 + own};",
            f"neighbor 127.0.0.{other + 1} port {ports[other]} as {65001 + other};",
            "passive;" * own + channels[own] + "}",
        ]
    cluster.write_file("bird.conf", "\n".join(lines).encode())
    daemon = subprocess.Popen(["bird", "-f", "-c", "bird.conf", "-s", "bird.socket"], cwd=cluster.directory)
    cluster.resources.callback(daemon.wait)
    cluster.resources.callback(daemon.kill)

    def run_birdc(command: str) -> str:
        arguments = ["birdc", "-s", "bird.socket", command]
        return subprocess.run(arguments, cwd=cluster.directory, capture_output=True, text=True, timeout=60).stdout

    expected_count = f"Total: {len(table)} of"
    count_command = "show route table received4 table received6 count"
    cluster.wait_until(lambda: expected_count in run_birdc(count_command), "the routes", timeout=120)
    for name in ("received4", "received6"):
        run_birdc(f'mrt dump table {name} to "{name}.mrt"')
    daemon.terminate()
    return ["received4.mrt", "received6.mrt"]
