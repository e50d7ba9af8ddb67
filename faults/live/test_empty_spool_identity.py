"""A tap sends the input of a spool whose file `identity` has lost its content."""

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import Exporter
from interval_checker import assert_exact_and_complete, encode_messages


@pytest.mark.parametrize("content", [b"", bytes(19)], ids=["empty", "zeroed"])
def test_spool_with_empty_identity_is_sent(cluster: Cluster, content: bytes) -> None:
    cluster.start_nodes()
    messages, tap = encode_messages(Exporter()), cluster.start_listener()
    cluster.wait_until_saved(tap)
    cluster.stop_nodes()
    send_datagrams(cluster.open_sender(), messages[:180], tap)
    tap.stop_process()
    (cluster.directory / "spool-a" / "identity").write_bytes(content)
    cluster.start_nodes()
    cluster.export_datagrams(messages[180:])
    assert_exact_and_complete(cluster)
