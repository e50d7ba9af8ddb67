"""Records ahead of their tap's watermark do not fill the disks for good."""

import re
import subprocess
import time
from contextlib import suppress
from random import Random

import pytest

from cluster_driver import Cluster
from configured_cluster import start_configured_nodes
from flow_encoding import DAY, HOUR, START, build_key, build_record, build_records, encode_csv, format_time

NEXT_YEAR = START + 365 * DAY
# The default reserve_bytes, and 24 MiB for the log.
DISK_MIB = 256 + 24


def generate_trace(cluster: Cluster, start: int, rate: int) -> str:
    """Returns the path of a trace of 10 hours. Its log has about 0.5 MB for each unit of `rate`."""
    options = ["--format", "trace", "--taps", 2, "--start", format_time(start), "--rate", rate, "--duration", "10h"]
    cluster.run_command("generate", "--output-dir", "trace", *options, timeout=240)
    return "trace/link01.trace"


def count_segment_bytes(cluster: Cluster) -> int:
    total_bytes = 0
    for path in cluster.data_directory.glob("node-*/storage/log/*.segment"):
        with suppress(FileNotFoundError):
            total_bytes += path.stat().st_size
    return total_bytes


def start_nodes_on_small_disks(cluster: Cluster) -> None:
    """Tap b is then ahead of tap a."""
    cluster.start_nodes("a", "b")
    for path in cluster.data_directory.glob("node-?.toml"):
        config = re.sub(r"compute_threads = \d+", "compute_threads = 1", path.read_text())
        path.write_text(config.replace("[storage]", "[storage]\nsegment_bytes = 1000000"))
    cluster.mount_node_disks(DISK_MIB, DISK_MIB, DISK_MIB)
    cluster.run_tap("--until", START + 11 * HOUR, name="b")


def withdraw_trace(cluster: Cluster, start: int) -> None:
    options = ["--tap", "a", "--from", start, "--to", start + DAY, "--reason", "wrong file", "--confirm"]
    cluster.run_command("records", "withdraw", *options, timeout=120)


@pytest.mark.slow
@pytest.mark.parametrize("variant", ["control", "future"])
def test_other_tap_saves_after_file_larger_than_disks(cluster: Cluster, variant: str) -> None:
    """Tap a sends a small file of the first hour, and a large one of later hours or of next year."""
    start_nodes_on_small_disks(cluster)
    start = NEXT_YEAR if variant == "future" else START + HOUR
    files = [cluster.write_file("a.csv", encode_csv(build_records(range(100), 5))), generate_trace(cluster, start, 100)]
    command = cluster.start_process("tap", "--name", "a", *files)
    cluster.wait_until(
        lambda: command.poll() is not None or cluster.tap_log_path.read_text().count("retrying") >= 3,
        "the file to be saved or refused",
        timeout=180,
    )

    command.kill()
    withdraw_trace(cluster, start)
    cluster.run_command("taps", "retire", "a")

    content = encode_csv(build_records(range(1), 7, START + 11 * HOUR))
    cluster.send_file("b.csv", content, name="b", timeout=150)


@pytest.mark.slow
@pytest.mark.parametrize("start", [pytest.param(START, id="control"), pytest.param(NEXT_YEAR, id="future")])
def test_withdrawn_records_leave_full_disks(cluster: Cluster, start: int) -> None:
    start_configured_nodes(cluster, ["a"], thread_count=1, storage_settings={"disk_budget_bytes": 16_000_000})
    cluster.run_tap("--until", START, generate_trace(cluster, start, 50), timeout=120)

    withdraw_trace(cluster, start)
    for hour_count in range(1, 12):
        content = encode_csv(build_records(range(100), 5, START + (hour_count - 1) * HOUR))
        cluster.send_file("hour.csv", content, "--until", START + hour_count * HOUR + 30, timeout=150)

    cluster.wait_until(
        lambda: count_segment_bytes(cluster) < 16_000_000, "the log to shrink to its budget", timeout=120
    )


@pytest.mark.slow
@pytest.mark.parametrize("is_withdrawn", [pytest.param(True, id="control"), pytest.param(False, id="not-withdrawn")])
def test_other_tap_saves_after_live_input_larger_than_disks(cluster: Cluster, is_withdrawn: bool) -> None:
    """Tap a reads records of next year from its standard input, so slowly that each batch advances its watermark."""
    start_nodes_on_small_disks(cluster)
    path = cluster.directory / generate_trace(cluster, NEXT_YEAR, 100)
    command = [cluster.binary, "tap", "--name", "a", "--spool-dir", "spool-a", "--stdin", "--max-delay", "11h"]
    with cluster.tap_log_path.open("ab") as log:
        tap = subprocess.Popen(
            command, cwd=cluster.directory, env=cluster.environment, stdin=subprocess.PIPE, stderr=log
        )
    cluster.resources.callback(tap.kill)
    with path.open("rb") as trace:
        while (chunk := trace.read(100_000)) and cluster.tap_log_path.read_text().count("retrying") < 3:
            tap.stdin.write(chunk)
            tap.stdin.flush()
            time.sleep(0.1)
    tap.kill()
    tap.wait()
    if is_withdrawn:
        withdraw_trace(cluster, NEXT_YEAR)
    cluster.run_command("taps", "retire", "a")

    # About 1 MB of log: more than a batch of tap a, and less than the 15% that future-dated files leave free.
    random = Random(0)
    records = [
        build_record(START + 11 * HOUR, 7, build_key(index), server_name=random.randbytes(80).hex())
        for index in range(6000)
    ]
    cluster.send_file("b.csv", encode_csv(records), name="b", timeout=100)
