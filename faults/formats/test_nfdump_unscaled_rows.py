"""Rows that nfcapd has left unscaled after its restart are marked, and those of unsampled meters are not (LIVE-25)."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, build_key, build_nfdump_row, encode_nfdump
from interval_checker import (
    MESSAGE_COUNT,
    MESSAGE_PERIOD,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    list_samples,
)


def build_row(index: int, byte_count: int, is_scaled: bool, **columns) -> dict:
    start = START + index * MESSAGE_PERIOD
    row = build_nfdump_row(start, start + 1, byte_count, build_key(2 * index + is_scaled))
    return row | {"sampled": int(is_scaled), "ip4_router": "192.0.2.1"} | columns


@pytest.mark.parametrize("route", ["files", "late-files", "pipe"])
def test_unscaled_rows_of_sampled_exporter_are_marked(cluster: Cluster, route: str) -> None:
    """After its restart, nfcapd 1.7.1 stores unscaled rows with `sampled` 0 until the router's next options."""
    cluster.start_nodes()
    rows = [
        build_row(index, 1000, False) if 121 <= index < 180 else build_row(index, 1_000_000, True)
        for index in range(MESSAGE_COUNT)
    ]
    if route == "pipe":
        cluster.run_tap("--stdin", "--time-zone", "UTC", stdin=encode_nfdump(rows).decode())
    for index in {"files": range(12), "late-files": [*range(4), *range(6, 12), 4, 5], "pipe": []}[route]:
        cluster.send_file(f"{index}.json", encode_nfdump(rows[30 * index :][:30]), "--time-zone", "UTC")
    assert_measured_intervals_exact(cluster, 30_000_000)
    assert [minute for minute, coverage, _ in list_samples(cluster) if coverage != "measured"] == [20, 25]


@pytest.mark.parametrize("case", ["input_snmp", "export_sysid", "sampling-ends", "declared"])
def test_unsampled_rows_beside_scaled_ones_are_complete(cluster: Cluster, case: str) -> None:
    """The first two cases name the column in which the rows of a sampled and an unsampled meter differ."""
    cluster.start_nodes()
    if case == "sampling-ends":
        rows = [build_row(index, 2000, index < 100) for index in range(MESSAGE_COUNT)]
    else:
        rows = [
            build_row(index, 1000, is_scaled, **({} if case == "declared" else {case: 1 + is_scaled}))
            for index in range(MESSAGE_COUNT)
            for is_scaled in (False, True)
        ]
    options = ["--sampling-interval=1"] * (case == "declared")
    cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC", *options)
    assert_exact_and_complete(cluster, 60_000)
