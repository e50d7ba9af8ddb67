"""Every node stores all reports, and a failing disk raises an alarm."""

import pytest

from disk_faults import NodeGroup
from flow_encoding import HOUR, START, build_records, encode_csv

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("mode", ["failed-writes", "hung-writes"], ids=["control", "hung-writes"])
def test_node_whose_report_writes_hang_raises_alarm(cluster, mode):
    nodes = NodeGroup(cluster)
    nodes.set_disk_fault(nodes.list_nodes("voter")[0], mode, "reports")
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)), "--until", START + HOUR + 30)
    cluster.wait_until(lambda: nodes.get_status()["alarms"], "an alarm", timeout=75)
