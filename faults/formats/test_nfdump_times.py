"""Records have the same times through nfdump as directly. The rows are those that nfdump 1.7.1 printed."""

import pytest

from cluster_driver import Cluster
from flow_encoding import (
    BOOT_TIME,
    HOUR,
    START,
    Exporter,
    build_flow,
    build_key,
    build_key_fields,
    build_nfdump_row,
    build_uptime_fields,
    encode_nfdump,
)
from interval_checker import assert_measured_intervals_exact, list_samples


@pytest.mark.parametrize("route", ["control", "nfdump"])
def test_concurrent_deltas_of_one_key_keep_their_times(cluster: Cluster, route: str) -> None:
    """A connection has two cache entries, for two ToS values. The second starts 50 ms after the first."""
    cluster.start_nodes()
    exporter, messages, rows = Exporter(), [], []
    for start in (START, START + HOUR // 2):
        for offset, duration, byte_count, tos in [(0, 1790, 6000, 0), (0.05, 1799, 6_000_000, 2)]:
            flow = [*build_flow(byte_count, start=start + offset, duration=duration - offset), (5, 1, tos)]
            messages.append(exporter.encode_records(flow, export_time=start + 1800))
            row = build_nfdump_row(start, start + duration, byte_count, src_tos=tos)
            rows.append(row | {"first": row["first"].replace(".000", f"{offset:.3f}"[1:])})
    if route == "nfdump":
        cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC")
    else:
        cluster.export_datagrams(messages)
    cluster.publish_hours()
    assert [sample[2] for sample in list_samples(cluster)] == [pytest.approx(1_001_000, rel=0.01)] * 12


@pytest.mark.parametrize("case", ["control", "swapped-uptimes"])
def test_nfdump_copy_of_ipfix_with_uptimes_counts_once(cluster: Cluster, case: str) -> None:
    """For IPFIX with the elements 21 and 22, as of `softflowd -v 10`, nfdump prints `first` and `last` swapped."""
    cluster.start_nodes()
    exporter, rows = Exporter(), []
    boot_options = [(143, 4, 1), (160, 8, BOOT_TIME * 1000)]
    messages = [exporter.encode_records(boot_options, template_id=257, scope_count=1, export_time=START)]
    for index, start in enumerate(range(START + 3, START + HOUR, 30)):
        key, end = build_key(index), start + 20
        flow = [*build_key_fields(key), *build_uptime_fields(start, end), (1, 4, 1000), (2, 4, 6)]
        messages.append(exporter.encode_records(flow, export_time=end + 1))
        rows.append(build_nfdump_row(*((start, end) if case == "control" else (end, start)), 1000, key))
    cluster.export_datagrams(messages)
    cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC", check=False)
    assert_measured_intervals_exact(cluster, 10_000)
