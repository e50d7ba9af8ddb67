"""Complete series of two routers with one domain id have no mark when their sequence numbers cross."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter, build_flow, build_key

SECOND_ROUTER_FLOW_COUNTS = [9, 9, 9, 9, 16, *[10] * 7]


@pytest.mark.parametrize("second_sequence", [1013, 10**9], ids=["crossing-numbers", "control"])
def test_complete_series_have_no_mark(cluster: Cluster, second_sequence: int) -> None:
    """Router 0 has 10 records per message. The numbers of router 1 lag for 20 minutes, and then lead slightly."""
    names, record_count = [], 0
    for router_index, exporter in enumerate([Exporter(sequence=1000), Exporter(sequence=second_sequence)]):
        for file_index in range(12):
            flow_count = 10 if router_index == 0 else SECOND_ROUTER_FLOW_COUNTS[file_index]
            content = b""
            for start in range(START + 300 * file_index, START + 300 * (file_index + 1), 10):
                flows = [build_flow(1000, build_key(record_count + index), start) for index in range(flow_count)]
                record_count += flow_count
                content += exporter.encode_records(*flows, export_time=start + 4 + 5 * router_index)
            names.append(cluster.write_file(f"{file_index:02}-router{router_index}.ipfix", content))
    cluster.start_nodes()
    cluster.run_tap(*sorted(names))
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 1000 * record_count
    assert cluster.is_complete(), cluster.tap_log_path.read_text()
