"""Prints the CPU time per record of several ways to spool 140,000 records/s of 80 bytes, written every 20 ms."""

import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

GROUP_BYTES = 55 * 4096
GROUP_RECORD_COUNT = 2800
GROUP_COUNT = 450
SEGMENT_GROUP_COUNT = 150
# The name, the number of groups per sync (0: never), whether the segment's file is reused, and the open flags.
VARIANTS = [
    ("append, sync every 20 ms", 1, False, 0),
    ("append, sync every 240 ms", 12, False, 0),
    ("append, no sync", 0, False, 0),
    ("overwrite, sync every 240 ms", 12, True, 0),
    ("overwrite, no sync", 0, True, 0),
    ("direct overwrite, sync every 240 ms", 12, True, os.O_DIRECT),
]


def measure_variant(name: str, sync_period: int, is_reused: bool, flags: int) -> str:
    with tempfile.TemporaryDirectory() as directory, mmap.mmap(-1, GROUP_BYTES) as group:
        group.write(os.urandom(GROUP_BYTES))
        path = Path(directory, "segment")
        path.write_bytes(bytes(GROUP_BYTES * SEGMENT_GROUP_COUNT * is_reused))
        descriptor = os.open(path, os.O_WRONLY | flags)
        os.fsync(descriptor)
        started_ns = time.thread_time_ns()
        for index in range(1, GROUP_COUNT + 1):
            time.sleep(0.02)
            if index % SEGMENT_GROUP_COUNT == 0 and not is_reused:
                os.close(descriptor)
                path.unlink()
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
            if name != "sleep only":
                os.pwrite(descriptor, group, index % SEGMENT_GROUP_COUNT * GROUP_BYTES)
            if sync_period and index % sync_period == 0:
                os.fdatasync(descriptor)
        elapsed_ns = time.thread_time_ns() - started_ns
        os.close(descriptor)
    return f"{name}: {elapsed_ns / GROUP_COUNT / GROUP_RECORD_COUNT:.0f} ns"


if __name__ == "__main__":
    with ThreadPoolExecutor(len(VARIANTS) + 1) as executor:
        results = [executor.submit(measure_variant, *variant) for variant in [("sleep only", 0, True, 0), *VARIANTS]]
    print(*(result.result() for result in results), sep="\n")
