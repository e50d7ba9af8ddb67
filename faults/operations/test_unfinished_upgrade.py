"""Until `nodes finish-upgrade` a tap marks what its evidence leaves unproven. Then the coordinator gets it."""

import os

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import START, Exporter, build_key, build_key_fields, build_time_fields
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    build_flows,
    encode_messages,
    get_export_time,
    list_samples,
)


def start_previous_release(cluster: Cluster) -> str:
    """Returns the current program, for `upgrade_nodes`."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_4_BINARY") or pytest.skip("SPLITPATH_0_4_BINARY is not set")
    cluster.start_nodes()
    return current_binary


def upgrade_nodes(cluster: Cluster, current_binary: str) -> None:
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()


def finish_upgrade(cluster: Cluster) -> None:
    cluster.wait_until(lambda: not cluster.run_command("nodes", "finish-upgrade", check=False).returncode, "upgrade")


def list_partial_minutes(cluster: Cluster) -> list[int]:
    cluster.publish_hours()
    return [minute for minute, coverage, _ in list_samples(cluster) if coverage == "partial"]


def test_rerouted_running_total_is_marked(cluster: Cluster) -> None:
    """A flow's ingress interface changes after minute 30, so its next total counts from the start."""
    upgrade_nodes(cluster, start_previous_release(cluster))
    exporter, messages = Exporter(), []
    for minute in range(1, 61):
        end = START + 60 * minute
        fields = [*build_key_fields(build_key(0)), *build_time_fields(START, end), (136, 1, 2), (148, 8, 77)]
        fields += [(85, 8, 120_000 * minute), (86, 8, 100 * minute), (10, 4, 11 if minute <= 30 else 12)]
        messages.append(exporter.encode_records(fields, export_time=end + 1))
    cluster.export_datagrams(messages)
    assert_measured_intervals_exact(cluster, 600_000)


def test_declaration_lifts_the_marks_of_the_unfinished_upgrade(cluster: Cluster) -> None:
    """The router meters each packet twice. The tap has stopped before the upgrade is finished."""
    upgrade_nodes(cluster, start_previous_release(cluster))
    exporter, messages = Exporter(sequence=5000), []
    for index in range(MESSAGE_COUNT):
        flows = [flow for meter in (0, 1) for flow in build_flows(index, (10, 4, 11), (14, 4, 2), (61, 1, meter))]
        messages.append(exporter.encode_records(*flows, export_time=get_export_time(index)))
    cluster.export_datagrams(messages, "--interface", 11)
    assert len(list_partial_minutes(cluster)) == 12
    finish_upgrade(cluster)
    assert len(list_partial_minutes(cluster)) == 12
    cluster.run_remedy("meter")
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("is_filled_before_upgrade", [True, False])
def test_missing_file_is_marked_until_it_is_sent(cluster: Cluster, is_filled_before_upgrade: bool) -> None:
    upgrade_nodes(cluster, start_previous_release(cluster))
    messages = encode_messages(Exporter(sequence=5000))
    cluster.send_file("third.ipfix", b"".join(messages[240:]))
    cluster.send_file("first.ipfix", b"".join(messages[:132]))
    assert list_partial_minutes(cluster) == [20, 40]
    if not is_filled_before_upgrade:
        finish_upgrade(cluster)
        assert list_partial_minutes(cluster) == [20, 40]
        assert cluster.list_unproven("gap")
    cluster.send_file("second.ipfix", b"".join(messages[132:240]))
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("is_upgrade_finished", [False, True], ids=["version-4", "version-5"])
@pytest.mark.parametrize("has_failed", [True, False], ids=["failed", "control"])
def test_router_that_fails_at_the_upgrade_is_marked(
    cluster: Cluster, is_upgrade_finished: bool, has_failed: bool
) -> None:
    """Only the tap of 0.4.0 has had messages of the second domain."""
    current_binary = start_previous_release(cluster)
    sender = cluster.open_sender()
    first, second = (encode_messages(Exporter(domain=domain), first_key=domain << 16) for domain in (1, 2))

    def export_messages(*messages: list[bytes]) -> None:
        tap = cluster.start_listener()
        send_datagrams(sender, [message for pair in zip(*messages, strict=True) for message in pair], tap)
        cluster.wait_until_saved(tap)
        tap.stop_process()

    export_messages(first[:195], second[:195])
    upgrade_nodes(cluster, current_binary)
    if is_upgrade_finished:
        finish_upgrade(cluster)
    export_messages(first[195:], *([] if has_failed else [second[195:]]))
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)
    assert list_partial_minutes(cluster) == ([30, 35, 40, 45, 50, 55] if has_failed else [])
