"""The reply half of a two-way record is no copy of other connections' requests."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, Exporter, Field, build_flow, build_key, build_nfdump_row, encode_nfdump


@pytest.mark.parametrize("case", ["control", "element-61", "nfdump", "nfdump-firewall", "piped"])
def test_connections_from_both_sides_count_in_full(cluster: Cluster, case: str) -> None:
    """nfdump 1.7.1 prints `"direction" : 0` for the messages of `control`, which have no element 61."""
    cluster.start_nodes()
    exporter, messages, rows = Exporter(), [], []
    for index, start in enumerate(range(START, START + HOUR, 5)):
        ingress, egress = [(5, 11), (11, 5)][index % 2]
        fields: list[Field] = [(10, 4, ingress), (14, 4, egress), ((29305, 1), 8, 9000), ((29305, 2), 8, 9)]
        fields += [(61, 1, 0)] * (case == "element-61")
        flow = [*build_flow(1000, build_key(index), start, 1), *fields]
        messages.append(exporter.encode_records(flow, export_time=start + 2))
        row = build_nfdump_row(start, start + 1, 1000, build_key(index), input_snmp=ingress, output_snmp=egress)
        row |= {"direction": 0, "out_packets": 9, "out_bytes": 9000}
        rows.append(row | ({"connect_id": index + 1, "event_id": 2} if case == "nfdump-firewall" else {}))
    if case.startswith("nfdump"):
        cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC", "--interface", 11)
    elif case == "piped":
        cluster.run_tap("--stdin", "--time-zone", "UTC", "--interface", 11, stdin=encode_nfdump(rows).decode())
    else:
        cluster.export_datagrams(messages, "--interface", 11)
    cluster.publish_hours()
    assert cluster.get_link_bytes() == {("a", "in"): 3_600_000, ("a", "out"): 3_600_000}
    assert cluster.is_complete()
