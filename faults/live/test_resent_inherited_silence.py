"""A file that is withdrawn and sent again keeps the marks of a silence that began on live input."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, Exporter
from interval_checker import MESSAGE_COUNT, assert_measured_intervals_exact
from test_inherited_faults import CHANGE_INDEX, encode_period


@pytest.mark.parametrize("is_resent", [False, True], ids=["control", "resent"])
def test_resent_file_keeps_inherited_marks(cluster: Cluster, is_resent: bool) -> None:
    cluster.start_nodes()
    exporters = [Exporter(domain=1), Exporter(domain=2)]
    live_messages, file_messages = (
        [message for index in indexes for message in encode_period(exporters, index, "silence")]
        for indexes in (range(CHANGE_INDEX), range(CHANGE_INDEX, MESSAGE_COUNT))
    )
    cluster.export_datagrams(live_messages, "--interface", 11)
    cluster.send_file("flows.ipfix", b"".join(file_messages), "--interface", 11)
    if is_resent:
        time_range = ["--from", START + 2400, "--to", START + HOUR]
        cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
        cluster.run_tap("flows.ipfix", "--interface", 11)
    assert_measured_intervals_exact(cluster)
