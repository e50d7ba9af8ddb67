"""A late file of ordinary deltas lifts its mark, also if two concurrent flows have one key and start."""

import pytest

from flow_encoding import START, Exporter, build_flow, build_key
from interval_checker import list_samples


@pytest.mark.parametrize("start_offset", [5, 0], ids=["control", "equal-starts"])
def test_late_file_lifts_mark(cluster, start_offset):
    """A flow of 10 s is in the late file. One of 60 s with its key and another type of service is in the next file."""
    exporter, names = Exporter(sequence=1000), []
    for index in range(12):
        content = b""
        for end in range(START + 300 * index + 30, START + 300 * (index + 1) + 1, 30):
            flows = [[*build_flow(1000, build_key(end - START), end - 30, 20), (5, 1, 0)]]
            if end == START + 2100:
                flows.append([*build_flow(1000, build_key(1), START + 2070 + start_offset, 10), (5, 1, 0)])
            if end == START + 2130:
                flows.append([*build_flow(6000, build_key(1), START + 2070, 60), (5, 1, 32)])
            content += exporter.encode_records(*flows, export_time=end)
        names.append(cluster.write_file(f"{index:02}.ipfix", content))
    cluster.start_nodes()
    cluster.run_tap(*names[:6], *names[7:])
    cluster.run_tap(names[6])
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 127_000
    assert cluster.is_complete(), str([sample for sample in list_samples(cluster) if sample[1] != "measured"])
