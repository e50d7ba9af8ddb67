"""The file series of two routers with one domain id are marked exactly if a file is missing."""

import pytest

from cluster_driver import Cluster
from flow_encoding import INTERVAL, START, Exporter
from interval_checker import INTERVAL_BYTES, assert_exact_and_complete, assert_measured_intervals_exact, encode_messages

MESSAGES_PER_FILE = 30


def write_files(cluster: Cluster, *exporters: Exporter, message_count: int = MESSAGES_PER_FILE) -> list[str]:
    """Returns the names in order of time."""
    names = []
    for router_index, exporter in enumerate(exporters):
        messages = encode_messages(exporter, first_key=router_index * 100_000)
        for index in range(0, len(messages), message_count):
            content = b"".join(messages[index : index + message_count])
            names.append(cluster.write_file(f"{index:03}-router{router_index}.ipfix", content))
    return sorted(names)


@pytest.mark.parametrize("sequence", [1207, 10**9], ids=["near-numbers", "control"])
def test_missing_file_is_marked(cluster: Cluster, sequence: int) -> None:
    names = write_files(cluster, Exporter(sequence=1000), Exporter(sequence=sequence))
    names.remove("180-router1.ipfix")
    cluster.start_nodes()
    cluster.run_tap(*names)
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)


@pytest.mark.parametrize("domain", [1, 2], ids=["equal-domain-ids", "control"])
@pytest.mark.parametrize("message_count", [30, 90], ids=["5-minute-files", "15-minute-files"])
def test_resent_files_leave_no_mark(cluster: Cluster, domain: int, message_count: int) -> None:
    exporters = Exporter(sequence=1000), Exporter(domain=domain, sequence=10**9)
    names = write_files(cluster, *exporters, message_count=message_count)
    cluster.start_nodes()
    cluster.run_tap(*names)
    assert_exact_and_complete(cluster, 2 * INTERVAL_BYTES)
    time_range = ["--from", START + 4 * INTERVAL, "--to", START + 7 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap(*names)
    assert_exact_and_complete(cluster, 2 * INTERVAL_BYTES)


def test_router_that_is_not_sent_again_is_marked(cluster: Cluster) -> None:
    names = write_files(cluster, Exporter(sequence=1000), Exporter(sequence=10**9))
    cluster.start_nodes()
    cluster.run_tap(*names)
    time_range = ["--from", START + 7 * INTERVAL, "--to", START + 12 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap(*(name for name in names if "router0" in name or name < "210"))
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)
