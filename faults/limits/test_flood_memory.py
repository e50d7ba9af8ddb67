"""A flood of connections that never end keeps each node within its memory budget (docs/reference/limits.md)."""

import gzip
import shutil
from pathlib import Path

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START
from known_support import set_node_settings

BUDGET_MIB = 128
# The memory of which that budget is the default share.
LIMIT_MIB = BUDGET_MIB * 4 // 3
HEADER = "start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes\n"
PORTS = [str(port) for port in range(10_000, 60_000)]
# Each address opens a connection from every port, within the last 8 minutes of the hour.
ADDRESS_COUNT = 240
ADDRESS_INTERVAL = 2
FLOOD_START = START + HOUR - ADDRESS_COUNT * ADDRESS_INTERVAL
RECORD_BYTES = 40
# A checkpoint has 25 bytes for each flow, and both nodes hold all of it.
MIN_FLOW_BYTES = 22
VICTIM = "2001:db8:1::1"


def encode_rows(prefix: str, suffix: str) -> str:
    """Returns a row for each of `PORTS`."""
    return prefix + (suffix + prefix).join(PORTS) + suffix


def encode_requests(start: int, address_index: int) -> str:
    return encode_rows(f"{start},{start},6,2001:db8::{address_index},{VICTIM},", f",443,{RECORD_BYTES}\n")


def encode_replies(start: int, address_index: int) -> str:
    return encode_rows(f"{start},{start},6,{VICTIM},2001:db8::{address_index},443,", f",{RECORD_BYTES}\n")


def read_memory_mib(cluster: Cluster, name: str) -> list[int]:
    """Returns the field `name` of proc_pid_status(5) for each node."""
    paths = (Path(f"/proc/{cluster.get_node_pid(index + 1)}/status") for index in range(cluster.node_count))
    return [int(path.read_text().split(f"{name}:")[1].split()[0]) // 1024 for path in paths]


def get_peak_anonymous_mib(cluster: Cluster) -> int:
    """Leaves out the pages of the program's file, which the kernel can evict."""
    sizes = zip(read_memory_mib(cluster, "VmHWM"), read_memory_mib(cluster, "RssFile"), strict=True)
    return max(peak_mib - file_mib for peak_mib, file_mib in sizes)


def has_flood_checkpoint(cluster: Cluster) -> bool:
    disks = cluster.query_json("status")["replication"]["disks"].values()
    return all(disk["checkpoint_bytes"] > ADDRESS_COUNT * len(PORTS) * MIN_FLOW_BYTES for disk in disks)


def list_rows(cluster: Cluster) -> list[list[tuple[str, int, int]]]:
    """Returns the label, flows and bytes of each hour's rows that are not empty."""
    reports = cluster.query_json("report")
    return [
        [(row["label"], row["flows"], row["bytes"]) for row in report["rows"] if row["bytes"]] for report in reports
    ]


def list_expected_rows(label: str) -> list[list[tuple[str, int, int]]]:
    flow_count = ADDRESS_COUNT * len(PORTS)
    return [[(label, flow_count, 2 * flow_count * RECORD_BYTES)], [(label, 0, len(PORTS) * RECORD_BYTES)]]


def start_limited_nodes(cluster: Cluster, budget_mib: int = BUDGET_MIB, **settings: int) -> None:
    """A holder's chunks are scaled down with the budget."""
    cluster.start_nodes(node_count=2)
    set_node_settings(cluster, "engine", memory_budget_bytes=budget_mib << 20, chunk_bytes=1 << 20, **settings)


def send_flood(cluster: Cluster) -> None:
    """Its live flows take 143 MiB on each node."""
    with gzip.open(cluster.directory / "flood.csv.gz", "wt", compresslevel=1) as file:
        file.write(HEADER)
        for index in range(ADDRESS_COUNT):
            start = FLOOD_START + index * ADDRESS_INTERVAL
            file.write(encode_requests(start, index) + encode_replies(start, index))
    cluster.run_tap("flood.csv.gz", timeout=180)
    cluster.publish_hours(START + HOUR, timeout=180)


def continue_flows(cluster: Cluster) -> None:
    """Sends one-way records in the next hour. Only the live flows of the flood give them a second side."""
    cluster.send_file("continued.csv", (HEADER + encode_requests(START + HOUR + 60, 0)).encode())
    cluster.publish_hours(START + 2 * HOUR, timeout=180)


def restart_after_checkpoint(cluster: Cluster) -> int:
    """Returns the peak anonymous memory before the restart, in MiB."""
    cluster.wait_until(lambda: has_flood_checkpoint(cluster), "a checkpoint of the flood", 120)
    peak_mib = get_peak_anonymous_mib(cluster)
    cluster.stop_nodes()
    cluster.start_nodes()
    return peak_mib


@pytest.mark.slow
def test_flood_and_restart_stay_within_memory_limit(cluster: Cluster) -> None:
    start_limited_nodes(cluster, checkpoint_interval_ms=1)
    send_flood(cluster)
    peaks_mib = {"flood": restart_after_checkpoint(cluster)}
    continue_flows(cluster)
    peaks_mib["restart"] = get_peak_anonymous_mib(cluster)
    print(f"peak anonymous memory in MiB: {peaks_mib}")
    assert list_rows(cluster) == list_expected_rows("other")
    assert max(peaks_mib.values()) <= LIMIT_MIB, peaks_mib
    cluster.wait_until(lambda: not list(cluster.data_directory.glob("*/storage/spill/*")), "the spill files' deletion")


@pytest.mark.slow
def test_reclassified_flood_stays_within_memory_limit(cluster: Cluster) -> None:
    """Every flow differs at the end of the correction, so its patch replaces all of them."""
    start_limited_nodes(cluster)
    send_flood(cluster)
    cluster.write_file("new.toml", b'[[rule]]\nlabel = "flood"\nserver_port = [443]\n')
    cluster.run_command("rules", "reclassify", "new.toml", timeout=180)
    cluster.wait_until_published(180)
    continue_flows(cluster)
    print(f"peak anonymous memory: {get_peak_anonymous_mib(cluster)} MiB")
    assert list_rows(cluster) == list_expected_rows("flood")
    assert get_peak_anonymous_mib(cluster) <= LIMIT_MIB


@pytest.mark.slow
def test_checkpoint_is_loaded_in_parts_if_nothing_can_be_spilled(cluster: Cluster) -> None:
    budget_mib = 192
    start_limited_nodes(cluster, budget_mib, checkpoint_interval_ms=1)
    send_flood(cluster)
    restart_after_checkpoint(cluster)
    cluster.stop_nodes()
    for directory in cluster.data_directory.glob("*/storage/spill"):
        shutil.rmtree(directory)
        directory.touch()
    cluster.start_nodes()
    continue_flows(cluster)
    print(f"peak anonymous memory: {get_peak_anonymous_mib(cluster)} MiB")
    assert list_rows(cluster) == list_expected_rows("other")
    assert get_peak_anonymous_mib(cluster) <= budget_mib * 4 // 3
