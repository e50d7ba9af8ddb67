"""Runs scenarios and random loads side by side on one host, each in its own namespaces, and checks their histories."""

import multiprocessing
import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from audit.checker import load_audit, print_findings
from audit.local_machines import LocalMachines, enter_private_namespaces
from audit.random_load.run import LoadRun
from audit.scenarios import SCENARIOS

RANDOM_PREFIX = "random-"
RESULT_FILE_NAME = "result.txt"


@dataclass
class LocalSettings:
    binary: Path
    previous_binary: Path
    output_directory: Path
    rate_per_node: int
    seed: int
    duration_s: int
    fault_names: list[str]


def list_default_runs(seed: int) -> list[str]:
    """The random loads start as the scenarios end. Each needs two cores, and a scenario one."""
    return [*SCENARIOS, *(f"{RANDOM_PREFIX}{seed + offset}" for offset in range(3))]


def record_and_check(name: str, settings: LocalSettings) -> None:
    directory = settings.output_directory / name
    with (directory / RESULT_FILE_NAME).open("w") as result_file:
        os.dup2(result_file.fileno(), sys.stdout.fileno())
        os.dup2(result_file.fileno(), sys.stderr.fileno())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    enter_private_namespaces()
    if name in SCENARIOS:
        machines = LocalMachines(directory, name, settings.binary, settings.previous_binary)
        machines.run_scenario(settings.rate_per_node, settings.seed)
    else:
        seed = int(name.removeprefix(RANDOM_PREFIX))
        LoadRun(directory, settings.binary, seed, settings.duration_s, settings.fault_names).run_load()
    paths = [*directory.glob("*.jsonl"), *directory.glob("output-*/*.jsonl")]
    sys.exit(not print_findings(load_audit(directory / "work", paths)))


def run_child(name: str, settings: LocalSettings) -> bool:
    """Prints and returns whether the run passed. Keeps its histories and logs."""
    directory, start_s = settings.output_directory / name, time.monotonic()
    directory.mkdir(parents=True)
    process = multiprocessing.get_context("spawn").Process(target=record_and_check, args=(name, settings))
    process.start()
    process.join()
    is_passed = process.exitcode == 0
    lines = (directory / RESULT_FILE_NAME).read_text().splitlines()
    causes = [] if is_passed else [line for line in lines if line.startswith("FAILED")] or lines[-1:]
    summary = f"{'passed' if is_passed else 'FAILED'} {name} in {time.monotonic() - start_s:.0f} s"
    print("\n    ".join([f"{summary}: {directory / RESULT_FILE_NAME}", *causes]), flush=True)
    for pattern in ("data-*", "work/store", "cluster", "spool-*") if is_passed else ():
        for path in directory.glob(pattern):
            shutil.rmtree(path)
    return is_passed


def run_all(names: list[str], settings: LocalSettings, job_count: int) -> bool:
    """Returns whether all runs passed."""
    for name in names:
        if name not in SCENARIOS and not name.removeprefix(RANDOM_PREFIX).isdigit():
            sys.exit(f"expected one of {', '.join(SCENARIOS)} or {RANDOM_PREFIX}SEED, got {name}")
        if (settings.output_directory / name).exists():
            sys.exit(f"{settings.output_directory / name} already exists")
    with ThreadPoolExecutor(job_count) as executor:
        results = list(executor.map(run_child, names, [settings] * len(names)))
    print(f"{sum(results)} of {len(results)} runs passed")
    return all(results)
