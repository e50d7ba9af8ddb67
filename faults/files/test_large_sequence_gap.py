"""Missing IPFIX files mark the intervals at both ends of their gap, however many records they had."""

import pytest

from flow_encoding import Exporter
from interval_checker import MESSAGE_COUNT, assert_measured_intervals_exact, encode_messages
from test_equal_domain_series import write_interval_file

GAP_SECONDS = 1200


@pytest.mark.parametrize("records_per_second", [100_000, 140_000], ids=["control", "peak-rate"])
def test_missing_files_are_marked(cluster, records_per_second):
    """The files of 20 minutes are missing. 140,000 records per second is one link's peak."""
    cluster.start_nodes()
    exporter = Exporter(sequence=5000)
    cluster.send_file("first.ipfix", b"".join(encode_messages(exporter, range(100))))
    exporter.sequence += GAP_SECONDS * records_per_second
    cluster.send_file("last.ipfix", b"".join(encode_messages(exporter, range(220, MESSAGE_COUNT), [220])))
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("first_number", [0, 1_000_000_000])
def test_added_router_with_equal_domain_id_is_no_gap(cluster, first_number):
    """Its first message lies between two files of the other router."""
    cluster.start_nodes()
    exporters = [Exporter(sequence=5_000_000), Exporter(sequence=first_number)]
    for interval_index in range(12):
        for router_index in [1, 0] if interval_index >= 4 else [0]:
            cluster.run_tap(write_interval_file(cluster, exporters[router_index], router_index, interval_index))
    cluster.publish_hours()
    assert cluster.is_complete()
