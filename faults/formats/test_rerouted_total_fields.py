"""A rerouted running total is marked also if other fields change with its ingress interface."""

import pytest

from flow_encoding import REQUEST, START, Exporter, build_key_fields, build_time_fields
from interval_checker import assert_measured_intervals_exact

ELEMENTS = {
    "control": (60, 1),
    "vlan": (58, 2),
    "dot1q": (243, 2),
    "egress": (14, 4),
    "vrf": (234, 4),
    "point": (138, 4),
}


@pytest.mark.parametrize("case", ELEMENTS)
def test_rerouted_total_is_marked(cluster, case):
    """The exporter keeps one entry with one flow id and start. Its interface changes from 11 to 12 in minute 30."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for minute in range(1, 61):
        end, interface = START + 60 * minute, 11 if minute <= 30 else 12
        fields = [*build_key_fields(REQUEST), *build_time_fields(START, end), (136, 1, 2), (148, 8, 77)]
        fields += [(85, 8, 120_000 * minute), (86, 8, 100 * minute), (10, 4, interface)]
        fields.append((*ELEMENTS[case], 4 if case == "control" else 100 + interface))
        datagrams.append(exporter.encode_records(fields, export_time=end + 1))
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster, 600_000)
