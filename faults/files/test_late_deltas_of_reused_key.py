"""N782: a late IPFIX file with repeated starts is exact or marked if a later flow has reused the key."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter, build_key, build_key_fields
from interval_checker import list_samples

BYTES_PER_MINUTE = 60_000


def build_delta(key_index: int, start_minute: int, end_minute: int, minute_count: int) -> list:
    times = [(152, 8, (START + 60 * start_minute) * 1000), (153, 8, (START + 60 * end_minute) * 1000)]
    return [*build_key_fields(build_key(key_index)), *times, (1, 8, BYTES_PER_MINUTE * minute_count), (2, 8, 60)]


@pytest.mark.parametrize(
    ("is_late", "reuses_key"),
    [(False, True), (True, False), (True, True)],
    ids=["control", "control-other-key", "reused-key"],
)
@pytest.mark.parametrize("minutes", [(29, 30, 32), (33, 34, 37)], ids=["flow-ends-in-gap", "flow-begins-in-gap"])
def test_measured_intervals_are_exact(cluster: Cluster, minutes: tuple, is_late: bool, reuses_key: bool) -> None:
    """`minutes` has a flow's start and the ends of its two deltas. File 6 has the ends from minute 31 to 35."""
    start, first_end, second_end = minutes
    deltas = {
        first_end: build_delta(1, start, first_end, first_end - start),
        second_end: build_delta(1, start, second_end, second_end - first_end),
        46: build_delta(1 if reuses_key else 2, 45, 46, 1),
    }
    exporter, names = Exporter(sequence=1000), []
    for index in range(12):
        content = b""
        for end in range(5 * index + 1, 5 * index + 6):
            records = [build_delta(0, end - 1, end, 1), *([deltas[end]] if end in deltas else [])]
            content += exporter.encode_records(*records, export_time=START + 60 * end)
        names.append(cluster.write_file(f"{index:02}.ipfix", content))
    cluster.start_nodes()
    if is_late:
        cluster.run_tap(*names[:6], *names[7:])
    cluster.run_tap(*(names[6:7] if is_late else names))
    cluster.publish_hours()

    active_minutes = [*range(60), *range(start, second_end), 45]
    errors = [
        (minute, byte_count)
        for minute, coverage, byte_count in list_samples(cluster)
        if coverage == "measured"
        and byte_count != BYTES_PER_MINUTE * sum(minute <= active < minute + 5 for active in active_minutes)
    ]
    assert not errors
