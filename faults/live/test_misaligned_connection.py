"""IPFIX on a connection that begins within a message is lost input, and shows in `status`."""

from contextlib import suppress

import pytest

from flow_encoding import Exporter
from interval_checker import connect_exporter, encode_messages


@pytest.mark.parametrize("prefix", [b"\x00\x09", b""], ids=["control", "within-message"])
def test_connection_that_begins_within_message_is_counted(cluster, prefix):
    """A relay reconnects after forwarding a part of a message. In `control`, a wrong version precedes the rest."""
    cluster.start_nodes()
    tap = cluster.start_listener(protocol="tcp")
    content = b"".join(encode_messages(Exporter(), range(10)))
    with connect_exporter(cluster, tap) as connection, suppress(ConnectionError):
        # The first 20 bytes are the headers of the message and of its first set.
        connection.sendall(prefix + content[20:])
        connection.recv(1)
    cluster.wait_until_saved(tap)
    assert "undecodable_sets" in cluster.get_defects()
