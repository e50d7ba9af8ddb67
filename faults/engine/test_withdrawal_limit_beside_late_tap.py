"""Withdrawals whose time has left retention do not count towards the limit of 1,000."""

import threading

import pytest

from cluster_driver import send_datagrams
from flow_encoding import DAY, INTERVAL, START, Exporter, build_flow, build_key, format_time
from known_support import expire_first_hours


@pytest.mark.slow
@pytest.mark.parametrize("has_late_records", [False, True], ids=["control", "steadily-late"])
def test_expired_withdrawals_are_not_limited(cluster, has_late_records):
    cluster.start_nodes()
    expire_first_hours(cluster)
    tap = cluster.start_listener() if has_late_records else None
    exporter, sender = Exporter(), cluster.open_sender()
    stop_event = threading.Event()

    def send_late_records():
        index = 0
        while has_late_records and not stop_event.is_set():
            index += 1
            send_datagrams(sender, [exporter.encode_records(build_flow(1000, build_key(index)))], tap, rate=20)

    thread = threading.Thread(target=send_late_records)
    thread.start()
    cluster.resources.callback(thread.join)
    cluster.resources.callback(stop_event.set)
    for index in range(1030):
        start = START - 10 * DAY + index * INTERVAL
        options = ["--from", format_time(start), "--to", format_time(start + INTERVAL), "--reason", f"ticket {index}"]
        cluster.run_command("records", "withdraw", "--tap", "a", *options, "--confirm")
