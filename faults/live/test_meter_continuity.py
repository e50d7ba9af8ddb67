"""The state of the copy filter survives a takeover and a change of the source address."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_measured_intervals_exact,
    build_flows,
    get_export_time,
)
from test_meter_copies import EGRESS, INGRESS, build_path
from test_takeover_addresses import TAKEOVER_TIMEOUT, start_taps

INBOUND_PATH = [(10, 4, 11), (14, 4, 5), (61, 1, INGRESS)]


def export_with_takeover(cluster, datagrams, takeover_index):
    """Stops the active tap after `takeover_index` datagrams. With `None`, that tap saves all of them."""
    cluster.start_nodes()
    taps, sender = start_taps(cluster, "--interface", "11"), cluster.open_sender()
    send_datagrams(sender, datagrams[:takeover_index], *taps)
    cluster.wait_until_saved(taps[0])
    if takeover_index:
        taps.pop(0).stop_process()
        send_datagrams(sender, datagrams[takeover_index:], *taps)
        cluster.wait_until_saved(taps[0], TAKEOVER_TIMEOUT)
    for tap in reversed(taps):
        tap.stop_process()


def encode_lagging_copies(exporter, indexes):
    """Returns two messages for each of `indexes`. The egress copy is exported 30 s after the ingress copy."""
    copies = sorted((index + 3 * point, -point, index) for index in indexes for point in (INGRESS, EGRESS))
    return [
        exporter.encode_records(*build_flows(index, *build_path(-order)), export_time=get_export_time(export_index))
        for export_index, order, index in copies
    ]


@pytest.mark.parametrize(
    ("missing_indexes", "has_takeover"),
    [(range(60, 360), False), (range(60, 360), True), (range(66, 96), True)],
    ids=["control", "meter-removed", "meter-paused"],
)
def test_records_dropped_before_takeover_are_marked(cluster, missing_indexes, has_takeover):
    """The counted ingress meter of the outbound traffic stops after minute 10. The takeover is at minute 19."""
    exporter, datagrams, takeover_index = Exporter(), [], None
    for index in range(MESSAGE_COUNT):
        if index == 114 and has_takeover:
            takeover_index = len(datagrams)
        points = [EGRESS] if index in missing_indexes else [INGRESS, EGRESS]
        flow_lists = [build_flows(index, *build_path(point)) for point in points]
        flow_lists.append(build_flows(index, *INBOUND_PATH, first_key=100_000))
        datagrams += [exporter.encode_records(*flows, export_time=get_export_time(index)) for flows in flow_lists]
    export_with_takeover(cluster, datagrams, takeover_index)
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)


@pytest.mark.parametrize("takeover_index", [25, 23], ids=["control", "before-first-copy"])
def test_new_interface_pair_counts_once_after_takeover(cluster, takeover_index):
    """A route change moves the traffic to another input interface. The takeover precedes its first egress copy."""
    exporter, previous_path = Exporter(), [(10, 4, 6), (14, 4, 11), (61, 1, INGRESS)]
    datagrams = [
        exporter.encode_records(*build_flows(index, *previous_path, first_key=9000), export_time=get_export_time(index))
        for index in range(-20, 0)
    ]
    export_with_takeover(cluster, datagrams + encode_lagging_copies(exporter, range(MESSAGE_COUNT)), takeover_index)
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("second_address", ["127.0.0.2", "127.0.0.3"], ids=["control", "new-address"])
def test_counted_meter_continues_after_address_change(cluster, second_address):
    """One tap runs throughout. The sequence continues from a new socket, whose first datagram has egress copies."""
    cluster.start_nodes()
    tap = cluster.start_listener("--interface", "11")
    datagrams = encode_lagging_copies(Exporter(), range(MESSAGE_COUNT))
    send_datagrams(cluster.open_sender("127.0.0.2"), datagrams[:151], tap)
    send_datagrams(cluster.open_sender(second_address), datagrams[151:], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster)
