"""Open bugs of upgrades, restores, corrections and storage. Each case asserts the right behaviour."""

import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from billing_support import get_bill
from cluster_driver import FAILURE_DETECTION_DELAY, RULES, is_port_bound, poll_until, send_datagrams
from disk_faults import NodeGroup
from flow_encoding import (
    HOUR,
    INTERVAL,
    REPLY,
    REQUEST,
    START,
    Exporter,
    Key,
    build_flow,
    build_record,
    build_records,
    encode_csv,
    format_time,
)
from known_support import assert_exact, assert_exact_or_marked, expire_first_hours, restore_backup
from test_cancelled_withdrawal import (
    start_cluster,
    withdraw_hour,
)
from test_known_retention import get_report, get_row_bytes
from test_upgraded_corrections import build_connection
from test_upgraded_history import start_release, upgrade_nodes


def start_unfinished_upgrade(cluster, *tap_names):
    """Creates a cluster with 0.2.0, and restarts it with the current release, without `nodes finish-upgrade`."""
    current_binary = cluster.binary
    start_release(cluster, "SPLITPATH_0_2_BINARY", *tap_names)
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()


def test_reclassification_is_exact_after_indirect_upgrade(cluster):
    """0.1.0 joins two connections that share a key, and 0.3.0 converts its cluster."""
    start_release(cluster, "SPLITPATH_0_1_BINARY")
    records = build_connection(START, REQUEST, "video.example", 1000)
    records += build_connection(START + 100, REQUEST, "meeting.example", 20_000)
    records += build_connection(START, Key(dst_port=8443), "meeting.example", 500_000)
    cluster.send_file("flows.csv", encode_csv(records))
    cluster.publish_hours(START + HOUR)
    cluster.stop_nodes()
    start_release(cluster, "SPLITPATH_0_3_BINARY")
    cluster.run_command("nodes", "finish-upgrade")
    cluster.publish_hours(START + 2 * HOUR)
    upgrade_nodes(cluster)
    cluster.write_file("web.toml", ('[[rule]]\nlabel = "web"\nserver_port = [443]\n' + RULES).encode())
    cluster.run_command("rules", "reclassify", "--from", format_time(START), "web.toml")
    cluster.wait_until_published()
    assert cluster.get_label_bytes() == {"web": 21_000, "conferencing": 500_000}


def test_third_hour_of_unjoined_flow_is_joined_or_has_note(cluster):
    """The replies of one flow span three hours. Its request arrives past retention."""
    cluster.start_nodes("a", "b")
    starts = range(START + HOUR - INTERVAL, START + 2 * HOUR + INTERVAL, INTERVAL)
    cluster.send_file("replies.csv", encode_csv([build_record(start, 900, REPLY, INTERVAL - 1) for start in starts]))
    cluster.publish_hours()
    expire_first_hours(cluster)
    cluster.send_file("request.csv", encode_csv([build_record(starts[0], 100, server_name="video.example")]), name="b")
    cluster.wait_until(lambda: cluster.get_hourly_bytes()[START] == 1000, "the correction")
    cluster.wait_until_published()
    report = get_report(cluster, START + 2 * HOUR)
    hour_options = ["--from", START + 2 * HOUR, "--to", START + 3 * HOUR]
    for command in (["traffic", "--group-by", "label"], ["statement"]):
        notes = cluster.query_json(*command, *hour_options)["range"]["notes"]
        assert get_row_bytes(report, "video") == 900 or any("past retention" in note for note in notes)
    assert not cluster.query_json("traffic", "--group-by", "link", *hour_options)["range"]["notes"]


@pytest.mark.parametrize("assert_result", [assert_exact, assert_exact_or_marked], ids=["exact", "exact-or-marked"])
def test_new_spooled_record_counts_after_restore_of_first_release(cluster, assert_result):
    """A late record of an hour in a 0.1.0 backup is spooled while all nodes are down."""
    current_binary = cluster.binary
    start_release(cluster, "SPLITPATH_0_1_BINARY")
    tap = cluster.start_listener(max_delay=int(time.time()) - START - 2 * HOUR)
    sender, exporter = cluster.open_sender(), Exporter()
    send_datagrams(sender, exporter.encode_stream(120), tap)
    cluster.wait_until(lambda: cluster.get_total_bytes() == 120_000, "the report")
    time.sleep(FAILURE_DETECTION_DELAY)
    cluster.stop_nodes()
    for name in ("control", "reports"):
        shutil.copytree(cluster.data_directory / "node-1" / name, cluster.directory / "backup" / name)
    shutil.make_archive(str(cluster.directory / "backup"), "gztar", cluster.directory / "backup")
    datagram = exporter.encode_records(build_flow(500), export_time=START + HOUR)
    send_datagrams(sender, [datagram], tap)
    time.sleep(2)
    tap.stop_process(signal.SIGKILL)
    cluster.start_nodes()
    cluster.binary = current_binary
    restore_backup(cluster)
    tap = cluster.start_listener(port=tap.port, max_delay=tap.max_delay)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert_result(cluster, 120_500)


