"""A running total of NetFlow v9 counts once through nfdump's CSV, whose times are whole seconds."""

import pytest

from cluster_driver import Cluster
from flow_encoding import CLIENT, SERVER, START, format_time


@pytest.mark.parametrize("case", ["control", "header-jitter"])
def test_total_with_truncated_start_counts_once(cluster: Cluster, case: str) -> None:
    """A v9 header lacks the fraction of its export time, so nfdump 1.7.1 prints one start as two adjacent seconds."""
    cluster.start_nodes()
    lines = ["ts,te,td,sa,da,sp,dp,pr,ipkt,ibyt"]
    for minute in range(1, 60):
        start = START + (case == "header-jitter" and minute % 3 == 0)
        times = [format_time(time)[:-1].replace("T", " ") for time in (start, start + 60 * minute)]
        lines.append(f"{','.join(times)},{60 * minute}.000,{CLIENT},{SERVER},40000,443,TCP,{minute},{1000 * minute}")
    cluster.send_file("flows.csv", "\n".join([*lines, ""]).encode(), "--time-zone", "UTC", "--running-totals")
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 59_000
