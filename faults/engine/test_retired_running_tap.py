"""Records that a retired tap still receives are counted."""

import time

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import Exporter


@pytest.mark.parametrize("is_retired", [False, True], ids=["control", "retired"])
def test_running_tap_saves_after_retirement(cluster: Cluster, is_retired: bool) -> None:
    cluster.start_nodes("a", "b")
    tap, sender, datagrams = cluster.start_listener(), cluster.open_sender(), Exporter().encode_stream(40)
    send_datagrams(sender, datagrams[:20], tap)
    cluster.wait_until_saved(tap)
    if is_retired:
        cluster.run_command("taps", "retire", "a")
    time.sleep(8)
    send_datagrams(sender, datagrams[20:], tap)
    if tap.is_running():
        cluster.wait_until_saved(tap)
        tap.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 40_000
