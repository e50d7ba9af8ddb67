"""A router that reboots with its clock behind is no second process that has fallen silent."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter
from interval_checker import INTERVAL_BYTES, MESSAGE_COUNT, MESSAGE_PERIOD, encode_messages, list_samples


@pytest.mark.parametrize("lag", [0, 600], ids=["control", "clock-behind"])
def test_intervals_after_reboot_are_measured(cluster: Cluster, lag: int) -> None:
    """The export resumes at minute 24. The router's clock is `lag` seconds behind for its first 2 minutes."""
    cluster.start_nodes()
    messages = encode_messages(Exporter(9, sequence=5000), range(125))
    exporter, offset = Exporter(9, boot_time=START + 1400 - lag), lag // MESSAGE_PERIOD
    messages += encode_messages(exporter, range(144 - offset, 156 - offset), first_key=90_000)
    exporter.boot_time += lag
    cluster.export_datagrams(messages + encode_messages(exporter, range(156, MESSAGE_COUNT)))
    cluster.publish_hours()
    assert list_samples(cluster)[7:] == [(minute, "measured", INTERVAL_BYTES) for minute in range(35, 60, 5)]
