"""Late and resent files get the rates that another domain has announced."""

from collections import Counter

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import (
    INTERVAL_BYTES,
    assert_measured_intervals_exact,
    encode_messages,
    get_export_time,
    list_samples,
)


def write_files(cluster: Cluster) -> list[str]:
    """Domain 0 announces 1:10 at the start of file 0, and 1:40 at the start of file 3, which is minute 30."""
    messages, process = (
        encode_messages(Exporter(sequence=5000), fields=[(10, 4, 11), (14, 4, 12)]),
        Exporter(domain=0, sequence=77),
    )
    for index, rate in ((0, 10), (180, 40)):
        options, export_time = [(144, 4, 1), (34, 4, rate)], get_export_time(index)
        announcement = process.encode_records(options, template_id=300, scope_count=1, export_time=export_time)
        messages[index] = announcement + messages[index]
    return [cluster.write_file(f"{index}.ipfix", b"".join(messages[60 * index :][:60])) for index in range(6)]


@pytest.mark.parametrize("order", ["012345", "052341"], ids=["control", "late-files"])
def test_rate_at_start_of_late_file_is_applied_or_marked(cluster: Cluster, order: str) -> None:
    cluster.start_nodes()
    names = write_files(cluster)
    for index in map(int, order):
        cluster.run_tap(names[index])
    expected_bytes = Counter({minute: INTERVAL_BYTES * (10 if minute < 30 else 40) for minute in range(0, 60, 5)})
    assert_measured_intervals_exact(cluster, expected_bytes)


@pytest.mark.parametrize("mappings", [[], ["--interface=12=b"]], ids=["control", "added-link"])
def test_repeated_command_marks_nothing(cluster: Cluster, mappings: list[str]) -> None:
    cluster.start_nodes("a", "b")
    names = write_files(cluster)
    cluster.run_tap("--interface=11", *names)
    cluster.run_tap("--interface=11", *mappings, *names, check=False)
    cluster.publish_hours()
    assert cluster.is_complete(), list_samples(cluster)
