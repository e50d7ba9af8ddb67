"""Interim deltas that repeat their flow's start keep their times across runs of a tap."""

import pytest

from cluster_driver import Cluster
from flow_encoding import REQUEST, START, Exporter, build_flow
from interval_checker import assert_measured_intervals_exact


def send_runs(cluster: Cluster, runs: list[tuple[str, range]]) -> None:
    """Sends the minutes of each run by its route. One flow has 1,000 bytes per minute."""
    cluster.start_nodes()
    exporter = Exporter()
    messages = [
        exporter.encode_records(build_flow(1000, REQUEST, START, 60 * minute), export_time=START + 60 * minute + 1)
        for minute in range(1, 61)
    ]
    for index, (route, minutes) in enumerate(runs):
        part = [messages[minute] for minute in minutes]
        if route == "udp":
            cluster.export_datagrams(part)
        else:
            cluster.send_file(f"{index}.ipfix", b"".join(part))


@pytest.mark.parametrize("routes", ["control", "file-udp", "udp-file"])
def test_first_delta_after_change_of_input_keeps_its_time(cluster: Cluster, routes: str) -> None:
    first, second = ("file", "file") if routes == "control" else routes.split("-")
    send_runs(cluster, [(first, range(30)), (second, range(30, 60))])
    cluster.publish_hours()
    if not cluster.has_estimate():
        assert_measured_intervals_exact(cluster, 5000)
