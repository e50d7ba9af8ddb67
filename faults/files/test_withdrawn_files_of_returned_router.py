"""A retirement must not explain the withdrawn files that a router has sent after its return (VF1)."""

import pytest

from flow_encoding import INTERVAL, START, format_time
from interval_checker import list_samples
from test_unnoticed_nfdump_files import send_router_files, start_cluster, withdraw_hour


@pytest.mark.parametrize("is_retired", [False, True], ids=["control", "retired-and-returned"])
def test_files_after_return_are_missing(cluster, is_retired):
    """Router 2 pauses from minute 10 to 30. Its files from minute 30 to 60 are not sent again."""
    start_cluster(cluster)
    send_router_files(cluster, 1, range(-12, 24))
    send_router_files(cluster, 2, range(-12, 2))
    if is_retired:
        cluster.run_command(
            "exporters", "retire", "--link", "a", "192.0.2.2", "--at", format_time(START + 2 * INTERVAL)
        )
    send_router_files(cluster, 2, range(6, 24))
    cluster.publish_hours()
    expected = list_samples(cluster)
    withdraw_hour(cluster)
    send_router_files(cluster, 1, range(12))
    send_router_files(cluster, 2, range(2))
    cluster.publish_hours()
    samples = list_samples(cluster)
    assert [new for old, new in zip(expected, samples, strict=True) if new[1] == "measured" and new[2] != old[2]] == []
