"""Running totals whose times nfdump has shifted by up to 1 s count once, without a mark."""

from datetime import UTC, datetime

import pytest

from cluster_driver import Cluster
from flow_encoding import INTERVAL, START, Record, build_key, build_nfdump_row, encode_nfdump

# (time of the last packet, total bytes, clock error) of one flow's row in each of three files.
TOTALS = {
    "control": [(290, 1000, 0.1), (290, 1000, 0.1), (890, 3000, 0.1)],
    "idle-flow": [(290, 1000, 0.1), (290, 1000, 0.8), (890, 3000, 0.4)],
    "packet-after-export": [(299.5, 1000, 0.1), (299.7, 2000, 0.8), (890, 3000, 0.4)],
    "final-packets": [(299.5, 1000, 0.1), (299.7, 2900, 0.8), (299.9, 3000, 0.4)],
}


def build_row(end: float, byte_count: int, error: float) -> Record:
    """A NetFlow v9 header has whole seconds, so both times of a row have the same error."""
    first, last = (datetime.fromtimestamp(START + time - error, UTC).strftime("%FT%T.%f")[:-3] for time in (10, end))
    return build_nfdump_row(START, START, byte_count) | {"first": first, "last": last, "in_packets": byte_count // 100}


@pytest.mark.parametrize("case", TOTALS)
def test_files_in_order_are_exact_and_unmarked(cluster: Cluster, case: str) -> None:
    cluster.start_nodes()
    for index, total in enumerate(TOTALS[case]):
        time = START + (index + 1) * INTERVAL - 1
        other_row = build_nfdump_row(time, time, 100, build_key(index))
        rows = [build_row(*total) | {"received": other_row["received"]}, other_row]
        cluster.send_file(f"{index}.json", encode_nfdump(rows), "--time-zone", "UTC", "--running-totals")
    cluster.publish_hours()
    assert (cluster.get_total_bytes(), cluster.is_complete(end=START + 3 * INTERVAL)) == (3300, True)
