"""An interval that lacks records of a watched file is not complete.

Two routers share a link, and each writes one file per hour. The tap has the default --max-delay, because it marks that
much time before an unreadable file's modification.
"""

import gzip
import time

import pytest

from flow_encoding import HOUR, INTERVAL, START, build_record, build_records, encode_csv

DEFAULT_MAX_DELAY = 600
INTERVAL_BYTES = 20_000


def encode_hour(router, hour=0):
    return encode_csv(build_records(range(120), 1000, START + hour * HOUR, dst_port=router))


def start_watching(cluster):
    return cluster.start_tap("--watch", "watched", max_delay=DEFAULT_MAX_DELAY)


def deliver_files(cluster, tap, files):
    """Moves `files` into the watched directory, each after the previous one is saved."""
    for file_name, content in files.items():
        path = cluster.add_watched_file(file_name, content)
        cluster.wait_until(lambda path=path: not path.exists(), f"the move of {file_name}")
        cluster.wait_until_saved(tap)


def assert_complete_intervals_exact(cluster):
    __tracebackhide__ = True
    cluster.wait_until_published()
    samples = cluster.get_statement("a", "--samples")["samples"]
    wrong_bytes = {
        index * INTERVAL // 60: sample["unknown_direction_bytes"]
        for index, sample in enumerate(samples)
        if sample["coverage"] == "measured" and sample["unknown_direction_bytes"] != INTERVAL_BYTES
    }
    assert not wrong_bytes, f"expected {INTERVAL_BYTES} bytes in each measured interval, got by minute: {wrong_bytes}"


@pytest.mark.parametrize("hour_count", [1, 2], ids=["control", "behind-other-router"])
def test_refused_file_marks_time_before_previous_file(cluster, hour_count):
    """The second router's file of the first hour is truncated, and follows `hour_count` files of the first router."""
    cluster.start_nodes()
    files = {f"router1-{hour}.csv": encode_hour(1, hour) for hour in range(hour_count)}
    deliver_files(cluster, start_watching(cluster), files | {"router2-0.csv.gz": gzip.compress(encode_hour(2))[:60]})
    assert_complete_intervals_exact(cluster)


@pytest.mark.parametrize("damage", ["control", "zeros-in-first-rows", "empty-file"])
def test_rows_lost_by_power_loss_are_marked(cluster, damage):
    """A power loss of the writer's host leaves unsynced blocks as zeros, or a renamed file with length 0. In the
    control, the zeros follow valid rows."""
    cluster.start_nodes()
    content = encode_hour(2)
    offset = 1024 if damage == "control" else content.index(b"\n") + 10
    content = b"" if damage == "empty-file" else content[:offset] + bytes(4096) + content[offset + 4096 :]
    deliver_files(cluster, start_watching(cluster), {"router1.csv": encode_hour(1), "router2.csv": content})
    assert_complete_intervals_exact(cluster)


@pytest.mark.parametrize("is_withdrawn", [False, True], ids=["control", "withdrawal"])
def test_refused_file_stays_marked_after_withdrawal(cluster, is_withdrawn):
    """The first router's file is withdrawn and sent again, while that of the second is still in refused/."""
    cluster.start_nodes()
    tap = start_watching(cluster)
    deliver_files(cluster, tap, {"router1.csv": encode_hour(1), "router2.csv.gz": gzip.compress(encode_hour(2))[:-20]})
    if is_withdrawn:
        time_range = ["--from", START, "--to", START + HOUR]
        cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    deliver_files(cluster, tap, {"router1.csv": encode_hour(1)})
    assert (cluster.watched_directory / "refused" / "router2.csv.gz").exists()
    assert_complete_intervals_exact(cluster)


@pytest.mark.parametrize("write_interval", [5, 0.5], ids=["control", "continuous-writer"])
def test_hour_is_not_complete_without_rows_of_growing_file(cluster, write_interval):
    """The second router appends a current row every `write_interval` seconds to a file that has the first hour."""
    cluster.start_nodes()
    cluster.add_watched_file("router1.csv", encode_hour(1))
    with (cluster.watched_directory / "router2.csv").open("wb", buffering=0) as file:
        file.write(encode_hour(2))
        tap = start_watching(cluster)
        for _ in range(round(15 / write_interval)):
            time.sleep(write_interval)
            file.write(encode_csv([build_record(int(time.time()), file.tell())]).partition(b"\n")[2])
        hour_bytes = cluster.get_hourly_bytes().get(START)
        cluster.assert_running(tap)
        assert hour_bytes in (None, 12 * INTERVAL_BYTES) or not cluster.is_complete()
