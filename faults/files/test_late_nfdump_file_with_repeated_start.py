"""PF12: a late nfdump file has the first records of a flow whose router repeats starts, with a true timeout of 60 s."""

import pytest

from flow_encoding import REPLY, START, build_key, build_nfdump_row, encode_nfdump
from interval_checker import list_samples

OPTIONS = ["--subscriber-prefix", "10.0.0.0/8", "--time-zone", "UTC"]
FLOW_START = START + 20


def encode_file(file_index):
    """Each minute has 300 bytes of short flows. One flow has 1,000 bytes/s from FLOW_START on."""
    flows = []
    for minute in range(5 * file_index, 5 * file_index + 5):
        time = START + 60 * minute
        flows += [(time + s - 1, time + s, 100, build_key(2000 + 3 * minute + 300 * s)) for s in (10, 30, 59)]
        if minute >= 1:
            flows.append((FLOW_START, time + 20, 60_000, REPLY._replace(dst_ip="10.9.9.9")))
    flows.sort(key=lambda flow: flow[1])
    rows = [build_nfdump_row(*flow, in_packets=flow[2] // 1000 + 1, ip4_router="192.0.2.9") for flow in flows]
    return encode_nfdump(rows)


@pytest.mark.parametrize("late_indexes", [[], [0], [0, 1]], ids=["control", "one-file", "two-files"])
def test_intervals_are_exact_after_late_files_and_printed_remedy(cluster, late_indexes):
    cluster.start_nodes()
    cluster.declare_exporter(active_timeout="60s")
    for file_index in [*(index for index in range(-3, 16) if index not in late_indexes), *late_indexes]:
        cluster.send_file(f"{file_index + 3:02}.json", encode_file(file_index), *OPTIONS)
    cluster.publish_hours()
    for cause in sorted({entry["cause"] for entry in cluster.list_unproven()}):
        cluster.run_remedy(cause)

    expected = [(0, "measured", 281_500), *((minute, "measured", 301_500) for minute in range(5, 60, 5))]
    assert list_samples(cluster) == expected, cluster.list_unproven()
