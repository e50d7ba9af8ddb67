"""Rows that nfcapd has left unscaled after its restart are marked, and those of unsampled meters are not."""

import pytest

from cluster_driver import Cluster
from flow_encoding import CLIENT, SERVER, START, build_key, build_nfdump_row, encode_csv, encode_nfdump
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


@pytest.mark.parametrize("route", ["files", "late-files", "pipe", "piped-runs"])
def test_unscaled_rows_of_sampled_exporter_are_marked(cluster: Cluster, route: str) -> None:
    """After its restart, nfcapd 1.7.1 stores unscaled rows with `sampled` 0 until the router's next options."""
    cluster.start_nodes()
    rows = [
        build_row(index, 1000, False) if 121 <= index < 180 else build_row(index, 1_000_000, True)
        for index in range(MESSAGE_COUNT)
    ]
    if route == "pipe":
        cluster.run_tap("--stdin", "--time-zone", "UTC", stdin=encode_nfdump(rows).decode())
    if route == "piped-runs":
        for part in (rows[:121], rows[121:180], rows[180:]):
            cluster.run_tap("--stdin", "--time-zone", "UTC", stdin=encode_nfdump(part).decode())
    for index in {"files": range(12), "late-files": [*range(4), *range(6, 12), 4, 5]}.get(route, []):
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


@pytest.mark.parametrize("route", ["file", "pipe"])
def test_declared_interval_scales_only_unscaled_rows(cluster: Cluster, route: str) -> None:
    cluster.start_nodes()
    cluster.declare_exporter(sampling_interval=1000)
    rows = [
        build_row(index, 1000, False) if 121 <= index < 180 else build_row(index, 1_000_000, True)
        for index in range(MESSAGE_COUNT)
    ]
    if route == "pipe":
        cluster.run_tap("--stdin", "--time-zone", "UTC", stdin=encode_nfdump(rows).decode())
    else:
        cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC")
    assert_exact_and_complete(cluster, 30_000_000)


@pytest.mark.parametrize("route", ["file", "pipe"])
@pytest.mark.parametrize("reply_columns", [{"outBytes": 0}, {}], ids=["reply-counters", "default-header"])
def test_csv_is_partial_until_printed_command_confirms_it(cluster: Cluster, route: str, reply_columns: dict) -> None:
    """N440, V3: the CSV shows neither whether nfcapd has scaled a row, nor, by default, whether it had a reply."""
    cluster.start_nodes()
    columns = {"duration": "1.000", "proto": 6, "srcAddr": CLIENT, "dstAddr": SERVER, "dstPort": 443, "bytes": 1000}
    rows = [
        {"firstSeen": f"{START + index * MESSAGE_PERIOD}.500", "srcPort": 1024 + index} | columns | reply_columns
        for index in range(MESSAGE_COUNT)
    ]
    if route == "pipe":
        cluster.run_tap("--stdin", stdin=encode_csv(rows).decode())
    else:
        cluster.send_file("flows.csv", encode_csv(rows))
    cluster.publish_hours()
    assert {coverage for _, coverage, _ in list_samples(cluster)} == {"partial"}
    cluster.declare_exporter(sampling_interval=1)
    cluster.wait_until_published()
    assert cluster.is_complete() == bool(reply_columns)
    if not reply_columns:
        cluster.run_remedy("is_one_way")
    assert_exact_and_complete(cluster, 30_000)
