"""Complete nfdump files of deltas that are sent in order leave no mark."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Key, build_key, build_nfdump_row, encode_nfdump
from interval_checker import list_samples


@pytest.mark.parametrize("start_offset", [2, 0], ids=["control", "same-second"])
def test_concurrent_deltas_in_consecutive_files_leave_no_mark(cluster: Cluster, start_offset: int) -> None:
    """Two cache entries differ only in their SPI. The shorter one is exported later, in the next file."""
    cluster.start_nodes()
    rows = [build_nfdump_row(START + time, START + time + 1, 1000, build_key(time)) for time in range(0, 3600, 10)]
    key = Key(src_port=0, dst_port=0, protocol=50)
    active = build_nfdump_row(START + 1735, START + 1795, 6000, key)
    idle = build_nfdump_row(START + 1735 + start_offset, START + 1790, 500, key)
    for index, part in enumerate([[*rows[:180], active], [idle, *rows[180:]]]):
        cluster.send_file(f"{index}.json", encode_nfdump(part), "--time-zone", "UTC")
    cluster.publish_hours()
    expected = [(minute, "measured", 30_000 + 6500 * (minute == 25)) for minute in range(0, 60, 5)]
    samples = list_samples(cluster)
    assert samples == expected, str(samples)
