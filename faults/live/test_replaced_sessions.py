"""Sessions that their exporter has left do not keep new ones out."""

import socket

import pytest

from cluster_driver import send_datagrams
from flow_encoding import INTERVAL, START, Exporter, build_flow, build_key


def assert_saved_bytes(cluster, tap, expected_bytes):
    __tracebackhide__ = True
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == expected_bytes, cluster.get_defects()


@pytest.mark.parametrize("domain_count", [200, 300], ids=["control", "300-domains"])
def test_domains_are_decoded_after_exporter_restart(cluster, domain_count):
    """The exporter restarts at minute 20, with a new source port. No datagram is lost."""
    cluster.start_nodes()
    tap = cluster.start_listener()
    for interval_indexes, sequence in [(range(4), 5000), (range(4, 12), 0)]:
        sender = cluster.open_sender()
        exporters = [Exporter(domain=domain, sequence=sequence) for domain in range(domain_count)]
        for index in interval_indexes:
            start = START + index * INTERVAL + 100
            datagrams = [
                exporter.encode_records(build_flow(1000, build_key(exporter.domain), start, 1), export_time=start + 2)
                for exporter in exporters
            ]
            send_datagrams(sender, datagrams, tap, rate=1000)
    assert_saved_bytes(cluster, tap, 12 * domain_count * 1000)


@pytest.mark.parametrize("port_count", [1, 720], ids=["control", "new-port-per-datagram"])
def test_constant_sequence_is_decoded_behind_proxy(cluster, port_count):
    """One exporter has its template and the sequence number 0 in every message, and a proxy changes its source port."""
    cluster.start_nodes()
    tap = cluster.start_listener()
    senders = [cluster.resources.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(port_count)]
    for index in range(720):
        start = START + 5 * index
        datagram = Exporter().encode_records(build_flow(1000, build_key(index), start, 1), export_time=start + 2)
        send_datagrams(senders[index % port_count], [datagram], tap)
    assert_saved_bytes(cluster, tap, 720_000)
