"""A change of an export's address or domain id leaves no measured interval with wrong bytes."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter, build_flow, build_key
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_measured_intervals_exact,
    encode_messages,
    get_export_time,
)
from test_router_maintenance import encode_interface_table


@pytest.mark.parametrize(
    "first_move_index", [MESSAGE_COUNT, 60, 140], ids=["control", "known-address", "shortly-before"]
)
def test_downtime_of_second_moved_export_is_marked(cluster, first_move_index):
    """Domain 1 moves to a new source address without a loss. Domain 2 stops in minute 21, and begins there in 24."""
    cluster.start_nodes()
    tap = cluster.start_listener()
    old_senders, new_senders = ([cluster.open_sender(host) for _ in range(2)] for host in ("127.0.0.1", "127.0.0.2"))
    first, second, moved = Exporter(domain=1, sequence=5000), Exporter(domain=2, sequence=900_000), Exporter(domain=2)
    for index in range(MESSAGE_COUNT):
        senders = old_senders if index < first_move_index else new_senders
        send_datagrams(senders[0], encode_messages(first, [index], [index]), tap)
        if not 126 <= index < 144:
            sender, exporter = (old_senders[1], second) if index < 126 else (new_senders[1], moved)
            send_datagrams(sender, encode_messages(exporter, [index], first_key=1 << 16), tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)


@pytest.mark.parametrize("duration", [5, 60], ids=["control", "cached-flow"])
def test_renamed_interface_is_marked_after_restart_with_cached_flow(cluster, duration):
    """The export restarts 30 s after minute 20 with another domain id, and index 11 is then another interface.

    Its first record is that of a flow of `duration` seconds on an unmapped interface.
    """
    cluster.start_nodes()
    exporter, datagrams, change_index = Exporter(domain=1, sequence=100_000), [], 123
    for index in range(MESSAGE_COUNT):
        export_time = get_export_time(index)
        if index == change_index:
            exporter = Exporter(domain=17)
        if index % 6 == 0 or index == change_index:
            name = b"Hu0/0/0/0.100" if index < change_index else b"Hu0/0/0/7.300"
            datagrams.append(encode_interface_table(exporter, index, {11: name}))
        if index == change_index:
            flow = [*build_flow(1000, build_key(1 << 20), export_time - duration, duration), (10, 4, 2), (14, 4, 1)]
            datagrams.append(exporter.encode_records(flow, export_time=export_time))
        for part in range(1 if index < change_index else 3):
            datagrams += encode_messages(exporter, [index], fields=[(10, 4, 11), (14, 4, 1)], first_key=part << 16)
    cluster.export_datagrams(datagrams, "--interface", 11)
    assert_measured_intervals_exact(cluster)
