"""Two domains that have always named one interface index differently cause no mark (COV-9, COV-13)."""

import pytest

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
