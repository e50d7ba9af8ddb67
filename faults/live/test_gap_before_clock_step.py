"""A sequence gap marks the records that were lost before a step of the exporter's clock."""

import pytest

from flow_encoding import Exporter
from interval_checker import MESSAGE_COUNT, MESSAGE_PERIOD, assert_measured_intervals_exact, encode_messages

STEP_INDEX = 120
LOST_MESSAGE_COUNT = 4


@pytest.mark.parametrize("step", [0, 300, 1200], ids=["control", "5-minutes", "20-minutes"])
def test_loss_before_clock_step_is_marked(cluster, step):
    """A router is cut off for 40 s. When it is reachable again, NTP advances its clock by `step` seconds."""
    cluster.start_nodes()
    exporter = Exporter(9)
    messages = encode_messages(exporter, range(STEP_INDEX))[:-LOST_MESSAGE_COUNT]
    exporter.boot_time += step
    messages += encode_messages(exporter, range(STEP_INDEX + step // MESSAGE_PERIOD, MESSAGE_COUNT))
    cluster.export_datagrams(messages)
    assert_measured_intervals_exact(cluster)
