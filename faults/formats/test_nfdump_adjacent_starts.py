"""Two overlapping flows of one key that start in adjacent seconds keep their times and bytes."""

import pytest

from cluster_driver import Cluster
from flow_encoding import CLIENT, SERVER, START, format_time
from interval_checker import list_samples

OFFSETS = pytest.mark.parametrize("start_offset", [2, 1], ids=["control", "adjacent-seconds"])


def encode_rows(rows: list[tuple[int, int, int]]) -> bytes:
    """Returns nfdump's CSV for (start, end, bytes), in seconds after START."""
    lines = ["ts,te,td,sa,da,sp,dp,pr,ipkt,ibyt"]
    for start, end, byte_count in rows:
        times = ",".join(format_time(START + time)[:-1].replace("T", " ") for time in (start, end))
        lines.append(f"{times},{end - start}.000,{CLIENT},{SERVER},0,0,ESP,{byte_count // 1000},{byte_count}")
    return "\n".join([*lines, ""]).encode()


@OFFSETS
def test_concurrent_deltas_keep_their_times(cluster: Cluster, start_offset: int) -> None:
    """The exporter's key has a field that nfdump does not print, such as the SPI."""
    cluster.start_nodes()
    rows = []
    for start in (0, 1800):
        rows += [(start, start + 1790, 6000), (start + start_offset, start + 1799, 6_000_000)]
    cluster.send_file("flows.csv", encode_rows(rows), "--time-zone", "UTC")
    cluster.publish_hours()
    assert [sample[1:] for sample in list_samples(cluster)] == [("measured", pytest.approx(1_001_000, rel=0.01))] * 12


@OFFSETS
def test_concurrent_totals_keep_their_bytes(cluster: Cluster, start_offset: int) -> None:
    cluster.start_nodes()
    rows = []
    for start in range(0, 3600, 300):
        rows += [(start, start + 20, 50_000), (start + start_offset, start + 30, 60_000)]
    cluster.send_file("flows.csv", encode_rows(rows), "--time-zone", "UTC", "--running-totals")
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 12 * 110_000, f"is_complete: {cluster.is_complete()}"
