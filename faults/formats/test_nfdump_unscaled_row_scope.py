"""Unscaled rows of nfdump mark only their own link, and do so in any order of the files."""

import pytest

from cluster_driver import Cluster
from flow_encoding import DAY, START, encode_nfdump, format_time
from interval_checker import MESSAGE_COUNT, assert_exact_and_complete, assert_measured_intervals_exact
from test_nfdump_unscaled_rows import build_row


@pytest.mark.parametrize("first_scaled_index", [0, 330], ids=["control", "sampling-begins"])
def test_sampling_on_other_interface_marks_nothing(cluster: Cluster, first_scaled_index: int) -> None:
    cluster.start_nodes()
    rows = []
    for index in range(MESSAGE_COUNT):
        rows.append(build_row(index, 1000, False, input_snmp=11, output_snmp=1))
        rows.append(build_row(index, 5000, index >= first_scaled_index, input_snmp=12, output_snmp=1, dst_port=80))
    cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC", "--interface=11")
    assert_exact_and_complete(cluster, 30_000)


@pytest.mark.parametrize("order", [(0, 1), (1, 0)], ids=["control", "backfill"])
def test_unscaled_first_file_is_marked(cluster: Cluster, order: tuple[int, int]) -> None:
    cluster.start_nodes()
    files = [
        [build_row(index, 1000, False) for index in range(60)],
        [build_row(index, 1_000_000, True) for index in range(60, MESSAGE_COUNT)],
    ]
    for index in order:
        cluster.send_file(f"{index}.json", encode_nfdump(files[index]), "--time-zone", "UTC")
    assert_measured_intervals_exact(cluster, 30_000_000)


def test_unsampled_history_of_over_one_day_has_no_mark(cluster: Cluster) -> None:
    """Sampling begins at minute 130, and the 26 hours before it are sent last."""
    cluster.start_nodes()
    scaled_rows = [build_row(index, 1_000_000, True) for index in range(780, 840)]
    cluster.send_file("1.json", encode_nfdump(scaled_rows), "--time-zone", "UTC")
    unscaled_rows = [build_row(index, 1000, False) for index in range(780)]
    first, last = (format_time(START - DAY + offset).replace("Z", ".000") for offset in (0, 1))
    oldest_row = unscaled_rows[0] | {"first": first, "last": last, "received": last}
    cluster.send_file("0.json", encode_nfdump([oldest_row, *unscaled_rows]), "--time-zone", "UTC")
    assert_exact_and_complete(cluster, 30_000)


@pytest.mark.parametrize("order", [(0, 1), (1, 0)], ids=["control", "backfill"])
def test_unscaled_file_over_one_hour_before_scaled_rows_is_marked(cluster: Cluster, order: tuple[int, int]) -> None:
    """N612: the unscaled rows end at minute 60, and the scaled ones begin at minute 130."""
    cluster.start_nodes()
    files = [
        [build_row(index, 1000, False) for index in range(MESSAGE_COUNT)],
        [build_row(index, 1_000_000, True) for index in range(780, 840)],
    ]
    for index in order:
        cluster.send_file(f"{index}.json", encode_nfdump(files[index]), "--time-zone", "UTC")
    assert_measured_intervals_exact(cluster, 30_000_000)
