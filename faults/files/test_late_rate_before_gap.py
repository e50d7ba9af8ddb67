"""A late IPFIX file's sampling rate scales or marks the later files, also across a missing one (LIVE-25)."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, encode_messages
from test_added_link_rates import encode_announcement


@pytest.mark.parametrize("order", [(0, 2, 3), (2, 0, 3)], ids=["control", "late-announcement"])
def test_files_after_gap_are_scaled_or_marked(cluster: Cluster, order: tuple[int, ...]) -> None:
    """Only file 0 announces the rate, and file 1 is missing."""
    cluster.start_nodes()
    exporter = Exporter(sequence=50_000)
    announcement = encode_announcement(exporter, START)
    messages = encode_messages(exporter)
    messages[0] = announcement + messages[0]
    for index in order:
        cluster.send_file(f"{index}.ipfix", b"".join(messages[90 * index :][:90]))
    assert_measured_intervals_exact(cluster, 10 * INTERVAL_BYTES)