def test_node_starts_with_damaged_version_byte_and_checksum(cluster):
    """Offset 7 of the identity file is its version byte, and offset 8 is within its checksum."""
    cluster.start_nodes()
    cluster.stop_node(3)
    path = cluster.data_directory / "node-3/control/identity"
    content = bytearray(path.read_bytes())
    content[7] ^= 0xFF
    content[8] ^= 0xFF
    path.write_bytes(content)
    process = cluster.start_process("node", "--config", "cluster/node-3.toml")
    time.sleep(5)
    is_listening = process.poll() is None and is_port_bound(cluster.base_port + 8, "tcp")
    assert is_listening, (cluster.directory / "node.log").read_text()


def test_new_file_is_saved_while_holders_of_unpublished_file_are_down(cluster):
    """node-4 and node-5 hold the batch of an unpublished hour. Its file is delivered again, before a new file."""
    cluster.start_nodes(node_count=5)
    content = encode_csv(build_records(range(120), 1000))
    cluster.send_file("first.csv", content, "--home-node", "node-4")
    for index in (4, 5):
        cluster.stop_node(index, signal.SIGKILL)
    cluster.add_watched_file("1.csv", content, age=120)
    path = cluster.add_watched_file("2.csv", encode_csv(build_records(range(120), 1000, START + 2 * HOUR)))
    cluster.start_tap("--watch", "watched", "--home-node", "node-1")
    assert poll_until(lambda: not path.exists(), 30), cluster.tap_log_path.read_text()


def test_verification_exits_beside_hung_disk(cluster):
    """A follower's reads of reports hang. Any exit status passes."""
    nodes = NodeGroup(cluster, "a")
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours()
    cluster.wait_until(lambda: not cluster.run_command("versions", "verify", check=False).returncode, "all copies")
    nodes.set_disk_fault(max(nodes.list_nodes("voter")), "hung", "reports")
    process = cluster.start_process("versions", "verify")
    assert poll_until(lambda: process.poll() is not None, 40), "`versions verify` did not exit within 40 s"


@pytest.mark.parametrize("is_published", [False, True], ids=["open-hour", "published-hour"])
def test_release_keeps_lost_mark_during_upgrade(cluster, is_published):
    """A live tap rejects a record before its watermark. The batches from then on are destroyed on all nodes."""
    start_unfinished_upgrade(cluster, "a", "b")
    if is_published:
        cluster.publish_hours(START + HOUR)
    pattern = "node-?/storage/log/*.segment"
    command = [cluster.binary, "tap", "--name", "a", "--stdin", "--spool-dir", "spool-a", "--max-delay", "10m"]
    with subprocess.Popen(command, cwd=cluster.directory, env=cluster.environment, stdin=subprocess.PIPE) as tap:
        tap.stdin.write(encode_csv(build_records(range(120), 1000)))
        tap.stdin.flush()
        time.sleep(5)
        lengths = {path: path.stat().st_size for path in cluster.data_directory.glob(pattern)}
        tap.communicate(encode_csv([build_record(START + 600, "5.000.000")]), timeout=60)
    for index in (1, 2, 3):
        cluster.stop_node(index, signal.SIGKILL)
    for path in cluster.data_directory.glob(pattern):
        os.truncate(path, lengths.get(path, 0))
    cluster.start_nodes()
    cluster.release_lost_data()
    cluster.publish_hours()
    assert not cluster.is_complete(start=START + 600, end=START + 900)


def test_adjustment_omits_reason_of_other_link_in_same_version(cluster):
    """Two withdrawals are submitted during a reclassification of a few seconds, so one version has both."""
    start_cluster(cluster)
    cluster.publish_hours()
    month = format_time(START)[:7]
    cluster.run_command("contracts", "set", "link01", "--currency", "USD", "--price", "1")
    cluster.run_command("bills", "issue", "link01", "--month", month, "--allow-incomplete")
    cluster.write_file("new.toml", b'[[rule]]\nlabel = "new"\n')
    cluster.run_command("rules", "reclassify", "--from", format_time(START), "new.toml")
    withdraw_hour(cluster, "link02", "ticket-2")
    withdraw_hour(cluster, "link01", "ticket-1")
    cluster.wait_until_published()
    [change] = get_bill(cluster, month, "link01")["adjustments"][0]["sample_changes"]
    assert "ticket-2" not in change["reason"]


def test_concurrent_tap_and_group_never_share_name_during_upgrade(cluster):
    start_unfinished_upgrade(cluster)
    with ThreadPoolExecutor() as executor:
        for index in range(40):
            name = f"peer{index}"
            commands = [("links", "set-group", name, "a"), ("taps", "add", name, "--from", format_time(START))]
            results = list(executor.map(lambda command: cluster.run_command(*command, check=False), commands))
            assert [result.returncode for result in results].count(0) == 1, results
