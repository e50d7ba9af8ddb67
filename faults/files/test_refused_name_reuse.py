"""The mark of a refused file is lifted when that file is deleted."""

import pytest

from cluster_driver import poll_until
from flow_encoding import START, build_records, encode_csv


@pytest.mark.parametrize("second_name", ["other.csv", "flows.csv"], ids=["control", "same-name"])
def test_deleted_file_lifts_its_mark(cluster, second_name):
    """Two changed versions are refused, of minutes 0 to 20 and 40 to 60. The operator deletes the first."""
    cluster.start_nodes()
    tap = cluster.start_tap("--watch", "watched", max_delay=600)
    files = [("original.csv", range(120), 1000), ("flows.csv", range(40), 1001), (second_name, range(80, 120), 1002)]
    for file_name, indexes, byte_count in files:
        path = cluster.add_watched_file(file_name, encode_csv(build_records(indexes, byte_count)))
        cluster.wait_until(lambda path=path: not path.exists(), f"the move of {file_name}")
        cluster.wait_until_saved(tap)
    cluster.wait_until(lambda: not cluster.is_complete(end=START + 1200), "the mark of flows.csv")
    cluster.wait_until_published()
    (cluster.watched_directory / "refused" / "flows.csv").unlink()
    assert poll_until(lambda: cluster.is_complete(end=START + 1200), 20), "minutes 0 to 20 are still partial"
