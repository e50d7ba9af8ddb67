"""The preview of a withdrawal shows the saved bytes, also while a correction past retention is published."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from configured_cluster import start_configured_nodes
from flow_encoding import HOUR, START, build_key, build_record, encode_csv, format_time

HOUR_COUNT = 240
FILE_COUNT = 10
RECORD_BYTES = 1000


@pytest.mark.slow
@pytest.mark.parametrize("is_concurrent", [False, True], ids=["control", "concurrent"])
def test_preview_counts_expired_records_once(cluster, is_concurrent):
    """In the control case, the previews start after the correction has been published."""
    settings = {"retention_ms": 1, "checkpoint_interval_ms": 1, "correction_interval_ms": 100}
    start_configured_nodes(cluster, ["a"], engine_settings=settings)
    cluster.send_file("first.csv", encode_csv([build_record(START, RECORD_BYTES, build_key(0))]))
    cluster.publish_hours(START + HOUR)
    cluster.wait_until(lambda: cluster.query_json("status")["retained_from"], "the floor to advance")
    options = ["--tap", "a", "--from", format_time(START - HOUR_COUNT * HOUR), "--to", format_time(START)]

    def collect_previews(is_published: Event) -> list[int]:
        totals = []
        while not totals or not is_published.is_set():
            totals.append(cluster.query_json("records", "withdraw", *options, "--reason", "test")["total_bytes"])
        return totals

    errors_bytes = Counter()
    for index in range(1, FILE_COUNT + 1):
        starts = range(START - HOUR_COUNT * HOUR + 60, START, HOUR)
        cluster.send_file(
            "late.csv", encode_csv([build_record(start, RECORD_BYTES, build_key(index)) for start in starts])
        )
        if not is_concurrent:
            cluster.wait_until_published()
        is_published = Event()
        with ThreadPoolExecutor() as executor:
            results = executor.map(collect_previews, [is_published] * 2)
            try:
                cluster.wait_until_published()
            finally:
                is_published.set()
            errors_bytes.update(total - index * HOUR_COUNT * RECORD_BYTES for totals in results for total in totals)
    assert cluster.get_total_bytes() == (FILE_COUNT * HOUR_COUNT + 1) * RECORD_BYTES
    assert set(errors_bytes) == {0}, f"previews by their error in bytes: {errors_bytes}"
