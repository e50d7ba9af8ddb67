"""A file that begins at sequence number 0 marks no interval whose messages have all arrived."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, assert_exact_and_complete, encode_messages, list_samples


@pytest.mark.parametrize("order", [[0, 1, 2, 3], [0, 1, 3, 2]], ids=["control", "late-file"])
def test_late_file_before_restart_is_measured(cluster: Cluster, order: list[int]) -> None:
    """The exporter restarts at minute 52. File 2 has the minutes 10 to 52."""
    cluster.start_nodes()
    messages = encode_messages(Exporter(), range(312))
    files = [messages[:30], messages[30:60], messages[60:], encode_messages(Exporter(), range(312, 360))]
    for index in order:
        cluster.send_file(f"{index}.ipfix", b"".join(files[index]))
    cluster.publish_hours()
    assert list_samples(cluster)[:9] == [(minute, "measured", INTERVAL_BYTES) for minute in range(0, 45, 5)]


@pytest.mark.parametrize("domain", [2, 1], ids=["control", "same-domain"])
def test_files_numbered_from_zero_beside_continuous_files_are_complete(cluster: Cluster, domain: int) -> None:
    """One exporter continues its numbers from file to file. The other one begins each file at 0."""
    cluster.start_nodes()
    continuous = Exporter(sequence=5_000_000)
    for first_index in range(0, 360, 60):
        indexes = range(first_index, first_index + 60)
        messages = encode_messages(Exporter(domain=domain), indexes, first_key=100_000)
        cluster.send_file(f"{first_index}-a.ipfix", b"".join(messages))
        cluster.send_file(f"{first_index}-b.ipfix", b"".join(encode_messages(continuous, indexes)))
    assert_exact_and_complete(cluster, 2 * INTERVAL_BYTES)
