"""Writes the histories in recordings/, which test_recordings.py alters. Requires root.

Usage: python3 -m audit.write_recordings random BINARY | store DIRECTORY_OF_A_PASSED_RUN
"""

import json
import lzma
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from audit.deployment import DEPLOYMENT_FILE_NAME
from audit.history import read_events
from audit.local_machines import enter_private_namespaces
from audit.random_load.cell_checks import get_flow_key
from audit.random_load.run import LoadRun
from audit.workload import SCHEDULE_FILE_NAME

RECORDINGS_DIRECTORY = Path(__file__).parent / "recordings"
HISTORY_FILE_NAME = "history.jsonl.xz"
SEED, DURATION_S, MAX_RECORDS_PER_KEY = 9, 60, 12
# Of these frequent kinds, one operation in so many is kept, and each with a new report.
SAMPLING_PERIODS = dict.fromkeys(["report", "version", "links", "contracts", "provisional"], 25)
SAMPLING_PERIODS |= dict.fromkeys(["bill", "rules", "statement", "reproduction", "token_use"], 3)


def write_sample(paths: list[Path], directory: Path) -> None:
    events = [event for path in paths for event in read_events(path) if event["kind"] != "LiveSave"]
    kind_counts, kept_hashes, kept_events = Counter[str](), set[str](), []
    for event in (event for event in events if event["kind"] != "Body"):
        operation = event.get("operation", {"kind": ""})
        is_new_report = operation["kind"] in ("report", "version") and operation["body"] not in kept_hashes
        if is_new_report or kind_counts[operation["kind"]] % SAMPLING_PERIODS.get(operation["kind"], 1) == 0:
            kept_events.append(event)
            kept_hashes.add(operation.get("body", ""))
        kind_counts[operation["kind"]] += 1
    bodies = [event for event in events if event["kind"] == "Body" and event["hash"] in kept_hashes]
    text = "\n".join(map(json.dumps, bodies + kept_events)).replace(str(paths[0].parent.parent), "")
    directory.mkdir(parents=True, exist_ok=True)
    (directory / HISTORY_FILE_NAME).write_bytes(lzma.compress(text.encode(), preset=9 | lzma.PRESET_EXTREME))


def record_random_load(binary: Path) -> None:
    """Omits the keys with many records, and all faults."""
    enter_private_namespaces()
    with tempfile.TemporaryDirectory() as directory:
        load = LoadRun(Path(directory), binary, SEED, DURATION_S, ["none"])
        rounds = [records for tap_rounds in load.rounds.values() for records in tap_rounds]
        counts = Counter(get_flow_key(entry.record) for records in rounds for entry in records)
        for records in rounds:
            records[:] = [entry for entry in records if counts[get_flow_key(entry.record)] <= MAX_RECORDS_PER_KEY]
        load.run_load()
        write_sample([load.history_path], RECORDINGS_DIRECTORY / "random")


def copy_store_run(directory: Path) -> None:
    write_sample([*directory.glob("output-*/*.jsonl"), directory / "faults.jsonl"], RECORDINGS_DIRECTORY / "store")
    for name in (SCHEDULE_FILE_NAME, DEPLOYMENT_FILE_NAME):
        shutil.copy(directory / "work" / name, RECORDINGS_DIRECTORY / "store")


if __name__ == "__main__":
    {"random": record_random_load, "store": copy_store_run}[sys.argv[1]](Path(sys.argv[2]).resolve())
