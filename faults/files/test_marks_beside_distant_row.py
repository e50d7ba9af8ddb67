"""One undated row must not mark the days between a file's rows and one late row of that file (VF2)."""

import pytest

from flow_encoding import DAY, HOUR, START, build_key, build_record, encode_csv


def build_hour(start):
    return [build_record(time, 1000, build_key(time % HOUR)) for time in range(start, start + HOUR, 30)]


@pytest.mark.parametrize("has_late_row", [False, True], ids=["control", "late-row"])
def test_hour_of_healthy_file_stays_complete(cluster, has_late_row):
    """The healthy hour is a day before the damaged file, and a day after its late row."""
    cluster.start_nodes()
    cluster.send_file("healthy.csv", encode_csv(build_hour(START - DAY)))
    records = build_hour(START)
    records[60] |= {"start": "never", "end": "never"}
    if has_late_row:
        records.insert(10, build_record(START - 2 * DAY, 1000, build_key(5000)))
    path = cluster.add_watched_file("damaged.csv", encode_csv(records))
    tap = cluster.start_tap("--watch", "watched")
    cluster.wait_until(lambda: not path.exists(), "the file to be sent")
    tap.stop_process()
    cluster.publish_hours()
    assert not cluster.is_complete()
    assert cluster.is_complete(start=START - DAY, end=START - DAY + HOUR)
