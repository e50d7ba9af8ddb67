"""IPFIX files that 0.3.0 and the current release send in turn."""

import pytest

from flow_encoding import (
    DAY,
    HOUR,
    START,
    Exporter,
    build_key,
    build_key_fields,
    build_record,
    build_time_fields,
    encode_csv,
    pack_address,
)
from known_support import assert_exact_or_marked, is_marked, is_refusal
from test_upgraded_history import start_release, upgrade_nodes

pytestmark = pytest.mark.slow


def test_filled_long_gap_keeps_other_mark_in_its_middle(cluster):
    """N299. 0.3.0 marks only the ends of the gap of 70 days in domain 1. Domain 2 lacks messages in its middle."""
    start_release(cluster, "SPLITPATH_0_3_BINARY")
    exporter, middle = Exporter(), START - 35 * DAY
    first = exporter.encode_stream(12, start=START - 70 * DAY)
    missing = exporter.encode_stream(12, start=START - 69 * DAY)
    cluster.send_file("series.ipfix", b"".join(first + exporter.encode_stream(12)))
    upgrade_nodes(cluster)
    records = [build_record(middle + 60 * index, 7, build_key(1000 + index)) for index in range(60)]
    cluster.send_file("middle.csv", encode_csv(records))
    other = Exporter(domain=2).encode_stream(120, start=middle)
    cluster.send_file("other.ipfix", b"".join(other[:30] + other[90:]))
    cluster.publish_hours(timeout=180)
    coverage = cluster.get_statement(start=middle, end=middle + HOUR)["range"]
    assert coverage["partial_sample_count"] >= 6

    cluster.send_file("missing.ipfix", b"".join(missing))
    cluster.wait_until_published(timeout=180)

    # A mark of an earlier release is permanent.
    assert is_marked(cluster)
    new_coverage = cluster.get_statement(start=middle, end=middle + HOUR)["range"]
    assert new_coverage["partial_sample_count"] == coverage["partial_sample_count"]


@pytest.mark.parametrize("has_address", [True, False], ids=["element-130", "control"])
def test_running_total_continues_after_return_to_previous_release(cluster, has_address):
    """N300. The current release sends the first total, and 0.4.0 the second. A refusal passes."""
    current_binary = cluster.binary
    start_release(cluster, "SPLITPATH_0_4_BINARY")
    exporter = Exporter()
    address = [(130, 4, pack_address("127.0.0.2"))] * has_address
    for minute, binary in [(1, current_binary), (2, cluster.binary)]:
        end = START + 60 * minute
        fields = [*build_key_fields(build_key(0)), *build_time_fields(START, end), *address]
        counters = [(85, 8, 1000 * minute), (86, 8, minute), (136, 1, 2)]
        cluster.binary = binary
        content = exporter.encode_records(fields + counters, export_time=end)
        result = cluster.send_file(f"{minute}.ipfix", content, check=minute == 1)
    cluster.publish_hours()
    assert_exact_or_marked(cluster, 1000 if is_refusal(result) else 2000)
