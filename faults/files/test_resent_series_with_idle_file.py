"""A complete IPFIX series that is sent again has no gap at a file without flow records."""

import pytest

from cluster_driver import Cluster
from flow_encoding import INTERVAL, START, Exporter
from interval_checker import encode_messages, list_samples

MESSAGES_PER_FILE = 30
IDLE_INDEX = 6


@pytest.mark.parametrize("resent_indexes", [range(12), range(4, 9)], ids=["all-files", "withdrawn-files"])
@pytest.mark.parametrize("idle_message_count", [0, 1], ids=["only-options", "control"])
def test_resent_series_has_no_gap(cluster: Cluster, idle_message_count: int, resent_indexes: range) -> None:
    """Each file begins with an options record. File IDLE_INDEX has `idle_message_count` messages with flows."""
    exporter, names = Exporter(sequence=1000), []
    for index in range(12):
        options = [(144, 4, 1), (36, 2, 60)]
        content = exporter.encode_records(options, template_id=300, scope_count=1, export_time=START + index * INTERVAL)
        indexes = range(index * MESSAGES_PER_FILE, (index + 1) * MESSAGES_PER_FILE)
        content += b"".join(encode_messages(exporter, indexes[: idle_message_count if index == IDLE_INDEX else None]))
        names.append(cluster.write_file(f"{index:02}.ipfix", content))
    cluster.start_nodes()
    cluster.run_tap(*names)
    cluster.publish_hours()
    expected = list_samples(cluster)
    time_range = ["--from", START + 4 * INTERVAL, "--to", START + 9 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    result = cluster.run_tap(*(names[index] for index in resent_indexes))
    cluster.publish_hours()
    assert list_samples(cluster) == expected, result.stderr
