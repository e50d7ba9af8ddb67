"""A complete series of nfdump's files has no mark, even if an exporter has few rows per file."""

from datetime import UTC, datetime

import pytest

from cluster_driver import Cluster
from flow_encoding import INTERVAL, START, build_key, build_nfdump_row, encode_nfdump
from interval_checker import list_samples

IDLE_TIMEOUT = 15
ROTATION_TIME = START + 6 * INTERVAL


def build_row(end: int, router: str, interface: int) -> dict:
    columns = {"ip4_router": router, "input_snmp": interface, "output_snmp": 2}
    return build_nfdump_row(end - 1, end, 1000, build_key(end - START), **columns)


@pytest.mark.parametrize("has_busy_router", [True, False], ids=["beside-busy-router", "only-exporter"])
@pytest.mark.parametrize("idle_flow_end", [-10, 10], ids=["earlier-end-in-later-file", "control"])
def test_complete_series_has_no_mark(cluster: Cluster, idle_flow_end: int, has_busy_router: bool) -> None:
    """The sparse router exports a closed flow at once, and an idle one after IDLE_TIMEOUT, into the next file."""
    sparse_ends = [START + index * INTERVAL + 100 for index in range(12)]
    sparse_ends[5:7] = [ROTATION_TIME - 3, ROTATION_TIME + idle_flow_end]
    assert sparse_ends[6] + IDLE_TIMEOUT > ROTATION_TIME
    names = []
    for index, sparse_end in enumerate(sparse_ends):
        start = START + index * INTERVAL
        rows = [build_row(end, "192.0.2.101", 11) for end in range(start + 1, start + INTERVAL) if has_busy_router]
        # Beside the busy router, the sparse one has no traffic on the link.
        rows.append(build_row(sparse_end, "192.0.2.102", 5 if has_busy_router else 11))
        name = datetime.fromtimestamp(start, UTC).strftime("nfcapd.%Y%m%d%H%M.json")
        names.append(cluster.write_file(name, encode_nfdump(rows)))
    cluster.start_nodes()
    result = cluster.run_tap("--time-zone", "UTC", "--interface", 11, *names)
    cluster.publish_hours()
    assert [minute for minute, coverage, _ in list_samples(cluster) if coverage == "partial"] == [], result.stderr


@pytest.mark.parametrize("name_format", ["nfcapd.%Y%m%d%H%M", "%H%M.json", "{:02}.json"])
def test_ends_in_reverse_order_of_three_files_leave_no_mark(cluster: Cluster, name_format: str) -> None:
    """The idle timeout exceeds two rotations."""
    ends = [START + index * INTERVAL + 100 for index in range(12)]
    ends[6:8] = [ends[5] - 10, ends[5] - 20]
    names = [
        cluster.write_file(
            datetime.fromtimestamp(START + index * INTERVAL, UTC).strftime(name_format).format(index),
            encode_nfdump([build_row(end, "192.0.2.102", 11)]),
        )
        for index, end in enumerate(ends)
    ]
    cluster.start_nodes()
    cluster.run_tap("--time-zone", "UTC", *names)
    cluster.publish_hours()
    assert "partial" not in [coverage for _, coverage, _ in list_samples(cluster)]
