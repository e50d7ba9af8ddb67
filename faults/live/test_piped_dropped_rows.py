"""Packets that the router has dropped are never outbound, on any route."""

import pytest

from flow_encoding import HOUR, INTERVAL, START, build_key, build_nfdump_row, encode_nfdump

FORWARDED, DROPPED = 64, 129


@pytest.mark.parametrize("route", ["control", "stdin"])
def test_dropped_rows_are_not_outbound(cluster, route):
    cluster.start_nodes()
    rows = [
        build_nfdump_row(start, start + 1, byte_count, build_key(status), fwd_status=status)
        | {"input_snmp": 5, "output_snmp": 11}
        for start in range(START + 10, START + HOUR, INTERVAL)
        for byte_count, status in [(1000, FORWARDED), (9000, DROPPED)]
    ]
    options = ["--time-zone", "UTC", "--subscriber-prefix", "10.0.0.0/8"]
    if route == "stdin":
        cluster.run_tap("--stdin", *options, stdin=encode_nfdump(rows).decode())
    else:
        cluster.send_file("flows.json", encode_nfdump(rows), *options)
    cluster.publish_hours()
    assert cluster.get_link_bytes() == {("a", "out"): 12_000}
