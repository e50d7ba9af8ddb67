"""After a withdrawal that includes the retention floor, the file of that time is accepted."""

from datetime import datetime

import pytest

from cluster_driver import send_datagrams
from flow_encoding import HOUR, INTERVAL, START, Exporter, build_records, encode_csv
from known_support import assert_exact_and_unmarked, expire_first_hours, withdraw_records

pytestmark = pytest.mark.slow


def start_tap_after_expiry(cluster):
    """Returns a live tap that has saved one record, hours later, and the start of the floor's hour."""
    cluster.start_nodes()
    expire_first_hours(cluster)
    for path in cluster.data_directory.glob("node-*.toml"):
        path.write_text(path.read_text().replace("retention_ms = 1000\n", ""))
    cluster.stop_nodes()
    cluster.start_nodes()
    floor = int(datetime.fromisoformat(cluster.query_json("status")["retained_from"]).timestamp())
    assert floor % INTERVAL
    start = floor // HOUR * HOUR
    tap = cluster.start_listener(max_delay=HOUR)
    send_datagrams(cluster.open_sender(), Exporter().encode_stream(1, start=START + 10 * HOUR), tap)
    cluster.wait_until_saved(tap)
    return tap, start


@pytest.mark.parametrize("is_running", [False, True], ids=["control", "running-tap"])
def test_file_replaces_hour_of_floor(cluster, is_running):
    """The live tap receives nothing of the withdrawn time."""
    tap, start = start_tap_after_expiry(cluster)
    if not is_running:
        tap.stop_process()

    content = encode_csv(build_records(range(120), 1000, start))
    for _ in range(3):
        withdraw_records(cluster, start, start + HOUR)
        result = cluster.send_file("whole-hour.csv", content, check=False)
        if result.returncode == 0:
            break
    assert result.returncode == 0, f"refused after each of three withdrawals: {result.stderr}"
    cluster.wait_until_published()
    assert_exact_and_unmarked(cluster, 120_000, start=start, end=start + HOUR)


@pytest.mark.parametrize("wait_for_correction", [False, True], ids=["at-once", "after-correction"])
def test_live_records_of_withdrawn_interval_count_once(cluster, wait_for_correction):
    """After the withdrawal, the live tap saves the records between the floor and the end of its interval."""
    tap, start = start_tap_after_expiry(cluster)
    datagrams = Exporter().encode_stream(120, start=start)[2:10]
    withdraw_records(cluster, start, start + HOUR)
    send_datagrams(cluster.open_sender("127.0.0.2"), datagrams, tap)
    cluster.wait_until_saved(tap)
    if wait_for_correction:
        cluster.wait_until_published()
    cluster.send_file("copy.ipfix", b"".join(datagrams), check=False)
    cluster.wait_until_published()
    assert cluster.get_hourly_bytes()[start] == 8000
