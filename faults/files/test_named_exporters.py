"""I4: routers with one domain id share no decoding state if `--exporter` names them."""

import subprocess

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, Exporter, Field, build_key, build_key_fields, build_time_fields
from interval_checker import INTERVAL_BYTES, MESSAGE_COUNT, assert_exact_and_complete, encode_messages

ADDRESSES = ["192.0.2.1", "192.0.2.2"]
ROUTES = pytest.mark.parametrize("route", ["file", "pipe"])


def send_alternately(cluster: Cluster, route: str, messages_by_router: list[list[bytes]]) -> None:
    """Sends the first half of each router's messages, and then the second half."""
    for part in range(2):
        for address, messages in zip(ADDRESSES, messages_by_router, strict=True):
            middle = len(messages) // 2
            content = b"".join(messages[middle:] if part else messages[:middle])
            if route == "file":
                cluster.send_file(f"{address}-{part}.ipfix", content, "--exporter", address)
            else:
                options = ["--exporter", address, "--spool-dir", "spool-a", "--max-delay", "1d", "--stdin"]
                command = [cluster.binary, "tap", "--name", "a", *options]
                subprocess.run(command, cwd=cluster.directory, env=cluster.environment, input=content, check=True)


@ROUTES
@pytest.mark.parametrize("first_sequence", [0, 500], ids=["equal-numbers", "near-numbers"])
def test_sampling_rate_applies_only_to_its_router(cluster: Cluster, route: str, first_sequence: int) -> None:
    cluster.start_nodes()
    sampled = Exporter(sequence=first_sequence)
    options: list[Field] = [(149, 4, 1), (34, 4, 100)]
    announcement = sampled.encode_records(options, template_id=300, scope_count=1, export_time=START)
    unsampled_messages = encode_messages(Exporter(sequence=1), first_key=MESSAGE_COUNT << 8)
    send_alternately(cluster, route, [[announcement, *encode_messages(sampled)], unsampled_messages])
    assert_exact_and_complete(cluster, 101 * INTERVAL_BYTES)


@ROUTES
def test_running_totals_of_one_flow_count_for_each_router(cluster: Cluster, route: str) -> None:
    """The routers share the packets of one flow, and both have seen its first millisecond."""
    cluster.start_nodes()
    cluster.declare_exporter(active_timeout="1m")

    def encode_totals(bytes_per_second: int, first_age: int) -> list[bytes]:
        exporter = Exporter()
        return [
            exporter.encode_records(
                [
                    *build_key_fields(build_key(0)),
                    *build_time_fields(START, START + age),
                    (85, 8, bytes_per_second * age),
                    (86, 8, age),
                ],
                export_time=START + age,
            )
            for age in [*range(first_age, HOUR, 60), HOUR]
        ]

    send_alternately(cluster, route, [encode_totals(1000, 60), encode_totals(300, 40)])
    assert_exact_and_complete(cluster, 300 * 1300)
