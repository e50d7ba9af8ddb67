"""The end of one of two series with equal domain ids is marked, also if files overlap."""

import pytest

from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, build_flows, get_export_time

VARIANTS = {
    "overlapping-files": (2, 2_000_000_000),
    "control": (0, 2_000_000_000),
}


@pytest.mark.parametrize(("overlap_count", "second_sequence"), VARIANTS.values(), ids=VARIANTS)
def test_end_of_one_series_is_marked(cluster, overlap_count, second_sequence):
    """Each file repeats the last `overlap_count` messages of its predecessor. Router 1 has only 6 files."""
    exports = []
    for router_index, sequence in enumerate([1_000_000, second_sequence]):
        exporter = Exporter(sequence=sequence)
        exports.append(
            [
                exporter.encode_records(
                    *build_flows(index, first_key=router_index << 16),
                    export_time=get_export_time(index) + 5 * router_index,
                )
                for index in range(360)
            ]
        )
    cluster.start_nodes()
    for index in range(12):
        for router_index, messages in enumerate(exports[: 1 + (index < 6)]):
            content = b"".join(messages[max(0, 30 * index - overlap_count) : 30 * (index + 1)])
            cluster.run_tap(cluster.write_file(f"{index:02}-{router_index}.ipfix", content))
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)
