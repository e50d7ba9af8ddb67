"""Late records make only their own intervals pending (VA10)."""

import time

import pytest

from billing_support import send_constant_rate
from cluster_driver import send_datagrams
from flow_encoding import HOUR, START, Exporter, build_flow, build_key, format_time


@pytest.mark.parametrize("late_hours", [[4], [0, 4]], ids=["control", "before-and-after"])
def test_period_without_late_records_can_be_billed(cluster, late_hours):
    """The bill covers the hours 1 and 2. The late records keep arriving, which postpones their correction."""
    cluster.start_nodes()
    send_constant_rate(cluster, START, START + 5 * HOUR, 100)
    cluster.publish_hours(START + 8 * HOUR)
    period = ["--from", START + HOUR, "--to", START + 3 * HOUR]
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 1200, *period)
    tap = cluster.start_listener("--subscriber-prefix", "10.0.0.0/8")
    sender, exporter = cluster.open_sender(), Exporter()

    def send_late_records():
        flows = [build_flow(1000, build_key(exporter.sequence), START + hour * HOUR + 100, 1) for hour in late_hours]
        send_datagrams(sender, [exporter.encode_records(*flows, export_time=int(time.time()))], tap)
        return not cluster.is_complete(start=START + 4 * HOUR, end=START + 5 * HOUR)

    cluster.wait_until(send_late_records, "the pending time in hour 4")
    cluster.run_command("bills", "issue", "a", "--month", format_time(START + HOUR)[:7], "--dry-run")
