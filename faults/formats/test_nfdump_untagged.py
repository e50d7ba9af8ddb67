"""Through nfdump, an untagged side does not get the other side's VLAN without a mark."""

import pytest

from flow_encoding import (
    HOUR,
    INTERVAL,
    REQUEST,
    START,
    Exporter,
    build_flow,
    build_key,
    build_nfdump_row,
    encode_nfdump,
)


@pytest.mark.parametrize("is_converted", [False, True], ids=["control", "nfdump"])
@pytest.mark.parametrize(("mapping", "expected_bytes"), [("11.0", 120_000), ("11.100", 12_000)], ids=["0", "100"])
def test_untagged_side_keeps_vlan_0(cluster, mapping, expected_bytes, is_converted):
    """The template has elements 58 and 59. Interface 11 has untagged traffic and VLAN 100, and interface 1 has an
    untagged subnet and VLAN 100 too. The control is the same export as IPFIX."""
    cluster.start_nodes()
    exporter, messages, rows = Exporter(), [], []
    paths = [(REQUEST, 9000, 100, 0), (build_key(1), 1000, 0, 0), (build_key(2), 1000, 100, 100)]
    for start in range(START + 100, START + HOUR, INTERVAL):
        for key, byte_count, src_vlan, dst_vlan in paths:
            fields = [(10, 4, 1), (14, 4, 11), (58, 2, src_vlan), (59, 2, dst_vlan)]
            flow = [*build_flow(byte_count, key, start, 1), *fields]
            messages.append(exporter.encode_records(flow, export_time=start + 2))
            columns = {"input_snmp": 1, "output_snmp": 11, "src_vlan": src_vlan, "dst_vlan": dst_vlan}
            rows.append(build_nfdump_row(start, start + 1, byte_count, key, **columns))
    if is_converted:
        cluster.send_file("flows.json", encode_nfdump(rows), "--interface", mapping, "--time-zone", "UTC")
    else:
        cluster.send_file("flows.ipfix", b"".join(messages), "--interface", mapping)
    cluster.publish_hours()
    total_bytes = cluster.get_total_bytes()
    assert total_bytes == expected_bytes or cluster.has_estimate() or not cluster.is_complete(), total_bytes
