"""Messages that are missing between a backfilled file and the later input leave a mark."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact, encode_messages


@pytest.mark.parametrize("case", ["control", "udp-then-earlier-file"])
def test_gap_before_first_live_message_is_marked(cluster: Cluster, case: str) -> None:
    cluster.start_nodes()
    messages = encode_messages(Exporter())
    if case == "control":
        cluster.send_file("later.ipfix", b"".join(messages[144:]))
    else:
        cluster.export_datagrams(messages[144:])
    cluster.send_file("earlier.ipfix", b"".join(messages[:125]))
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("case", ["control", "gap", "filled-gap"])
def test_first_live_message_without_template_shows_gap(cluster: Cluster, case: str) -> None:
    """The live input begins with message 145, and its first template is in message 150."""
    cluster.start_nodes()
    messages = encode_messages(Exporter())
    cluster.export_datagrams(messages[145:])
    cluster.send_file("earlier.ipfix", b"".join(messages[: 145 if case == "control" else 126]))
    if case == "filled-gap":
        cluster.send_file("missing.ipfix", b"".join(messages[126:145]))
    (assert_measured_intervals_exact if case == "gap" else assert_exact_and_complete)(cluster)
