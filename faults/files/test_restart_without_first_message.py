"""The silence before an exporter's restart is marked, also if the first message after it is lost."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import assert_measured_intervals_exact, encode_messages


@pytest.mark.parametrize("lost_count", [0, 1], ids=["control", "first-message-lost"])
def test_restart_at_new_file_is_marked(cluster: Cluster, lost_count: int) -> None:
    cluster.start_nodes()
    messages = encode_messages(Exporter(sequence=50_000), range(125))
    restarted_messages = encode_messages(Exporter(), range(144, 360))[lost_count:]
    for index, part in enumerate([messages[:30], messages[30:60], messages[60:], restarted_messages]):
        cluster.send_file(f"{index}.ipfix", b"".join(part))
    assert_measured_intervals_exact(cluster)
