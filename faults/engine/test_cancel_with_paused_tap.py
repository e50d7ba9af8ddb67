"""The pause of a live tap for `corrections cancel` stops no saving, and no record counts twice."""

import signal
import subprocess
import time

import pytest

from cluster_driver import Cluster, LiveTap, poll_until, send_datagrams
from configured_cluster import start_configured_nodes
from disk_faults import BASE_GROUP_ID, NodeGroup
from flow_encoding import START, Exporter, build_data_set, build_flow
from test_cancelled_withdrawal import (
    INPUT_BYTES,
    IPFIX_RECORDS,
    LAST_INTERVAL,
    LEDGER_DELAY,
    cancel_correction,
    query_last_interval,
    withdraw_hour,
)
from test_partial_partitions import drop_packets  # noqa: F401

pytestmark = pytest.mark.slow


def start_cluster(cluster: Cluster, node_count: int = 3) -> dict[str, subprocess.Popen[bytes]]:
    nodes = start_configured_nodes(cluster, ["link01", "link02"], node_count=node_count, thread_count=1)
    cluster.send_generated_trace(START, LAST_INTERVAL, "--rate", 1000, "--duration", "50m")
    cluster.publish_hours(timeout=90)
    return nodes


@pytest.mark.parametrize("has_template", [True, False], ids=["control", "awaiting_template"])
def test_undecoded_replacement_counts_once(cluster: Cluster, has_template: bool) -> None:
    """The tap receives the replacement before the command starts, and its template after the command has ended."""
    start_cluster(cluster)
    tap = cluster.start_listener(name="link01", max_delay=60)
    exporter, sender = Exporter(), cluster.open_sender()

    def export_sets(*sets) -> None:
        send_datagrams(sender, [exporter.encode_sets(*sets, export_time=int(time.time()))], tap)

    export_sets(exporter.build_template_set(256, IPFIX_RECORDS[0]), build_data_set(256, *IPFIX_RECORDS))
    cluster.wait_until_saved(tap)
    cluster.wait_until_published()
    withdraw_hour(cluster, "link01", "ticket-1")
    time.sleep(LEDGER_DELAY)
    template_set = exporter.build_template_set(257, IPFIX_RECORDS[0])
    export_sets(*[template_set] * has_template, build_data_set(257, *IPFIX_RECORDS))
    cancel_correction(cluster)
    export_sets(template_set)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.wait_until_published()

    byte_count, is_complete = query_last_interval(cluster, "link01")
    assert byte_count == INPUT_BYTES or not is_complete


@pytest.mark.parametrize("is_cancelled", [False, True], ids=["control", "cancelled"])
def test_tap_saves_without_leader(drop_packets, cluster: Cluster, is_cancelled: bool) -> None:  # noqa: F811
    """The nodes lose contact with each other, while a paused node delays the command. The tap reaches all of them."""
    nodes = NodeGroup(cluster, "link01", "link02")
    cluster.send_generated_trace(START, LAST_INTERVAL, "--rate", 1000, "--duration", "50m")
    cluster.publish_hours(timeout=90)
    tap = cluster.start_listener(name="link01", max_delay=60, SPLITPATH_LOG="warn,splitpath_tap::sender=debug")
    cluster.wait_until_saved(tap)
    follower = nodes.processes[max(nodes.list_nodes("voter"))]

    def count_saved_batches() -> int:
        return cluster.tap_log_path.read_text().count("saved a batch")

    withdraw_hour(cluster, "link01", "ticket-1")
    follower.send_signal(signal.SIGSTOP)
    if is_cancelled:
        cluster.start_process("corrections", "cancel")
    time.sleep(1.5)
    for index in nodes.indexes:
        drop_packets(f"meta skgid {BASE_GROUP_ID + index} tcp dport {set(map(nodes.get_port, nodes.indexes))}")
    follower.send_signal(signal.SIGCONT)
    time.sleep(15)

    batch_count = count_saved_batches()
    now = int(time.time())
    datagram = Exporter().encode_records(build_flow(1000, start=now - 10), export_time=now)
    send_datagrams(cluster.open_sender(), [datagram], tap)
    assert poll_until(lambda: count_saved_batches() > batch_count, 30)


@pytest.mark.parametrize("takeover_wait", [8, 0], ids=["control", "before_takeover"])
def test_replacement_in_standby_counts_once(cluster: Cluster, takeover_wait: int) -> None:
    """The active tap stops, and its standby receives the replacement before the command starts."""
    start_cluster(cluster)
    tap = cluster.start_listener(name="link01", max_delay=60)
    cluster.wait_until_saved(tap)
    standby = cluster.start_listener("--standby", name="link01", max_delay=60, spool_directory="standby")
    exporter, sender = Exporter(), cluster.open_sender()

    def export_records(*taps: LiveTap) -> None:
        send_datagrams(sender, [exporter.encode_records(*IPFIX_RECORDS, export_time=int(time.time()))], *taps)

    export_records(tap, standby)
    cluster.wait_until_saved(tap)
    cluster.wait_until_published()
    withdraw_hour(cluster, "link01", "ticket-1")
    tap.stop_process()
    export_records(standby)
    time.sleep(takeover_wait)
    cancel_correction(cluster)
    cluster.wait_until_saved(standby)
    standby.stop_process()
    cluster.wait_until_published()

    byte_count, is_complete = query_last_interval(cluster, "link01")
    assert byte_count == INPUT_BYTES or not is_complete


def test_cancellation_succeeds_beside_watching_tap(cluster: Cluster) -> None:
    start_cluster(cluster)
    tap = cluster.start_tap("--watch", "watched", name="link01")
    time.sleep(3)
    for index in range(3):
        withdraw_hour(cluster, "link01", f"ticket-{index}")
        assert cancel_correction(cluster).returncode == 0
    cluster.assert_running(tap)
