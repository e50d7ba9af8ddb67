"""A complete backfill leaves no gap if the exporter's sequence numbers include a message's own records."""

import pytest

from flow_encoding import Exporter, build_data_set
from interval_checker import MESSAGE_COUNT, assert_exact_and_complete, build_flows, get_export_time


@pytest.mark.parametrize("first_index", [144, 145], ids=["control", "first-message-without-template"])
def test_backfill_of_equal_messages_leaves_no_mark(cluster, first_index):
    """All messages of the file have 20 records. The live input begins at `first_index`, with a message of 7."""
    exporter, earlier, later = Exporter(), [], []
    sequence = 100
    for index in range(MESSAGE_COUNT):
        flows = build_flows(index)
        for part in [flows] if index < first_index else [flows[:7], flows[7:]]:
            sequence += len(part)
            exporter.sequence = sequence
            sets = [exporter.build_template_set(256, flows[0])] * (index % 6 == 0) + [build_data_set(256, *part)]
            message = exporter.encode_sets(*sets, export_time=get_export_time(index))
            (earlier if index < first_index else later).append(message)
    cluster.start_nodes()
    cluster.export_datagrams(later)
    cluster.send_file("earlier.ipfix", b"".join(earlier))
    assert_exact_and_complete(cluster)
