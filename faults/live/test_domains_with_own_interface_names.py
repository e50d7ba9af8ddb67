"""Two domains that have always named one interface index differently cause no mark."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, MESSAGE_COUNT, assert_exact_and_complete, encode_messages
from test_router_maintenance import encode_interface_table

FIRST_NAME = b"Hu0/0/0/0"


@pytest.mark.parametrize("route", ["udp", "files"])
@pytest.mark.parametrize("second_name", [FIRST_NAME, b"Hu0/1/0/0"], ids=["control", "other-name"])
def test_unchanged_names_cause_no_mark(cluster, second_name, route):
    """Both domains export records throughout, and their interface table at the start."""
    cluster.start_nodes()
    domains = [(Exporter(domain=1), FIRST_NAME), (Exporter(domain=2), second_name)]
    datagrams, files = [], {}
    for index in range(MESSAGE_COUNT):
        for exporter, name in domains:
            messages = [encode_interface_table(exporter, index, {11: name})] if index == 0 else []
            fields = [(10, 4, 11), (14, 4, 1)]
            messages += encode_messages(exporter, [index], fields=fields, first_key=exporter.domain << 16)
            datagrams += messages
            files.setdefault(f"{exporter.domain}.ipfix", []).extend(messages)
    if route == "udp":
        cluster.export_datagrams(datagrams, "--interface", 11)
    else:
        paths = [cluster.write_file(name, b"".join(messages)) for name, messages in files.items()]
        cluster.run_tap("--interface", 11, *paths)
    assert_exact_and_complete(cluster, 2 * INTERVAL_BYTES)


@pytest.mark.parametrize("first_index", [0, 130], ids=["later-table", "later-domain"])
@pytest.mark.slow
def test_later_names_of_concurrent_domain_cause_no_mark(cluster, first_index):
    """The second domain exports from `first_index`, and names the interface in minute 21. Its records are filtered."""
    cluster.start_nodes()
    first, second = Exporter(domain=1), Exporter(domain=2)
    tap, sender = cluster.start_listener("--interface", 11), cluster.open_sender()
    datagrams = [encode_interface_table(first, 0, {11: FIRST_NAME})]
    for index in range(MESSAGE_COUNT):
        datagrams += encode_messages(first, [index], fields=[(10, 4, 11), (14, 4, 1)])
        if index == 130:
            datagrams.append(encode_interface_table(second, index, {11: b"Hu0/1/0/0"}))
        if index >= first_index:
            datagrams += encode_messages(second, [index], [first_index], fields=[(10, 4, 2), (14, 4, 1)])
        if index % 20 == 19:
            send_datagrams(sender, datagrams, tap)
            cluster.wait_until_saved(tap)
            datagrams = []
    tap.stop_process()
    assert_exact_and_complete(cluster)
