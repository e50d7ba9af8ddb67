"""One disk that stays hung stops neither reports nor corrections, and reads go to the other copy."""

import time

import pytest

from cluster_driver import Cluster
from disk_faults import NodeGroup
from flow_encoding import DAY, HOUR, START, Record, build_key, build_record, encode_csv

FIRST_HOUR = START - 3 * DAY
# The blob and report accesses of this many hours block all 32 `main-io` threads of a node with a hung disk.
HOUR_COUNT = 24
# A correction of more than 256 keys is divided among all owners.
FLOW_COUNT = 600
REPORT_TIMEOUT = 150


def build_halves(offset: int, *, is_reply: bool, flow_count: int = FLOW_COUNT) -> list[Record]:
    """Returns records that start `offset` seconds after FIRST_HOUR, with keys that are unique to `offset`."""
    keys = (build_key(offset // 10 * FLOW_COUNT + index) for index in range(flow_count))
    return [
        build_record(FIRST_HOUR + offset, 100, key.swap_endpoints() if is_reply else key, server_name="video.example")
        for index, key in enumerate(keys)
    ]


def publish_hour(cluster: Cluster, hour_index: int) -> None:
    start = FIRST_HOUR + hour_index * HOUR
    content = encode_csv(build_halves(hour_index * HOUR + 60, is_reply=False))
    cluster.send_file(f"{hour_index}.csv", content, "--until", start + HOUR + 30, timeout=REPORT_TIMEOUT)
    cluster.wait_until(lambda: start in cluster.get_hourly_bytes(), f"the report of hour {hour_index}", REPORT_TIMEOUT)


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["control", "failed", "hung"])
def test_hour_with_late_records_is_published_beside_hung_disk(cluster: Cluster, disk: str) -> None:
    """A follower stores its parts of some checkpoints, and then its whole disk hangs. Small files keep arriving.

    A correction stops if the follower is the first holder of its own part, which holds for half of the checkpoints.
    """
    nodes = NodeGroup(cluster, "a", engine="checkpoint_interval_ms = 1000")
    offsets = range(300, 1800, 300)
    for offset in offsets:
        time.sleep(2)
        content = encode_csv(build_halves(offset - 10, is_reply=False))
        cluster.send_file(f"requests-{offset}.csv", content, "--until", FIRST_HOUR + offset)
    time.sleep(2)
    if disk != "control":
        nodes.set_disk_fault(max(nodes.list_nodes("voter")), disk)
    for offset in range(1800, 3300, 30):
        content = encode_csv(build_halves(offset, is_reply=False, flow_count=1))
        cluster.send_file(f"{offset}.csv", content, "--until", FIRST_HOUR + offset + 30, timeout=REPORT_TIMEOUT)
        time.sleep(0.5)

    for offset in offsets:
        content = encode_csv(build_halves(offset + 10, is_reply=True))
        cluster.send_file(f"late-{offset}.csv", content, timeout=REPORT_TIMEOUT)
        cluster.wait_until_published(REPORT_TIMEOUT)
    cluster.publish_hours(FIRST_HOUR + HOUR, REPORT_TIMEOUT)

    assert cluster.get_total_bytes() == 100 * (2 * len(offsets) * FLOW_COUNT + 50)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("role", "subdirectory"),
    [pytest.param("voter", "storage", id="control"), ("leader", "storage"), ("leader", "reports")],
)
def test_hours_are_published_beside_hung_subdirectory(cluster: Cluster, role: str, subdirectory: str) -> None:
    """The node's Raft log still works, as it does on a volume of its own."""
    nodes = NodeGroup(cluster, "a")
    nodes.set_disk_fault(max(nodes.list_nodes(role)), "hung", subdirectory)

    for hour_index in range(HOUR_COUNT):
        publish_hour(cluster, hour_index)
        nodes.get_status()


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["control", "hung"])
def test_comparison_reads_other_copy_beside_hung_disk(cluster: Cluster, disk: str) -> None:
    """Each disk hangs in turn, because the tap asks the nodes in the order of their random ids."""
    nodes = NodeGroup(cluster, "a")
    for run_index in range(6):
        records = [build_record(START + 10 * index, 100, build_key(run_index * 100 + index)) for index in range(50)]
        cluster.run_tap("--stdin", "--max-delay", f"{DAY}s", stdin=encode_csv(records).decode())
    durations = []

    for node_index in nodes.indexes:
        if disk == "hung":
            nodes.set_disk_fault(node_index, disk, "storage/log")
        records = [build_record(START + 10 * index, 70, build_key(node_index * 1000 + index)) for index in range(50)]
        started_at = time.monotonic()
        cluster.send_file(f"{node_index}.csv", encode_csv(records), timeout=REPORT_TIMEOUT)
        durations.append(round(time.monotonic() - started_at, 1))
        nodes.clear_disk_fault(node_index)

    assert max(durations) < 25, durations


@pytest.mark.slow
def test_hour_is_corrected_if_leader_cannot_read_its_reports(cluster: Cluster) -> None:
    nodes = NodeGroup(cluster, "a")
    publish_hour(cluster, 0)
    nodes.set_disk_fault(nodes.get_leader(), "hung", "reports")

    cluster.send_file("late.csv", encode_csv(build_halves(60, is_reply=True)))

    expected_bytes = 200 * FLOW_COUNT
    cluster.wait_until(lambda: cluster.get_hourly_bytes()[FIRST_HOUR] == expected_bytes, "version 2", REPORT_TIMEOUT)
