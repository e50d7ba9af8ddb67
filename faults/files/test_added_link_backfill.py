"""An added link scales each earlier file with the sampling rate of that file's time."""

from collections import Counter

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, encode_messages


@pytest.mark.parametrize("case", ["control", "added-link"])
def test_backfill_of_added_link_gets_no_later_rate(cluster: Cluster, case: str) -> None:
    """The exporter is unsampled until minute 40, and then restarts with a sampling interval of 10."""
    cluster.start_nodes("a", "b")
    fields = [(10, 4, 11), (14, 4, 12)]
    unsampled = encode_messages(Exporter(), range(240), fields=fields)
    exporter = Exporter()
    options = [(149, 4, 1), (34, 4, 10)]
    sampled = [exporter.encode_records(options, template_id=300, scope_count=1, export_time=START + 2400)]
    sampled += encode_messages(exporter, range(240, 360), fields=fields)
    names = [cluster.write_file("0.ipfix", b"".join(unsampled)), cluster.write_file("1.ipfix", b"".join(sampled))]
    if case == "added-link":
        cluster.run_tap("--interface=11", *names)
    cluster.run_tap("--interface=11", "--interface=12=b", *names, check=case == "control")
    expected_bytes = Counter({minute: INTERVAL_BYTES * (1 if minute < 40 else 10) for minute in range(0, 60, 5)})
    assert_measured_intervals_exact(cluster, expected_bytes, "b")
