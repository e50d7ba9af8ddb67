"""`taps restore` ends a retirement, also before the end that was scheduled for it."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, build_records, encode_csv, format_time
from test_open_cluster import start_unfinished_upgrade


@pytest.mark.parametrize(
    ("has_end", "is_upgrading"),
    [(False, False), (True, False), (True, True)],
    ids=["control", "scheduled_end", "unfinished-upgrade"],
)
def test_retired_tap_is_restored_early(cluster: Cluster, has_end: bool, is_upgrading: bool) -> None:
    start_nodes = start_unfinished_upgrade if is_upgrading else Cluster.start_nodes
    start_nodes(cluster, "a", "b")
    cluster.run_tap("--until", format_time(START), name="b")
    cluster.run_command("taps", "retire", "b")
    if has_end:
        cluster.run_command("taps", "restore", "b", "--from", format_time(START + 6 * HOUR))

    cluster.run_command("taps", "restore", "b", "--from", format_time(START + HOUR))

    cluster.send_file("a.csv", encode_csv(build_records(range(360), 1000)), "--until", format_time(START + 4 * HOUR))
    cluster.wait_until_published()
    assert list(cluster.get_hourly_bytes()) == [START]
    cluster.publish_hours()
    assert cluster.query_json("report", "--hour", START + 2 * HOUR)[0]["notes"] == []
