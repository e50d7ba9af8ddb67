"""A takeover keeps a template or sampling rate that is newer than the saved one."""

import time
from collections import Counter

import pytest

from cluster_driver import send_datagrams
from flow_encoding import START, Exporter, build_data_set, build_flow, build_key
from interval_checker import assert_measured_intervals_exact

TAKEOVER_TIMEOUT = 90
CHANGE_INDEX = 40


def encode_messages(change):
    """Returns one record every 30 s. From message CHANGE_INDEX, which alone announces it, the sampling interval is
    100 instead of 10, or the template has its two counters in the other order."""
    exporter, messages = Exporter(sequence=100), []
    for index in range(120):
        flow = build_flow(1000, build_key(index), START + 30 * index, 1)
        if change == "template" and index >= CHANGE_INDEX:
            flow[-2:] = reversed(flow[-2:])
        sets = []
        if index in (0, CHANGE_INDEX):
            sets.append(exporter.build_template_set(256, flow))
            if change == "sampling":
                options = [(149, 4, 1), (34, 4, 100 if index else 10)]
                sets += [exporter.build_template_set(300, options, 1), build_data_set(300, options)]
        messages.append(exporter.encode_sets(*sets, build_data_set(256, flow), export_time=START + 30 * index + 2))
    return messages


@pytest.mark.parametrize("change", ["template", "sampling"])
@pytest.mark.parametrize("is_missed", [False, True], ids=["control", "missed-by-active-tap"])
def test_takeover_keeps_newer_announcement(cluster, is_missed, change):
    """The standby receives every message. The active tap stops one message after the change."""
    cluster.start_nodes()
    active = cluster.start_listener("--standby")
    cluster.wait_until_saved(active, TAKEOVER_TIMEOUT)
    standby = cluster.start_listener("--standby", spool_directory="spool-standby")
    time.sleep(1)
    sender, messages = cluster.open_sender(), encode_messages(change)
    for index, message in enumerate(messages[: CHANGE_INDEX + 2]):
        send_datagrams(sender, [message], *([standby] if is_missed and index == CHANGE_INDEX else [active, standby]))
    time.sleep(3)
    cluster.wait_until_saved(active)
    active.stop_process()
    send_datagrams(sender, messages[CHANGE_INDEX + 2 :], standby)
    cluster.wait_until_saved(standby, TAKEOVER_TIMEOUT)
    standby.stop_process()
    factors = (10, 100) if change == "sampling" else (1, 1)
    expected_bytes = Counter({minute: 10_000 * factors[2 * minute >= CHANGE_INDEX] for minute in range(0, 60, 5)})
    assert_measured_intervals_exact(cluster, expected_bytes)
