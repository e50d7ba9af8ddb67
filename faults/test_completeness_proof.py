"""The coordinator decides the marks of the proof for each version, also after faults of the cluster."""

import os
import signal
import time

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import HOUR, START, Exporter, build_flow, build_key, build_record, encode_csv, format_time
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_exact_and_complete,
    build_flows,
    encode_messages,
    get_export_time,
    list_samples,
)
from known_support import expire_first_hours, restore_backup

# From this message on, the second domain is silent.
SILENT_INDEX = 185
SILENT_MINUTES = [30, 35, 40, 45, 50, 55]


def list_partial_minutes(cluster: Cluster) -> list[int]:
    return [minute for minute, coverage, _ in list_samples(cluster) if coverage == "partial"]


def get_version(cluster: Cluster) -> int:
    return cluster.query_json("report", "--hour", START)[0]["version"]


def encode_small_domain(indexes: range) -> list[bytes]:
    messages = []
    for index in indexes:
        flow = build_flow(1, build_key(1 << 16 | index), START + 10 * index, 1)
        messages.append(
            Exporter(domain=2, sequence=900 + index).encode_records(flow, export_time=START + 10 * index + 2)
        )
    return messages


def send_silent_domain(cluster: Cluster) -> None:
    cluster.start_nodes()
    cluster.send_file("large.ipfix", b"".join(encode_messages(Exporter(sequence=5000))))
    cluster.send_file("small.ipfix", b"".join(encode_small_domain(range(SILENT_INDEX))))
    cluster.publish_hours()
    assert list_partial_minutes(cluster) == SILENT_MINUTES, cluster.get_tap_status()


def replace_leader(cluster: Cluster) -> None:
    leader = next(node["name"] for node in cluster.query_json("status")["nodes"] if node["role"] == "leader")
    index = int(leader.removeprefix("node-"))
    cluster.stop_node(index, signal.SIGKILL)
    cluster.wait_until(cluster.has_leader, "a new leader")
    cluster.start_node(index)


def restore_cluster(cluster: Cluster) -> None:
    cluster.run_command("backup", "backup.tar.gz")
    restore_backup(cluster)
    cluster.run_command("links", "confirm-restore", "a")


def expire_log(cluster: Cluster) -> None:
    expire_first_hours(cluster)
    replace_leader(cluster)


FAULTS = {"control": lambda _: None, "leader": replace_leader, "restore": restore_cluster, "retention": expire_log}


@pytest.mark.parametrize("fault", FAULTS)
def test_printed_command_lifts_marks_in_one_version(cluster: Cluster, fault: str) -> None:
    send_silent_domain(cluster)
    FAULTS[fault](cluster)
    cluster.wait_until(lambda: cluster.list_unproven("silence"), "the cause in the status")
    cluster.wait_until_published()
    assert list_partial_minutes(cluster) == SILENT_MINUTES
    assert "`splitpath exporters retire --link a /2`" in cluster.run_command("status").stdout
    version_count = len(cluster.query_json("versions", "list", "--hour", START))
    total_bytes = cluster.get_hourly_bytes()[START]
    cluster.run_command("exporters", "retire", "--link", "a", "/2")
    cluster.wait_until_published()
    assert list_partial_minutes(cluster) == []
    assert len(cluster.query_json("versions", "list", "--hour", START)) == version_count + 1
    assert cluster.get_hourly_bytes()[START] == total_bytes
    cluster.wait_until(lambda: not cluster.run_command("versions", "verify", check=False).returncode, "intact versions")


@pytest.mark.parametrize("fault", ["control", "leader", "retention"])
def test_late_file_brings_its_records_and_lifts_its_marks_in_one_version(cluster: Cluster, fault: str) -> None:
    send_silent_domain(cluster)
    FAULTS[fault](cluster)
    version = get_version(cluster)
    cluster.send_file("rest.ipfix", b"".join(encode_small_domain(range(SILENT_INDEX, MESSAGE_COUNT))))
    assert_exact_and_complete(cluster, INTERVAL_BYTES + 30)
    assert get_version(cluster) == version + 1


def test_retirement_at_a_later_time_keeps_the_marks_before_it(cluster: Cluster) -> None:
    send_silent_domain(cluster)
    result = cluster.run_command("exporters", "retire", "--link", "a", "/3", check=False)
    assert result.returncode and '"/2"' in result.stderr
    cluster.run_command("exporters", "retire", "--link", "a", "/2", "--at", format_time(START + 45 * 60))
    cluster.wait_until_published()
    assert list_partial_minutes(cluster) == [30, 35, 40]


@pytest.mark.parametrize("fault", ["control", "leader"])
def test_withdrawn_time_is_partial_until_each_domain_is_sent_again(cluster: Cluster, fault: str) -> None:
    cluster.start_nodes()
    large, small = encode_messages(Exporter(sequence=5000)), encode_small_domain(range(MESSAGE_COUNT))
    cluster.send_file("large.ipfix", b"".join(large))
    cluster.send_file("small.ipfix", b"".join(small))
    cluster.publish_hours()
    time_options = ["--from", START + 20 * 60, "--to", START + 30 * 60]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_options, "--reason", "test", "--confirm")
    cluster.wait_until_published()
    FAULTS[fault](cluster)
    cluster.send_file("large-part.ipfix", b"".join(large[120:180]))
    cluster.publish_hours()
    assert list_partial_minutes(cluster) == [20, 25] and cluster.list_unproven("withdrawn")
    cluster.send_file("small-part.ipfix", b"".join(small[120:180]))
    assert_exact_and_complete(cluster, INTERVAL_BYTES + 30)


