"""A start before the watched file system is mounted undoes no withdrawal."""

import subprocess

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, build_records, encode_csv, format_time
from test_watched_directory_faults import enter_mount_namespace, mount_volume  # noqa: F401


@pytest.mark.slow
@pytest.mark.parametrize("case", ["control", "empty-mount-point"])
def test_empty_mount_point_keeps_withdrawal_of_unmoved_file(cluster: Cluster, case: str) -> None:
    cluster.start_nodes()
    mount_volume(cluster, "watched/sent")
    cluster.add_watched_file("0.csv", encode_csv(build_records(range(120), 1000)))
    options = ["--watch", "watched", "--until", format_time(START + 3 * HOUR)]
    cluster.run_tap(*options, check=False)
    time_range = ["--from", format_time(START), "--to", format_time(START + HOUR)]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.wait_until(lambda: cluster.get_total_bytes() == 0, "the withdrawal")
    if case == "empty-mount-point":
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", cluster.watched_directory], check=True)
    cluster.run_tap(*options, check=False)
    if case == "empty-mount-point":
        subprocess.run(["umount", cluster.watched_directory], check=True)
    cluster.run_tap(*options, check=False)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 0
