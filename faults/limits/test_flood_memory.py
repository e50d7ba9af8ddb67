"""A flood of connections that never end keeps each node within its memory budget (docs/limits.md)."""

import gzip
from pathlib import Path

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START
from known_support import set_node_settings

BUDGET_MIB = 128
HEADER = "start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes\n"
PORTS = [str(port) for port in range(10_000, 60_000)]
# Each address opens a connection from every port, within the last 8 minutes of the hour.
ADDRESS_COUNT = 120
ADDRESS_INTERVAL = 4
FLOOD_START = START + HOUR - ADDRESS_COUNT * ADDRESS_INTERVAL
RECORD_BYTES = 40
# A checkpoint has about 51 bytes for each IPv6 flow, and both nodes hold all of it.
MIN_FLOW_BYTES = 45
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


@pytest.mark.slow
def test_flood_and_restart_stay_within_memory_limit(cluster: Cluster) -> None:
    """The live flows of each node take 1.3 times the memory of which its budget is the default share."""
    cluster.start_nodes(node_count=2)
    set_node_settings(cluster, "engine", memory_budget_bytes=BUDGET_MIB << 20, checkpoint_interval_ms=1)
    with gzip.open(cluster.directory / "flood.csv.gz", "wt", compresslevel=1) as file:
        file.write(HEADER)
        for index in range(ADDRESS_COUNT):
            start = FLOOD_START + index * ADDRESS_INTERVAL
            file.write(encode_requests(start, index) + encode_replies(start, index))
    cluster.run_tap("flood.csv.gz", timeout=180)
    cluster.publish_hours(START + HOUR, timeout=180)
    cluster.wait_until(lambda: has_flood_checkpoint(cluster), "a checkpoint of the flood", 120)
    peaks_mib = {"flood": get_peak_anonymous_mib(cluster)}

    cluster.stop_nodes()
    cluster.start_nodes()
    # Only the flows of the checkpoint give these one-way records a second side.
    cluster.send_file("continued.csv", (HEADER + encode_requests(START + HOUR + 60, 0)).encode())
    cluster.publish_hours(START + 2 * HOUR, timeout=180)
    peaks_mib["restart"] = get_peak_anonymous_mib(cluster)

    rows = [
        [(row["label"], row["flows"], row["bytes"]) for row in report["rows"] if row["bytes"]]
        for report in cluster.query_json("report")
    ]
    flow_count = ADDRESS_COUNT * len(PORTS)
    assert rows == [[("other", flow_count, 2 * flow_count * RECORD_BYTES)], [("other", 0, len(PORTS) * RECORD_BYTES)]]
    print(f"peak anonymous memory in MiB: {peaks_mib}")
    assert max(peaks_mib.values()) <= BUDGET_MIB * 4 // 3, peaks_mib
    cluster.wait_until(lambda: not list(cluster.data_directory.glob("*/storage/spill/*")), "the spill files' deletion")
