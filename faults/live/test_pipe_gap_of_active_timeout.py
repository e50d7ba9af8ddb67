"""Rows that are missing after a failed piped run leave a mark, also if a long record spans the gap."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, build_key, build_nfdump_row, encode_nfdump
from interval_checker import list_samples


@pytest.mark.parametrize("duration", [50, 60], ids=["control", "active-timeout"])
def test_failed_run_is_marked_before_spanning_record(cluster: Cluster, duration: int) -> None:
    """The run of minute 27 fails before its first row. The next run begins with a record of `duration` seconds."""
    cluster.start_nodes()
    rows = [build_nfdump_row(START + second, START + second, 2000, build_key(second)) for second in range(3600)]
    long_row = build_nfdump_row(START + 1680 - duration, START + 1680, 100)
    for content in [encode_nfdump(rows[:1620]), b'[\n{\n\t"type" : "FL', encode_nfdump([long_row, *rows[1680:]])]:
        cluster.run_tap("--stdin", "--time-zone", "UTC", stdin=content.decode(), check=False)
    cluster.publish_hours()
    assert list_samples(cluster)[5] == (25, "partial", 480_100)
