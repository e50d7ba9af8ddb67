"""A fault of the watched file system lifts no mark and undoes no withdrawal."""

import ctypes
import subprocess

import pytest

from cluster_driver import CLONE_NEWNS, Cluster
from flow_encoding import HOUR, START, build_records, encode_csv, format_time
from interval_checker import assert_measured_intervals_exact


@pytest.fixture(autouse=True)
def enter_mount_namespace() -> None:
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        pytest.skip("a private mount namespace requires root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def mount_volume(cluster: Cluster, mount_point: str) -> None:
    """A bind mount is another file system for `rename`."""
    for name in ("volume", mount_point):
        (cluster.directory / name).mkdir(exist_ok=True)
    subprocess.run(["mount", "--bind", "volume", mount_point], cwd=cluster.directory, check=True)
    cluster.resources.callback(subprocess.call, ["umount", "--lazy", "--quiet", mount_point], cwd=cluster.directory)


@pytest.mark.slow
@pytest.mark.parametrize("case", ["control", "unmounted"])
def test_mark_of_refused_file_outlasts_missing_mount(cluster: Cluster, case: str) -> None:
    """In `unmounted`, the tap restarts before its file system is mounted, as it can at a boot."""
    cluster.start_nodes()
    mount_volume(cluster, "watched")
    (cluster.watched_directory / "0.csv").write_bytes(encode_csv(build_records(range(115), 1000)))
    (cluster.watched_directory / "1.csv").write_bytes(encode_csv(build_records(range(115, 120), 1000))[:65])
    tap = cluster.start_tap("--watch", "watched")
    cluster.wait_until(lambda: not list(cluster.watched_directory.glob("*.csv")), "both files to be moved")
    tap.stop_process()
    if case == "unmounted":
        subprocess.run(["umount", "watched"], cwd=cluster.directory, check=True)
    tap = cluster.start_tap("--watch", "watched")
    cluster.wait_until_saved(tap)
    if case == "unmounted":
        mount_volume(cluster, "watched")
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert (cluster.watched_directory / "refused/1.csv").exists()
    assert_measured_intervals_exact(cluster, 10_000)


@pytest.mark.slow
@pytest.mark.parametrize("case", ["control", "sent-on-other-disk"])
def test_restart_keeps_withdrawal_of_unmoved_file(cluster: Cluster, case: str) -> None:
    cluster.start_nodes()
    if case == "sent-on-other-disk":
        mount_volume(cluster, "watched/sent")
    cluster.add_watched_file("0.csv", encode_csv(build_records(range(120), 1000)))
    cluster.run_tap("--watch", "watched", "--until", format_time(START + 2 * HOUR), check=False)
    time_range = ["--from", format_time(START), "--to", format_time(START + HOUR)]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm", check=False)
    cluster.wait_until(lambda: cluster.get_total_bytes() == 0, "the withdrawal")
    cluster.run_tap("--watch", "watched", "--until", format_time(START + 3 * HOUR), check=False)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 0
