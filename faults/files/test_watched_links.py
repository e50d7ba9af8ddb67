"""A watched file reaches sent/ only after each of its links has saved it, or its intervals are marked."""

import pytest

from cluster_driver import Cluster, LiveTap, poll_until
from flow_encoding import START, build_key, build_nfdump_row, encode_nfdump
from interval_checker import assert_measured_intervals_exact

INTERVAL_BYTES = 50_000


def encode_minute(minute: int) -> bytes:
    """Returns nfdump's rows of one minute, with 10,000 bytes on each of the interfaces 11 and 12."""
    times = range(START + 60 * minute, START + 60 * minute + 60, 6)
    rows = [
        build_nfdump_row(time, time, 1000, build_key(time - START + 4000 * index), input_snmp=index, output_snmp=5)
        for time in times
        for index in (11, 12)
    ]
    return encode_nfdump(rows)


def start_watching_tap(cluster: Cluster, *mappings: str, name: str = "a") -> LiveTap:
    options = [f"--interface={mapping}" for mapping in mappings]
    return cluster.start_tap("--watch", "watched", "--time-zone", "UTC", *options, name=name)


def deliver_files(cluster: Cluster, minutes: range, is_empty: bool = False) -> None:
    for minute in minutes:
        cluster.add_watched_file(f"{minute}.json", b"" if is_empty else encode_minute(minute), age=100 - minute)
    cluster.wait_until(lambda: not list(cluster.watched_directory.glob("*.json")), "the files to be moved")


@pytest.mark.parametrize("case", ["control", "omitted-link"])
def test_link_omitted_by_watching_tap_loses_no_file(cluster: Cluster, case: str) -> None:
    cluster.start_nodes("a", "b")
    for minutes in (range(21), range(21, 24), range(24, 60)):
        if case == "omitted-link" and minutes.start == 21:
            assert start_watching_tap(cluster, "11").process.wait(40) == 1
            assert 'link "b", which would lose its records' in cluster.tap_log_path.read_text()
        tap = start_watching_tap(cluster, "11", "12=b")
        deliver_files(cluster, minutes)
        tap.stop_process()
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES, "b")


@pytest.mark.parametrize("remedy", ["retire", "delete"])
def test_link_can_be_removed_from_watching_tap(cluster: Cluster, remedy: str) -> None:
    cluster.start_nodes("a", "b")
    tap = start_watching_tap(cluster, "11", "12=b")
    deliver_files(cluster, range(21))
    tap.stop_process()
    if remedy == "retire":
        cluster.run_command("taps", "retire", "b")
    else:
        (cluster.watched_directory / ".splitpath-links").unlink()
    tap = start_watching_tap(cluster, "11")
    deliver_files(cluster, range(21, 60))
    tap.stop_process()
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


@pytest.mark.parametrize("case", ["control", "two-processes"])
def test_two_taps_on_one_directory_lose_no_file(cluster: Cluster, case: str) -> None:
    cluster.start_nodes("a", "b")
    taps = [start_watching_tap(cluster, *(["11", "12=b"] if case == "control" else ["11"]))]
    cluster.wait_until_saved(taps[0])
    if case == "two-processes":
        taps.append(start_watching_tap(cluster, "12", name="b"))
        assert poll_until(lambda: cluster.get_watermark("b") or not taps[1].is_running(), 40)
        if not taps[1].is_running():
            assert taps[1].process.returncode == 1
            return
    for minute in range(0, 60, 2):
        deliver_files(cluster, range(minute, minute + 2))
    for tap in taps:
        tap.stop_process()
    for link in "ab":
        assert_measured_intervals_exact(cluster, INTERVAL_BYTES, link)


@pytest.mark.parametrize("case", ["control", "length-0"])
def test_nfdump_file_of_length_0_is_marked(cluster: Cluster, case: str) -> None:
    """nfdump 1.7.1 exits with status 0 on a full disk. Its output for no records is never empty."""
    cluster.start_nodes()
    tap = start_watching_tap(cluster, "11")
    for minutes in (range(21), range(21, 24), range(24, 60)):
        deliver_files(cluster, minutes, is_empty=case == "length-0" and minutes.start == 21)
    tap.stop_process()
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


def test_name_that_contains_tmp_is_skipped(cluster: Cluster) -> None:
    cluster.start_nodes()
    temporary_path = cluster.add_watched_file("flows.tmp4711.csv", b"", age=200)
    start_watching_tap(cluster, "11")
    deliver_files(cluster, range(1))
    assert temporary_path.exists()
