"""The rows that a writer puts into its open file are sent, although that file was moved to sent/."""

import pytest

from cluster_driver import poll_until
from flow_encoding import build_records, encode_csv


@pytest.mark.parametrize("second_row_count", [120, 100], ids=["control", "shorter-content"])
def test_truncated_and_rewritten_file_is_sent(cluster, second_row_count):
    """The writer keeps its descriptor, truncates the file, and writes the rows of its next period."""
    cluster.start_nodes()
    tap = cluster.start_tap("--watch", "watched", max_delay=600)
    path = cluster.watched_directory / "flows.csv"
    with path.open("ab", buffering=0) as file:
        file.write(encode_csv(build_records(range(110), 1000, dst_port=1)))
        cluster.wait_until(lambda: not path.exists(), "the move of flows.csv")
        file.truncate(0)
        file.write(encode_csv(build_records(range(second_row_count), 1000, dst_port=2)))
    expected_bytes = (110 + second_row_count) * 1000
    poll_until(lambda: cluster.get_total_bytes() == expected_bytes, 30)
    cluster.assert_running(tap)
    assert cluster.get_total_bytes() == expected_bytes, cluster.get_defects()
