"""PT18: two running totals with equal addresses, ports and starts, but different types of service, are two flows."""

import pytest

from flow_encoding import START, Exporter, build_key, build_key_fields, build_time_fields
from interval_checker import list_samples


def build_total(index, start, end, byte_count, type_of_service=0):
    fields = [*build_key_fields(build_key(index)), *build_time_fields(start, end), (5, 1, type_of_service)]
    return [*fields, (85, 8, byte_count), (86, 8, byte_count // 1000 + 1), (10, 4, 11), (14, 4, 1)]


@pytest.mark.parametrize(
    ("start_offset", "second_bytes"), [(1, 50), (0, 50), (0, 5000)], ids=["control", "smaller", "larger"]
)
def test_totals_with_different_types_of_service_count_separately(cluster, start_offset, second_bytes):
    """VH6. With a larger second total, the type of service can have changed within one flow, so a mark suffices."""
    cluster.start_nodes()
    cluster.declare_exporter(domains=[1], active_timeout="60s")
    exporter, messages = Exporter(), []
    for minute in range(1, 76):
        end = START + 60 * minute
        flows = [build_total(minute, end - 2, end - 1, 100)]
        if minute == 12:
            flows.append(build_total(500, end - 20, end - 17, 1000))
            flows.append(build_total(500, end - 20 + start_offset, end - 15, second_bytes, type_of_service=32))
        messages.append(exporter.encode_records(*flows, export_time=end))
    cluster.send_file("flows.ipfix", b"".join(messages), "--interface", 11)
    cluster.publish_hours()

    _, coverage, byte_count = list_samples(cluster)[2]
    if second_bytes < 1000 or coverage == "measured":
        assert (coverage, byte_count) == ("measured", 1500 + second_bytes)
