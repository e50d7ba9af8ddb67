"""Opposite two-way meters behind NAT count once, also if only their short flows have equal records."""

import pytest

from flow_encoding import HOUR, START, Exporter, Key, build_flow, build_key
from interval_checker import assert_exact_and_complete

INSIDE, OUTSIDE = [(10, 4, 5), (14, 4, 11), (61, 1, 0)], [(10, 4, 11), (14, 4, 5), (61, 1, 0)]


def build_records(index, start, duration, byte_counts):
    """Returns the two-way records of one connection from the inside meter and from the outside one."""
    keys = [build_key(index), Key("203.0.113.1", src_port=1024 + index).swap_endpoints()]
    return [
        [*build_flow(forward, key, start, duration), ((29305, 1), 8, reverse), ((29305, 2), 8, 9), *path]
        for key, (forward, reverse), path in zip(keys, (byte_counts, byte_counts[::-1]), (INSIDE, OUTSIDE), strict=True)
    ]


@pytest.mark.parametrize("short_count", [0, 10], ids=["only-long-flows", "short-flows"])
@pytest.mark.parametrize("timer_offset", [0, 5], ids=["control", "other-timer"])
def test_merged_classes_count_once(cluster, timer_offset, short_count):
    """Six long flows are cut each minute, by the outside meter `timer_offset` seconds later. A short flow is first."""
    cluster.start_nodes()
    exporter = Exporter()
    messages = [exporter.encode_records(*build_records(999, START - 200, 1, (76, 200)), export_time=START - 190)]
    for step, end in enumerate(range(START - 60, START + HOUR + 70, 10)):
        inside = build_records(step % 6, end - 60, 60, (6000, 54_000))[0]
        outside = build_records(step % 6, end - 60 + timer_offset, 60, (6000, 54_000))[1]
        short = [build_records(1000 + 10 * step + part, end + 2, 1, (100, 900)) for part in range(short_count)]
        records = [inside, outside, *(record for pair in short for record in pair)]
        messages.append(exporter.encode_records(*records, export_time=end + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_exact_and_complete(cluster, 1_800_000 + 30_000 * short_count)
