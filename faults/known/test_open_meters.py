"""Cases of the known issues of ingress and egress copies. Each asserts the right behaviour; see bug-cases.tsv."""

import pytest

from flow_encoding import START, Exporter, Key, build_flow, build_key
from interval_checker import INTERVAL_BYTES, MESSAGE_COUNT, build_flows, get_export_time
from known_support import assert_exact, assert_exact_or_marked
from test_cross_pair_flows import EGRESS, INGRESS, START_TIMES, build_path, build_two_way_flow
from test_repaired_decoding import encode_copies


def test_copies_between_meter_removal_and_end_of_file_are_counted(cluster):
    """K59: the counted ingress meter is removed at minute 20, and its file ends at minute 25."""
    cluster.start_nodes()
    messages = encode_copies(Exporter(), range(MESSAGE_COUNT), lambda index: [INGRESS] * (index < 120) + [EGRESS])
    cluster.send_file("0.ipfix", b"".join(messages[:270]), "--interface", 11)
    cluster.send_file("1.ipfix", b"".join(messages[270:]), "--interface", 11)
    cluster.publish_hours()
    assert_exact(cluster, 12 * INTERVAL_BYTES)


def test_copies_with_both_directions_count_after_meter_removal(cluster):
    """K59: the packets enter and leave by the link. The counted ingress meter is removed at minute 20."""
    cluster.start_nodes()
    exporter = Exporter()
    messages = [
        exporter.encode_records(*build_flows(index, *build_path(11, 11, point)), export_time=get_export_time(index))
        for index in range(MESSAGE_COUNT)
        for point in [INGRESS] * (index < 120) + [EGRESS]
    ]
    cluster.export_datagrams(messages, "--interface", 11)
    cluster.publish_hours()
    assert cluster.get_link_bytes() == {("a", direction): 12 * INTERVAL_BYTES for direction in ("in", "out")}


@pytest.mark.parametrize(("ingress_count", "input_index"), [(20, 0), (1, 5)], ids=["interface-0", "subset"])
def test_unequal_meters_give_exact_bytes(cluster, ingress_count, input_index):
    """N249, N261: the ingress meter has `ingress_count` of 20 flows, and the egress meter states `input_index`."""
    cluster.start_nodes()
    exporter = Exporter()
    messages = [
        exporter.encode_records(*build_flows(index, *path)[:count], export_time=get_export_time(index))
        for index in range(MESSAGE_COUNT)
        for path, count in [(build_path(5, 11, INGRESS), ingress_count), (build_path(input_index, 11, EGRESS), 20)]
    ]
    cluster.export_datagrams(messages, "--interface", 11)
    cluster.publish_hours()
    assert_exact(cluster, 12 * INTERVAL_BYTES)


def test_opposite_two_way_meters_count_once_without_first_original(cluster):
    """N350: the tap begins between the two records of a connection."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index, start in enumerate(START_TIMES):
        key = build_key(index)
        inside = build_two_way_flow(key, start, (1000, 9000), build_path(5, 11, INGRESS))
        outside = build_two_way_flow(key.swap_endpoints(), start, (9000, 1000), build_path(11, 5, INGRESS))
        messages += [exporter.encode_records(flow, export_time=start + 6) for flow in (inside, outside)]
    cluster.export_datagrams(messages[1:], "--interface", 11)
    cluster.publish_hours()
    assert_exact(cluster, 3_600_000)


def test_copies_across_tunnel_beside_other_traffic_count_once_or_are_marked(cluster):
    """N120: the egress meter sees the IPv6 packets of the ingress meter inside VXLAN, and other IPv4 traffic too."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index in range(120):
        inner_key = Key("2001:db8::1", "2001:db8:1::1", 1024 + index)
        outer_key = Key("203.0.113.1", "198.51.100.1", 1024 + index, 4789, 17)
        for point, key in [(INGRESS, inner_key), (EGRESS, outer_key), (EGRESS, build_key(index))]:
            flow = [*build_flow(1000, key, START + 30 * index, 1), *build_path(5, 11, point)]
            messages.append(exporter.encode_records(flow, template_id=256 + point, export_time=START + 30 * index + 2))
    cluster.export_datagrams(messages, "--interface", 11)
    cluster.publish_hours()
    assert_exact_or_marked(cluster, 240_000)
