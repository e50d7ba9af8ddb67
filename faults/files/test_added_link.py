"""A link that is added to a tap of IPFIX files gets the sampling rate that the tap knows."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, encode_messages

SAMPLING_INTERVAL = 100


@pytest.mark.parametrize("case", ["control", "added-link"])
def test_added_link_is_scaled_or_marked(cluster: Cluster, case: str) -> None:
    """The exporter announces its rate once, as on a TCP connection."""
    cluster.start_nodes("a", "b")
    exporter = Exporter()
    options = [(149, 4, 1), (34, 4, SAMPLING_INTERVAL)]
    messages = [exporter.encode_records(options, template_id=300, scope_count=1, export_time=START)]
    messages += encode_messages(exporter, fields=[(10, 4, 11), (14, 4, 12)])
    mappings = ["--interface=11", "--interface=12=b"]
    cluster.send_file("0.ipfix", b"".join(messages[:121]), *(mappings if case == "control" else mappings[:1]))
    cluster.send_file("1.ipfix", b"".join(messages[121:]), *mappings, check=False)
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES * SAMPLING_INTERVAL, "b")
