"""Two flows of one key keep their own running totals if the exporter announces no active timeout."""

import pytest

from flow_encoding import INTERVAL, START, Exporter
from interval_checker import assert_exact_and_complete
from test_separate_totals import build_total


@pytest.mark.parametrize("delay", [0.003, 0.001], ids=["control", "starts-1-ms-apart"])
def test_flows_of_one_key_count_without_announced_timeout(cluster, delay):
    """The active timeout of 60 s cuts the first flow of each key. The second, with another ToS, ends within it."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index in range(12):
        for byte_count, duration, end_reason, tos in [(5000, 50, 2, 0), (9000, 58, 3, 2)]:
            record = build_total(index, byte_count, duration, delay=delay * bool(tos))[:-1]
            record += [(136, 1, end_reason), (5, 1, tos)]
            messages.append(exporter.encode_records(record, export_time=START + index * INTERVAL + 90))
    cluster.export_datagrams(messages)
    assert_exact_and_complete(cluster, 14_000)
