"""`corrections cancel` does not take a healthy, idle tap for one that is stopped."""

import time

import pytest

from cluster_driver import Cluster
from flow_encoding import DAY
from test_cancelled_withdrawal import start_cluster, withdraw_hour


@pytest.mark.slow
@pytest.mark.parametrize("max_delay", [pytest.param(60, id="control"), pytest.param(DAY, id="watermark_ahead")])
def test_cancellation_does_not_wait_for_idle_tap(cluster: Cluster, max_delay: int) -> None:
    """With the longer `max_delay`, `--until` has moved the watermark ahead of the one that the clock gives."""
    start_cluster(cluster)
    cluster.publish_hours()
    tap = cluster.start_tap("--watch", "watched", name="link01", max_delay=max_delay)
    time.sleep(3)
    withdraw_hour(cluster, "link01", "ticket-1")

    result = cluster.run_command("corrections", "cancel", check=False, timeout=90)

    cluster.assert_running(tap)
    assert "is stopped, cut off or behind" not in result.stderr
