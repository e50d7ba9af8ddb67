"""N373: `finish-upgrade` lets a withdrawal finish that 0.3.0 began on results of 0.1.0."""

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, format_time
from test_upgraded_history import send_hour_with_late_row, start_release, upgrade_nodes


@pytest.mark.slow
@pytest.mark.parametrize("has_floor", [False, True], ids=["control", "floor-within-hour"])
def test_pending_withdrawal_finishes_after_indirect_upgrade(cluster, has_floor):
    """With a floor, the late row of 1 byte arrives past retention."""
    start_release(cluster, "SPLITPATH_0_1_BINARY", "a")
    send_hour_with_late_row(cluster, 1, has_floor)
    cluster.publish_hours(START + HOUR)
    cluster.stop_nodes()
    start_release(cluster, "SPLITPATH_0_3_BINARY")
    cluster.run_command("nodes", "finish-upgrade", check=False)
    time_range = ["--from", format_time(START), "--to", format_time(START + HOUR)]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    poll_until(lambda: "negative counter" in cluster.run_command("status").stdout, 20)
    upgrade_nodes(cluster)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 0
