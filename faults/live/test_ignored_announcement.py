"""`--field ignore=34` ends a sampling rate that the tap has already learned."""

from collections import Counter

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, encode_messages, get_export_time


@pytest.mark.parametrize("case", ["control", "udp", "files"])
def test_ignored_announcement_no_longer_scales(cluster: Cluster, case: str) -> None:
    """The exporter scales its own counters, and announces 1 in 100 every minute. `control` always has the option."""
    cluster.start_nodes()
    exporter, sender = Exporter(), cluster.open_sender()
    for minutes in (range(30), range(30, 60)):
        messages = []
        for minute in minutes:
            record, export_time = [(149, 4, 1), (34, 4, 100)], get_export_time(6 * minute)
            messages.append(exporter.encode_records(record, template_id=300, scope_count=1, export_time=export_time))
            messages += encode_messages(exporter, range(6 * minute, 6 * minute + 6))
        options = ["--field", "ignore=34"] * (case == "control" or minutes.start == 30)
        if case == "files":
            cluster.send_file(f"{minutes.start}.ipfix", b"".join(messages), *options)
        else:
            tap = cluster.start_listener(*options)
            send_datagrams(sender, messages, tap)
            cluster.wait_until_saved(tap)
            tap.stop_process()
    factors = {minute: 100 if case != "control" and minute < 30 else 1 for minute in range(0, 60, 5)}
    assert_measured_intervals_exact(cluster, Counter({minute: INTERVAL_BYTES * factors[minute] for minute in factors}))
