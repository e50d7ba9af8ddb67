"""A missing file lifts its mark when its series is sent again after a withdrawal of other intervals."""

import pytest

from cluster_driver import Cluster
from flow_encoding import INTERVAL, START, Exporter
from interval_checker import INTERVAL_BYTES, assert_exact_and_complete
from test_series_with_equal_domain_ids import write_files


@pytest.mark.parametrize("has_withdrawal", [True, False], ids=["withdrawal", "control"])
def test_late_file_lifts_mark(cluster: Cluster, has_withdrawal: bool) -> None:
    names = write_files(cluster, Exporter(sequence=1000))
    cluster.start_nodes()
    cluster.run_tap(*(name for name in names if name != "060-router0.ipfix"))
    if has_withdrawal:
        time_range = ["--from", START + 4 * INTERVAL, "--to", START + 7 * INTERVAL]
        cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap(*names)
    assert_exact_and_complete(cluster, INTERVAL_BYTES)
