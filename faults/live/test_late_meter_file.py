"""Complete files of an ingress and an egress meter count once, and without a mark, in any order."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import assert_exact_and_complete, build_flows, get_export_time

INGRESS, EGRESS = 0, 1


@pytest.mark.parametrize("case", ["control", "late-ingress-file"])
def test_late_file_of_counted_meter_leaves_no_mark(cluster: Cluster, case: str) -> None:
    """Each line card has its own domain, and a file for every 5 minutes."""
    cluster.start_nodes()
    file_names = []
    for point in (INGRESS, EGRESS):
        exporter = Exporter(domain=1 + point)
        for interval in range(12):
            messages = [
                exporter.encode_records(
                    *build_flows(index, (10, 4, 5), (14, 4, 11), (61, 1, point)), export_time=get_export_time(index)
                )
                for index in range(30 * interval, 30 * interval + 30)
            ]
            file_names.append(cluster.write_file(f"{interval:02}-{point}.ipfix", b"".join(messages)))
    late_names = ["05-0.ipfix"] * (case != "control")
    cluster.run_tap("--interface", 11, "00-0.ipfix")
    cluster.run_tap("--interface", 11, *(name for name in file_names[1:12] if name not in late_names))
    cluster.run_tap("--interface", 11, *file_names[12:])
    for name in late_names:
        cluster.run_tap("--interface", 11, name)
    assert_exact_and_complete(cluster)
