"""An IPFIX file without its templates marks all intervals that its records can have."""

import pytest

from flow_encoding import HOUR, START, Exporter, build_data_set, build_flow, build_records, encode_csv
from known_support import assert_exact_and_unmarked, assert_exact_or_marked


@pytest.mark.parametrize("has_template", [True, False], ids=["control", "no-template"])
def test_undecodable_long_record_marks_hour_before_its_export(cluster, has_template):
    """The record covers 30 minutes, of which 20 are in the first hour."""
    cluster.start_nodes()
    cluster.send_file("other.csv", encode_csv(build_records(range(120), 1000)))
    exporter, flow = Exporter(), build_flow(1800, start=START + 2400, duration=1800)
    sets = [exporter.build_template_set(256, flow)] * has_template + [build_data_set(256, flow)]
    cluster.send_file("flows.ipfix", exporter.encode_sets(*sets, export_time=START + HOUR + 600))
    cluster.publish_hours(START + 2 * HOUR)
    assert_result = assert_exact_and_unmarked if has_template else assert_exact_or_marked
    assert_result(cluster, 121_200, start=START, end=START + HOUR)
