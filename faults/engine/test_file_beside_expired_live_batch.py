"""N740: past retention, a file's copy of records that a live tap is saving counts once, or is marked."""

import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import DAY, HOUR, INTERVAL, Exporter, build_key, build_record, encode_csv
from known_support import assert_exact_or_marked, withdraw_records
from test_replacement_at_floor_beside_live_tap import start_tap_after_expiry

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("hour_offset", "is_withdrawn", "delay"),
    [
        pytest.param(0, True, 3, id="control"),
        pytest.param(0, True, 0, id="floor-interval"),
        pytest.param(-1, True, 0, id="before-floor"),
        pytest.param(-3, False, 0, id="no-withdrawal"),
    ],
)
def test_concurrent_copy_counts_once(cluster, hour_offset, is_withdrawn, delay):
    """The file command starts `delay` seconds after the live tap has received the same records."""
    tap, floor_hour = start_tap_after_expiry(cluster)
    start = floor_hour + hour_offset * HOUR
    datagrams = Exporter().encode_stream(120, start=start)[2:10]
    if is_withdrawn:
        withdraw_records(cluster, start, start + HOUR)
    send_datagrams(cluster.open_sender("127.0.0.2"), datagrams, tap)
    time.sleep(delay)
    cluster.send_file("copy.ipfix", b"".join(datagrams), check=False)
    cluster.wait_until_saved(tap)
    cluster.wait_until_published()
    assert_exact_or_marked(cluster, 8000, start=start, end=start + INTERVAL)


@pytest.mark.parametrize("is_command_first", [False, True], ids=["control", "running-command"])
def test_last_file_of_long_command_counts_once(cluster, is_command_first):
    """The live tap saves the records of the last file while the command still sends 100 files of another day."""
    tap, floor_hour = start_tap_after_expiry(cluster)
    start = floor_hour - 3 * HOUR
    datagrams = Exporter().encode_stream(120, start=start)[2:10]
    records = [build_record(start - 2 * DAY + 60 * index, 5, build_key(index)) for index in range(100)]
    names = [cluster.write_file(f"{index:03}.csv", encode_csv([record])) for index, record in enumerate(records)]
    arguments = ["tap", "--name", "a", *names, cluster.write_file("copy.ipfix", b"".join(datagrams))]
    if is_command_first:
        command = cluster.start_process(*arguments)
        time.sleep(2)
    send_datagrams(cluster.open_sender("127.0.0.2"), datagrams, tap)
    if not is_command_first:
        time.sleep(3)
        command = cluster.start_process(*arguments)
    command.wait(120)
    cluster.wait_until_saved(tap)
    cluster.wait_until_published()
    assert_exact_or_marked(cluster, 8000, start=start, end=start + INTERVAL)
