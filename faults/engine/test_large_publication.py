"""A correction of many hours is published, whatever the size of their headers."""

import pytest

from cluster_driver import Cluster
from flow_encoding import DAY, HOUR, START, build_key, build_record, encode_csv

pytestmark = pytest.mark.slow

# Each adds a note of about 100 bytes to the header of every hour. That shortens the test.
RETIRED_TAP_NAMES = [f"planned-link-{index:03}" for index in range(100)]
RECORD_BYTES = 1000


@pytest.mark.parametrize("day_count", [pytest.param(180, id="control"), pytest.param(365, id="one_year")])
def test_late_backfill_is_published(cluster: Cluster, day_count: int) -> None:
    cluster.start_nodes("a", *RETIRED_TAP_NAMES)
    for name in RETIRED_TAP_NAMES:
        cluster.run_command("taps", "retire", name)
    cluster.tap_names = ["a"]
    cluster.send_file("today.csv", encode_csv([build_record(START, RECORD_BYTES)]))
    cluster.publish_hours(START + HOUR)

    starts = range(START - day_count * DAY, START, HOUR)
    records = [build_record(start, RECORD_BYTES, build_key(index)) for index, start in enumerate(starts)]
    cluster.send_file("history.csv", encode_csv(records))
    cluster.wait_until_published(timeout=90)

    traffic = cluster.query_json("traffic", "--from", starts.start, "--to", START, "--group-by", "link")
    assert sum(row["bytes"] for row in traffic["rows"]) == len(starts) * RECORD_BYTES