def test_silent_stream_makes_version_1_partial_and_its_return_version_2_complete(cluster: Cluster) -> None:
    """The router is idle from minute 40 until after the hour has closed, and then sends only a template."""
    cluster.start_nodes()
    tap = cluster.start_listener(max_delay=int(time.time()) - START - HOUR - 15)
    exporter, sender = Exporter(sequence=5000), cluster.open_sender()
    send_datagrams(sender, encode_messages(exporter, range(240)), tap)
    cluster.wait_until(lambda: cluster.get_hourly_bytes().get(START) == 8 * INTERVAL_BYTES, "the hour", timeout=60)
    assert list_partial_minutes(cluster) == [35] and cluster.list_unproven("silence")
    version = get_version(cluster)
    template = exporter.build_template_set(256, build_flow(1))
    send_datagrams(sender, [exporter.encode_sets(template, export_time=START + 2 * HOUR)], tap)
    cluster.wait_until(lambda: not list_partial_minutes(cluster), "the mark to be lifted", timeout=60)
    assert get_version(cluster) == version + 1


def test_text_needs_no_proof(cluster: Cluster) -> None:
    cluster.start_nodes()
    records = [build_record(START + 300 * index, 1000, build_key(index), direction="in") for index in range(12)]
    cluster.send_file("flows.csv", encode_csv(records))
    assert_exact_and_complete(cluster, 1000)
    assert not cluster.list_unproven() and get_version(cluster) == 1


def test_proof_begins_after_the_input_of_the_previous_release(cluster: Cluster) -> None:
    """0.4.0 has saved the first hour but its first 10 minutes. Their late file has no successor with a range."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_4_BINARY") or pytest.skip("SPLITPATH_0_4_BINARY is not set")
    cluster.start_nodes()
    indexes = range(2 * MESSAGE_COUNT)
    messages = encode_messages(Exporter(sequence=5000), indexes, template_indexes=indexes)
    cluster.send_file("old.ipfix", b"".join(messages[60:MESSAGE_COUNT]))
    cluster.publish_hours(START + HOUR - 30)
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    assert "finish-upgrade" in cluster.run_command("exporters", "detect", "--link", "a", check=False).stderr
    cluster.wait_until(lambda: not cluster.run_command("nodes", "finish-upgrade", check=False).returncode, "upgrade")
    cluster.send_file("late.ipfix", b"".join(messages[:60]))
    cluster.send_file("new.ipfix", b"".join(messages[MESSAGE_COUNT:]))
    cluster.send_file("small.ipfix", b"".join(encode_small_domain(range(MESSAGE_COUNT, MESSAGE_COUNT + 20))))
    assert_exact_and_complete(cluster)
    assert [entry["exporter"] for entry in cluster.list_unproven()] == ["/2"]
    assert not cluster.is_complete(start=START + HOUR, end=START + 2 * HOUR)


@pytest.mark.parametrize("is_retired", [False, True], ids=["undeclared-gap", "retired"])
def test_files_around_input_of_previous_release_leave_no_mark(cluster: Cluster, is_retired: bool) -> None:
    """I10: 0.4.0 has saved the messages from minute 20 to minute 40, and the files have the others."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_4_BINARY") or pytest.skip("SPLITPATH_0_4_BINARY is not set")
    cluster.start_nodes()
    messages = encode_messages(Exporter(sequence=5000), template_indexes=range(MESSAGE_COUNT))
    cluster.send_file("old.ipfix", b"".join(messages[120:240]))
    cluster.publish_hours()
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    cluster.wait_until(lambda: not cluster.run_command("nodes", "finish-upgrade", check=False).returncode, "upgrade")
    cluster.send_file("first.ipfix", b"".join(messages[:120]))
    cluster.send_file("last.ipfix", b"".join(messages[240:]))
    if is_retired:
        cluster.run_command("exporters", "retire", "--link", "a", "/1", "--at", format_time(get_export_time(119)))
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("remedy", ["status", "detect"])
def test_two_meters_are_partial_until_one_command(cluster: Cluster, remedy: str) -> None:
    """The router meters each packet where it enters by the link, and where it leaves."""
    cluster.start_nodes()
    exporter, messages = Exporter(sequence=5000), []
    for index in range(MESSAGE_COUNT):
        flows = [flow for meter in (0, 1) for flow in build_flows(index, (10, 4, 11), (14, 4, 2), (61, 1, meter))]
        messages.append(exporter.encode_records(*flows, export_time=get_export_time(index)))
    tap = cluster.start_listener("--interface", 11)
    send_datagrams(cluster.open_sender(), messages, tap)
    cluster.wait_until_saved(tap)
    comment = f"{12 * INTERVAL_BYTES} by the ingress meter, {12 * INTERVAL_BYTES} by the egress meter"
    detect_command = ["exporters", "detect", "--link", "a"]
    cluster.wait_until(lambda: comment in cluster.run_command(*detect_command).stdout, "the meters' bytes")
    proposal_path = cluster.write_file("proposal.toml", cluster.run_command(*detect_command).stdout.encode())
    tap.stop_process()
    cluster.publish_hours()
    assert len(list_partial_minutes(cluster)) == 12
    if remedy == "status":
        cluster.run_remedy("meter")
    else:
        cluster.run_command("exporters", "set", "--link", "a", proposal_path)
    assert_exact_and_complete(cluster)
    assert get_version(cluster) == 2
