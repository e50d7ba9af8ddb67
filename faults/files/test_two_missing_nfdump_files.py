"""A missing file of nfdump is marked, whatever the rows beside another missing file are."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START
from test_missing_nfdump_file import list_ends, list_partial_minutes, write_rows


@pytest.mark.parametrize("row_delay", [180, 0], ids=["delayed-row", "control"])
def test_first_missing_file_is_marked(cluster: Cluster, row_delay: int) -> None:
    """Files 4 and 6 are missing. One row of file 7 ends `row_delay` seconds before that file begins."""
    cluster.start_nodes()
    paths = [
        write_rows(
            cluster,
            f"nfcapd.2027010912{5 * index:02}",
            [*[START + 7 * 300 - row_delay] * (index == 7), *list_ends(index)],
        )
        for index in range(12)
        if index not in (4, 6)
    ]
    cluster.run_tap("--time-zone", "UTC", *paths)
    cluster.publish_hours()
    assert 20 in list_partial_minutes(cluster)
