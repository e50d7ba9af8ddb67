#!/usr/bin/env python3
"""Measures what the ledger of sent files costs a tap, on a local cluster.

`start BINARY` sends a year of 5-minute files, and then times single commands.
`cpu BINARY...` sends the same rotated files with each binary in turn, and prints the tap's CPU time.
"""

import argparse
import resource
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TextIO

HEADER = "start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes\n"
INTERVAL_MS = 300_000
YEAR_FILE_COUNT = 365 * 288
YEAR_START_MS = 1_735_689_600_000


def run_command(directory: Path, *command: object) -> tuple[float, float]:
    """Returns the wall time and the CPU time, in seconds."""
    before, started_at = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    environment = {"SPLITPATH_CLUSTER": "cluster/client.toml", "SPLITPATH_LOG": "error"}
    subprocess.run(list(map(str, command)), cwd=directory, env=environment, check=True, stdout=subprocess.DEVNULL)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.monotonic() - started_at, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


@contextmanager
def start_cluster(binary: Path, base_port: int) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as name:
        directory, options = Path(name), ["--nodes", 3, "--taps", "a", "--base-port", base_port]
        run_command(directory, binary, "cluster", "up", "--data-dir", "cluster", *options)
        try:
            yield directory
        finally:
            run_command(directory, binary, "cluster", "down", "--data-dir", "cluster")


def write_interval_file(directory: Path, index: int, record_count: int, byte_count: int = 100) -> Path:
    start_ms, path = YEAR_START_MS + index * INTERVAL_MS, directory / f"{index}.csv"
    prefix, suffix = f"{start_ms},{start_ms},udp,10.0.0.1,10.0.0.2,", f",53,{byte_count}\n"
    path.write_text(HEADER + prefix + (suffix + prefix).join(map(str, range(record_count))) + suffix)
    return path


def measure_start(binary: Path, base_port: int, record_count: int) -> None:
    with start_cluster(binary, base_port) as directory:
        for first_index in range(0, YEAR_FILE_COUNT, 1440):
            paths = [write_interval_file(directory, first_index + offset, record_count) for offset in range(1440)]
            run_command(directory, binary, "tap", "--name", "a", *paths)
            for path in paths:
                path.unlink()
        for run_index in range(3):
            cases = [("new", YEAR_FILE_COUNT, 100), ("repeated", 1000, 100), ("late", 2000, 7)]
            for name, index, byte_count in cases:
                path = write_interval_file(directory, index + run_index, record_count * byte_count // 100, byte_count)
                wall_seconds, _ = run_command(directory, binary, "tap", "--name", "a", path)
                print(f"{name} file: {wall_seconds:.3f} s from start to exit")


def split_by_end(path: Path) -> list[Path]:
    """Writes the rows into a file for each interval of `end`, as a collector rotates them."""
    files: dict[int, TextIO] = {}
    with path.open() as rows, ExitStack() as stack:
        header = next(rows)
        for row in rows:
            index = int(row.split(",", 2)[1]) // INTERVAL_MS
            if index not in files:
                files[index] = stack.enter_context(path.with_name(f"{index}.csv").open("w"))
                files[index].write(header)
            files[index].write(row)
    return [path.with_name(f"{index}.csv") for index in sorted(files)]


def measure_cpu(binaries: list[Path], base_port: int, flow_rate: int) -> None:
    with tempfile.TemporaryDirectory() as name:
        options = ["--output-dir", name, "--taps", 2, "--rate", flow_rate, "--duration", "30m"]
        run_command(Path(name), binaries[0], "generate", *options)
        whole_path = Path(name) / "link01.csv"
        for case, paths in [("one file", [whole_path]), ("rotated files", split_by_end(whole_path))]:
            cpu_seconds: dict[Path, list[float]] = {binary: [] for binary in binaries}
            for binary in binaries * 5:
                with start_cluster(binary, base_port) as directory:
                    cpu_seconds[binary].append(run_command(directory, binary, "tap", "--name", "a", *paths)[1])
            for binary, values in cpu_seconds.items():
                print(f"{case}, {binary}:", *(f"{value:.3f}" for value in sorted(values)), "CPU-seconds")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["start", "cpu"])
    parser.add_argument("binaries", nargs="+", type=lambda text: Path(text).resolve())
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--file-records", type=int, default=100, help="for `start`")
    parser.add_argument("--rate", type=int, default=3000, help="flows per second of each tap, for `cpu`")
    arguments = parser.parse_args()
    if arguments.measurement == "start":
        measure_start(arguments.binaries[0], arguments.base_port, arguments.file_records)
    else:
        measure_cpu(arguments.binaries, arguments.base_port, arguments.rate)


if __name__ == "__main__":
    main()
