"""Input that is no flow export is no loss, even from an allowed host."""

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import Exporter
from interval_checker import assert_exact_and_complete, connect_exporter, encode_messages

HEALTH_CHECK = b"GET /health HTTP/1.1\r\nHost: tap\r\n\r\n"


def export_beside_datagram(cluster: Cluster, datagram: bytes, has_own_port: bool) -> None:
    cluster.start_nodes()
    messages, sender, tap = encode_messages(Exporter()), cluster.open_sender(), cluster.start_listener()
    send_datagrams(sender, messages[:180], tap)
    send_datagrams(cluster.open_sender() if has_own_port else sender, [datagram], tap)
    send_datagrams(sender, messages[180:], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()


@pytest.mark.parametrize("datagram", [b"", b"ping\n"], ids=["empty", "text"])
def test_datagram_of_other_protocol_leaves_no_mark(cluster: Cluster, datagram: bytes) -> None:
    export_beside_datagram(cluster, datagram, has_own_port=True)
    assert_exact_and_complete(cluster)
    assert not cluster.get_defects()


@pytest.mark.parametrize(
    ("datagram", "has_own_port"),
    [(b"\xff" * 100, False), (b"\x00\x07" + bytes(74), True), (b"\x00\x00\x00\x05" + bytes(96), True)],
    ids=["exporter-port", "netflow-7", "sflow"],
)
def test_undecodable_export_is_counted(cluster: Cluster, datagram: bytes, has_own_port: bool) -> None:
    export_beside_datagram(cluster, datagram, has_own_port)
    cluster.publish_hours()
    assert "undecodable_sets" in cluster.get_defects()


def test_health_check_leaves_no_mark(cluster: Cluster) -> None:
    cluster.start_nodes()
    messages, tap = encode_messages(Exporter()), cluster.start_listener(protocol="tcp")
    with connect_exporter(cluster, tap) as connection, connect_exporter(cluster, tap) as check:
        connection.sendall(b"".join(messages[:180]))
        check.sendall(HEALTH_CHECK)
        assert check.recv(1) == b""
        connection.sendall(b"".join(messages[180:]))
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_exact_and_complete(cluster)
    assert not cluster.get_defects()
