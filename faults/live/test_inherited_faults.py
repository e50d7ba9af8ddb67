"""A silent domain or a renamed interface keeps marking a link on every kind of input."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import (
    MESSAGE_COUNT,
    assert_measured_intervals_exact,
    build_flows,
    get_export_time,
)

FAULT_INDEX, CHANGE_INDEX = 140, 240


def encode_period(exporters: list[Exporter], index: int, fault: str) -> list[bytes]:
    """Two domains carry half of the link each. From FAULT_INDEX on, the link lacks the second half."""
    has_failed, export_time = index >= FAULT_INDEX, get_export_time(index)
    name = [(10, 4, 11), (82, 16, b"Te0/9" if has_failed and fault == "rename" else b"Te0/1")]
    messages = [
        exporters[0].encode_records(name, template_id=300, scope_count=1, export_time=export_time),
        exporters[0].encode_records(*build_flows(index, (10, 4, 11), (14, 4, 5))[:10], export_time=export_time),
    ]
    if not has_failed or fault == "rename":
        flows = build_flows(index, (10, 4, 5), (14, 4, 12 if has_failed else 11))[10:]
        messages.append(exporters[1].encode_records(*flows, export_time=export_time))
    return messages


@pytest.mark.parametrize("routes", ["control", "udp-file", "file-udp"])
@pytest.mark.parametrize("fault", ["silence", "rename"])
def test_marks_continue_after_change_of_input(cluster: Cluster, fault: str, routes: str) -> None:
    cluster.start_nodes()
    exporters = [Exporter(domain=1), Exporter(domain=2)]
    parts = [range(CHANGE_INDEX), range(CHANGE_INDEX, MESSAGE_COUNT)]
    for route, indexes in zip(["file", "file"] if routes == "control" else routes.split("-"), parts, strict=True):
        messages = [message for index in indexes for message in encode_period(exporters, index, fault)]
        if route == "udp":
            cluster.export_datagrams(messages, "--interface", 11)
        else:
            cluster.send_file(f"{indexes.start}.ipfix", b"".join(messages), "--interface", 11)
    assert_measured_intervals_exact(cluster)
