"""nfdump's rows keep copies and running totals apart as the direct route does.

The rows have the fields that nfcapd and nfdump 1.7.1 gave for the messages of `control`.
"""

import pytest

from flow_encoding import (
    INTERVAL,
    START,
    Exporter,
    build_flow,
    build_key_fields,
    build_nfdump_row,
    build_time_fields,
    encode_nfdump,
)
from interval_checker import assert_measured_intervals_exact

pytestmark = pytest.mark.parametrize("route", ["control", "nfdump"])


def send_records(cluster, route, records, *options):
    """`records` has the export time, the IPFIX fields and the nfdump row of each record."""
    cluster.start_nodes()
    if route == "nfdump":
        cluster.send_file("flows.json", encode_nfdump([row for *_, row in records]), "--time-zone", "UTC", *options)
    else:
        exporter = Exporter()
        messages = [exporter.encode_records(fields, export_time=export_time) for export_time, fields, _ in records]
        cluster.send_file("flows.ipfix", b"".join(messages), *options)


def test_copies_with_one_vlan_id_count_once(cluster, route):
    """Each copy has only the VLAN id of its metering interface. No mapping names a VLAN."""
    records = [
        (
            start + 2,
            [*build_flow(1000, start=start, duration=1), (10, 4, 5), (14, 4, 11), (61, 1, point), (58, 2, vlan)],
            build_nfdump_row(
                start, start + 1, 1000, input_snmp=5, output_snmp=11, direction=point, src_vlan=vlan, dst_vlan=0
            ),
        )
        for start in range(START + 10, START + 12 * INTERVAL, INTERVAL)
        for point, vlan in enumerate([7, 100])
    ]
    send_records(cluster, route, records, "--interface", "11")
    assert_measured_intervals_exact(cluster, 1000)


def test_concurrent_flows_of_one_key_keep_their_own_totals(cluster, route):
    """The router has a cache entry for each ToS value of one connection. Their starts are 5 s apart."""
    records = []
    for minute in range(1, 61):
        for tos, start, total in [(0, START, 1000 * minute), (2, START + 5, 3000 * minute)]:
            end = START + 60 * minute
            fields = [*build_key_fields(), *build_time_fields(start, end), (1, 8, total), (2, 8, total // 100)]
            row = build_nfdump_row(start, end, total, in_packets=total // 100, src_tos=tos)
            records.append((end, [*fields, (5, 1, tos)], row))
    send_records(cluster, route, records, "--running-totals")
    assert_measured_intervals_exact(cluster, 20_000)
