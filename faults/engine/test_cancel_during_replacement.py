"""No record counts twice if a live tap receives it again while `corrections cancel` runs.

The withdrawn records are those of a file, so their live copies must count once even if they follow the cancellation.
"""

import signal
import threading
import time

import pytest

from cluster_driver import Cluster, send_datagrams
from configured_cluster import find_leader, start_configured_nodes
from flow_encoding import HOUR, START, Exporter
from test_cancelled_withdrawal import (
    CSV_CONTENT,
    INPUT_BYTES,
    IPFIX_RECORDS,
    LAST_INTERVAL,
    cancel_correction,
    query_last_interval,
)


@pytest.mark.slow
@pytest.mark.parametrize("export_delay", [3.4, 4])
@pytest.mark.parametrize("is_paused", [pytest.param(False, id="control"), pytest.param(True, id="paused")])
def test_replacement_during_cancellation_counts_once(cluster: Cluster, is_paused: bool, export_delay: float) -> None:
    nodes = start_configured_nodes(cluster, ["link01", "link02"], thread_count=1)
    cluster.send_generated_trace(START, LAST_INTERVAL, "--rate", 600, "--duration", "50m")
    cluster.send_file("input.csv", CSV_CONTENT, name="link01")
    cluster.publish_hours()
    tap = cluster.start_listener(name="link01", max_delay=60)
    exporter, sender = Exporter(), cluster.open_sender()

    def export_records() -> None:
        send_datagrams(sender, [exporter.encode_records(*IPFIX_RECORDS, export_time=int(time.time()))], tap)

    cluster.wait_until_saved(tap)
    cluster.wait_until_published()
    follower = nodes[max(set(nodes) - {find_leader(cluster)})]
    time_range = ["--from", START, "--to", START + HOUR]
    cluster.run_command("records", "withdraw", "--tap", "link01", *time_range, "--reason", "ticket-1", "--confirm")
    if is_paused:
        follower.send_signal(signal.SIGSTOP)

    timer = threading.Timer(export_delay, export_records)
    timer.start()
    started_at = time.monotonic()
    cancel_correction(cluster)
    print(f"the cancellation took {time.monotonic() - started_at:.1f} s")
    timer.join()
    follower.send_signal(signal.SIGCONT)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.wait_until_published()

    byte_count, is_complete = query_last_interval(cluster, "link01")
    assert byte_count == INPUT_BYTES or not is_complete
