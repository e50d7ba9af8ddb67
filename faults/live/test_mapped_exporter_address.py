"""A router that `--interface` names stays on its link, or is marked, if it gets another address."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, encode_messages

LINK_OPTIONS = ["--interface", "127.0.0.2/11", "--interface", "127.0.0.3/11"]
CHANGE_INDEX = 150


def encode_exports():
    exporters = [Exporter(9, domain=domain, sequence=5000) for domain in (1, 2)]
    fields = [(10, 4, 11), (14, 4, 1)]
    return [encode_messages(exporter, fields=fields, first_key=exporter.domain << 16) for exporter in exporters]


def send_alternately(senders, exports, tap):
    for datagrams in zip(*exports, strict=True):
        for sender, datagram in zip(senders, datagrams, strict=True):
            send_datagrams(sender, [datagram], tap)


@pytest.mark.parametrize("standby_address", ["127.0.0.3", "127.0.0.4"], ids=["control", "other-address"])
def test_mapped_router_is_not_lost_at_takeover(cluster, standby_address):
    """The standby gets the second router's copy from `standby_address`."""
    cluster.start_nodes()
    active = cluster.start_listener("--standby", *LINK_OPTIONS, spool_directory="spool-0")
    cluster.wait_until_saved(active)
    standby = cluster.start_listener("--standby", *LINK_OPTIONS, spool_directory="spool-1")
    cluster.wait_until(lambda: cluster.get_tap_status()["standby_count"] == 1, "a standby")
    first, second, second_copy = map(cluster.open_sender, ["127.0.0.2", "127.0.0.3", standby_address])
    exports = encode_exports()
    for senders, tap in [([first, second_copy], standby), ([first, second], active)]:
        send_alternately(senders, [export[:CHANGE_INDEX] for export in exports], tap)
    cluster.wait_until_saved(active)
    active.stop_process()
    send_alternately([first, second_copy], [export[CHANGE_INDEX:] for export in exports], standby)
    cluster.wait_until_saved(standby)
    standby.stop_process()
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)
