"""Unequal elements 23/24 mark only the link that has those records (VD4)."""

import pytest

from flow_encoding import START, Exporter, build_flow, build_key
from interval_checker import assert_exact_and_complete


@pytest.mark.parametrize("other_post_bytes", [1000, 1024], ids=["control", "tunnel-on-other-interface"])
def test_post_counters_of_other_interface_leave_no_mark(cluster, other_post_bytes):
    """The link has interface 11, whose elements 23/24 equal 1/2. Interface 13 belongs to no link."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for number in range(120):
        start = START + 30 * number
        records = []
        for index, post_bytes in ((11, 1000), (13, other_post_bytes)):
            flow = build_flow(1000, build_key(16 * number + index), start, 1)
            records.append([*flow, (23, 8, post_bytes), (24, 8, 1), (10, 4, index), (14, 4, 1)])
        messages.append(exporter.encode_records(*records, export_time=start + 2))
    cluster.send_file("flows.ipfix", b"".join(messages), "--interface", 11)
    assert_exact_and_complete(cluster, 10_000)


def test_post_counters_mark_each_link_that_has_them(cluster):
    cluster.start_nodes("a", "b")
    exporter, messages = Exporter(), []
    for number in range(120):
        flows = [
            [
                *build_flow(1000, build_key(16 * number + index), START + 30 * number, 1),
                (23, 8, post_bytes),
                (10, 4, index),
                (14, 4, 1),
            ]
            for index, post_bytes in ((11, 1000), (13, 9000))
        ]
        messages.append(exporter.encode_records(*flows, export_time=START + 30 * number + 2))
    cluster.export_datagrams(messages, "--interface", 11, "--interface", "13=b")
    cluster.publish_hours()
    assert [cluster.get_statement(link)["range"]["partial_sample_count"] for link in "ab"] == [0, 12]
