"""A watched nfdump file of length 0 leaves a mark, whatever the names of its series are."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, build_key, build_nfdump_row, encode_nfdump
from interval_checker import assert_measured_intervals_exact


@pytest.mark.parametrize("suffix", [".json", "", ".txt"], ids=["control", "no-suffix", "txt"])
def test_empty_file_of_series_is_marked(cluster: Cluster, suffix: str) -> None:
    """Each file has 2 minutes, and nfdump has failed to write one of them."""
    cluster.start_nodes()
    files = {}
    for minute in range(0, 60, 2):
        times = range(START + 60 * minute, START + 60 * minute + 120, 10)
        rows = [build_nfdump_row(time, time + 1, 1000, build_key(time - START)) for time in times]
        files[f"nfcapd.{minute:04}{suffix}"] = b"" if minute == 26 else encode_nfdump(rows)
    paths = [cluster.add_watched_file(name, content, age=7200) for name, content in files.items()]
    tap = cluster.start_tap("--watch", "watched", "--time-zone", "UTC")
    cluster.wait_until(lambda: not any(path.exists() for path in paths), "all files to be moved")
    tap.stop_process()
    assert_measured_intervals_exact(cluster, 30_000)
