#!/usr/bin/env python3
"""Measures what the ledger of sent files costs a tap, on a local cluster.

`start BINARY` sends a year of 5-minute files, and then times single commands.
`cpu BINARY` sends rotated files to one cluster, and their concatenation to another at the same time. Only the former
need a comparison, so the difference in CPU time is its cost.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

HEADER = "start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes\n"
INTERVAL_MS = 300_000
YEAR_FILE_COUNT = 365 * 288
IDLE_TIMEOUT_MS = 15_000
# The size of a write decides that of the pages which cache it, and thus the cost of reading it.
WRITE_BYTES = 4 << 20
YEAR_START_MS = 1_735_689_600_000


def run_command(directory: Path, *command: object) -> tuple[bytes, float]:
    """Returns the output, and the CPU time in seconds."""
    environment = {"SPLITPATH_CLUSTER": "cluster/client.toml", "SPLITPATH_LOG": "error"}
    with tempfile.TemporaryFile() as output:
        process = subprocess.Popen(list(map(str, command)), cwd=directory, env=environment, stdout=output)
        _, status, usage = os.wait4(process.pid, 0)
        if status:
            raise subprocess.CalledProcessError(os.waitstatus_to_exitcode(status), process.args)
        output.seek(0)
        return output.read(), usage.ru_utime + usage.ru_stime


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
                started_at = time.monotonic()
                run_command(directory, binary, "tap", "--name", "a", path)
                print(f"{name} file: {time.monotonic() - started_at:.3f} s from start to exit")


def rotate_rows(path: Path, file_count: int, late_share: float) -> list[Path]:
    """Writes the rows into a file for each interval of their export time, as a collector rotates them.

    Records other than TCP are exported after an idle timeout, and `late_share` of all are up to one interval late.
    """
    generator = random.Random(1)
    paths = [path.with_name(f"{index}.csv") for index in range(file_count)]
    with path.open() as rows, ExitStack() as stack:
        files = [stack.enter_context(path.open("w", buffering=WRITE_BYTES)) for path in paths]
        header = next(rows)
        for file in files:
            file.write(header)
        for row in rows:
            _, end_ms, protocol, _ = row.split(",", 3)
            export_ms = int(end_ms) - YEAR_START_MS + IDLE_TIMEOUT_MS * (protocol != "6")
            if generator.random() < late_share:
                export_ms += generator.randrange(INTERVAL_MS)
            files[max(0, min(export_ms // INTERVAL_MS, file_count - 1))].write(row)
    return paths


def measure_command(binary: Path, base_port: int, paths: list[Path]) -> tuple[float, float]:
    """Returns the CPU-seconds of the tap and of the nodes, until the hour of `paths` is published."""
    with start_cluster(binary, base_port) as directory:
        until_ms = YEAR_START_MS + 13 * INTERVAL_MS
        _, tap_seconds = run_command(directory, binary, "tap", "--name", "a", "--until", until_ms, *paths)
        while not json.loads(run_command(directory, binary, "report", "--format", "json")[0]):
            time.sleep(0.5)
        tick_count = 0
        for pid_path in directory.glob("cluster/node-*.pid"):
            fields = Path(f"/proc/{int(pid_path.read_text())}/stat").read_text().rpartition(")")[2].split()
            tick_count += int(fields[11]) + int(fields[12])
        return tap_seconds, tick_count / os.sysconf("SC_CLK_TCK")


def measure_cpu(arguments: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor() as executor:
        directory = Path(name)
        options = ["--taps", 1, "--split-share", 0, "--rate", arguments.rate, "--start", "2025-01-01T00:00:00Z"]
        options += ["--duration", f"{5 * arguments.files}m", "--hot-key-share", arguments.hot_key_share]
        run_command(directory, arguments.binary, "generate", "--output-dir", name, *options)
        whole_path = directory / "link01.csv"
        paths = rotate_rows(whole_path, arguments.files, arguments.late_share)
        with whole_path.open("wb") as whole_file:
            for path in paths:
                with path.open("rb") as file:
                    shutil.copyfileobj(file, whole_file, WRITE_BYTES)
                    file.seek(0)
                    print(f"{path.name}: {sum(1 for _ in file) - 1} records")
        for _ in range(5):
            whole_run = executor.submit(measure_command, arguments.binary, arguments.base_port + 20, [whole_path])
            rotated = measure_command(arguments.binary, arguments.base_port, paths)
            whole = whole_run.result()
            cost = sum(rotated) - sum(whole)
            # The first file needs no comparison.
            share = cost / (cost + sum(whole) * (len(paths) - 1) / len(paths))
            print(
                f"rotated: tap {rotated[0]:.2f}, nodes {rotated[1]:.2f}; concatenated: tap {whole[0]:.2f}, "
                f"nodes {whole[1]:.2f} CPU-seconds; comparison: {share:.1%} of the compared files' CPU time"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["start", "cpu"])
    parser.add_argument("binary", type=lambda text: Path(text).resolve())
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--file-records", type=int, default=100, help="for `start`")
    parser.add_argument("--files", type=int, default=2, help="for `cpu`; each takes 4 GB of the temporary directory")
    parser.add_argument("--rate", type=int, default=40_000, help="flows per second, for `cpu`")
    parser.add_argument("--late-share", type=float, default=0, help="for `cpu`")
    parser.add_argument("--hot-key-share", type=float, default=0, help="for `cpu`")
    arguments = parser.parse_args()
    if arguments.measurement == "start":
        measure_start(arguments.binary, arguments.base_port, arguments.file_records)
    else:
        measure_cpu(arguments)


if __name__ == "__main__":
    main()
