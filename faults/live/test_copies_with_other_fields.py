"""Ingress and egress copies count once, or are marked, if the two meters describe the path differently."""

import pytest

from flow_encoding import START, Exporter, build_flow, build_key
from interval_checker import MESSAGE_COUNT, MESSAGE_PERIOD, assert_measured_intervals_exact, get_export_time

RECORD_BYTES = 1_000_000
# The ingress interface, the ingress VLAN and the egress VLAN, as the ingress meter and the egress meter state them.
PATHS = {
    "control": [(21, 100, 200), (21, 100, 200)],
    "own-vlan-only": [(21, 100, 0), (21, 0, 200)],
    "parent-interface": [(21, 100, 200), (20, 100, 200)],
}


@pytest.mark.parametrize("case", PATHS)
def test_copies_with_other_path_fields_count_once(cluster, case):
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        flow = build_flow(RECORD_BYTES, build_key(index), START + index * MESSAGE_PERIOD, 1)
        for meter, (interface, ingress_vlan, egress_vlan) in enumerate(PATHS[case]):
            fields = [(10, 4, interface), (14, 4, 11), (58, 2, ingress_vlan), (59, 2, egress_vlan), (61, 1, meter)]
            datagrams.append(exporter.encode_records([*flow, *fields], export_time=get_export_time(index)))
    cluster.export_datagrams(datagrams, "--interface", 11)
    assert_measured_intervals_exact(cluster, 30 * RECORD_BYTES)
