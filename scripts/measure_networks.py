#!/usr/bin/env python3
"""Prints the CPU time per flow and the size of the report, without and with a table of a million prefixes.

The variants run alternately on one generated hour. CPU time is that of all taps and nodes, after the import.
"""

import argparse
import ipaddress
import json
import os
import random
import resource
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

NODE_COUNT = 3
# The generator's servers are in 198.18.0.0/15, 16 for each service. Each has an IPv6 address too.
SERVER_COUNT = 1 << 17


def write_table(path: Path, servers_per_network: int) -> None:
    """Fills the table up with prefixes that no flow has."""
    generator = random.Random(1)
    lines = ["prefix,as,name"]
    for server in range(SERVER_COUNT):
        number = 1 + server // servers_per_network
        lines.append(f"{ipaddress.ip_address('198.18.0.0') + server},{number},")
        lines.append(f"2001:db8:{server >> 4:x}::{server & 15:x},{number},")
    for index in generator.sample(range(1 << 16, 99 << 16), 1_000_000 - 2 * SERVER_COUNT):
        lines.append(f"{ipaddress.ip_address(index << 8)}/24,{generator.randrange(1, 80_000)},")
    path.write_text("\n".join(lines))


def read_node_seconds(directory: Path) -> float:
    fields = [Path(f"/proc/{int(path.read_text())}/stat").read_text().split() for path in directory.glob("*.pid")]
    return sum(int(row[13]) + int(row[14]) for row in fields) / os.sysconf("SC_CLK_TCK")


def measure_run(binary: str, directory: Path, table: Path | None, base_port: int) -> str:
    data_directory = directory / "cluster"
    environment = os.environ | {"SPLITPATH_CLUSTER": str(data_directory / "client.toml"), "SPLITPATH_LOG": "warn"}

    def run_command(*arguments: object) -> str:
        command = [binary, *map(str, arguments)]
        return subprocess.run(command, env=environment, check=True, capture_output=True, text=True).stdout

    traces = sorted(directory.glob("*.trace"))
    options = ["--nodes", NODE_COUNT, "--taps", ",".join(path.stem for path in traces), "--base-port", base_port]
    run_command("cluster", "up", "--data-dir", data_directory, "--rules", directory / "rules.toml", *options)
    try:
        started_at = time.monotonic()
        if table:
            run_command("networks", "import", table)
        import_seconds = time.monotonic() - started_at
        node_seconds = -read_node_seconds(data_directory)
        tap_seconds = -sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        for path in traces:
            run_command("tap", "--name", path.stem, "--until", "2027-01-04T01:01:00Z", path)
        tap_seconds += sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        while not (reports := json.loads(run_command("report", "--format", "json"))):
            time.sleep(1)
        node_seconds += read_node_seconds(data_directory)
        assert reports[0]["total_bytes"] == json.loads((directory / "expected.json").read_text())[0]["total_bytes"]
        flow_count = sum(row["flows"] for row in reports[0]["rows"])
        report_bytes = min(data_directory.glob("node-1/reports/*.publication")).stat().st_size
        nanoseconds = [1e9 * seconds / flow_count for seconds in (tap_seconds, node_seconds)]
        return f"{nanoseconds[0]:.0f} | {nanoseconds[1]:.0f} | {report_bytes} | {import_seconds:.1f}"
    finally:
        run_command("cluster", "down", "--data-dir", data_directory)
        shutil.rmtree(data_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/splitpath")
    parser.add_argument("--baseline", help="a further binary, which runs without a table")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=21000)
    parser.add_argument("generate_options", nargs="*", default=["--preset=carrier", "--taps=8", "--rate=5000"])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        options = ["--output-dir", name, "--format=trace", "--duration=1h", *arguments.generate_options]
        subprocess.run([arguments.binary, "generate", *options], check=True, capture_output=True)
        variants: dict[str, tuple[str, Path | None]] = {"no table": (arguments.binary, None)}
        for variant, servers_per_network in (("a network per service", 16), ("a network per server", 1)):
            write_table(path := directory / f"{servers_per_network}.csv", servers_per_network)
            variants[variant] = (arguments.binary, path)
        if arguments.baseline:
            variants["baseline"] = (arguments.baseline, None)
        print("| variant | ns per flow in taps | in nodes | bytes of the report | s to import |\n|---|---|---|---|---|")
        for _ in range(arguments.runs):
            for variant, (binary, table) in variants.items():
                print(f"| {variant} | {measure_run(binary, directory, table, arguments.base_port)} |", flush=True)


if __name__ == "__main__":
    main()
