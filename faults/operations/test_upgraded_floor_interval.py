"""After an upgrade from 0.1.0 through 0.3.0, corrections of the interval of the retention floor are exact."""

from collections import Counter

import pytest

from flow_encoding import HOUR, REPLY, REQUEST, START, build_key, build_record, encode_csv
from known_support import is_past_retention, set_node_settings
from test_upgraded_corrections import build_connection
from test_upgraded_history import start_release, upgrade_nodes

# The floor is 30 s after this time.
FLOOR_HOUR = START + HOUR


def send_late_records(cluster, records):
    total_bytes = cluster.get_total_bytes()
    cluster.run_tap("--stdin", stdin=encode_csv(records).decode())
    cluster.wait_until(lambda: cluster.get_total_bytes() > total_bytes, "the correction")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("unjoined_bytes", "expired_bytes"),
    [(0, 0), (0, 500), (300, 0), (300, 500)],
    ids=["control", "expired-records", "before-publication", "both-releases"],
)
def test_late_reply_joins_connection_that_first_release_had_merged(cluster, unjoined_bytes, expired_bytes):
    """0.1.0 takes the request for meeting.example for a part of the earlier connection.

    Past retention, 0.1.0 receives `unjoined_bytes` before the hour is published, and 0.3.0 `expired_bytes` after it.
    """
    start_release(cluster, "SPLITPATH_0_1_BINARY", "a")
    set_node_settings(cluster, "engine", retention_ms=1000, checkpoint_interval_ms=1)
    cluster.send_file("first.csv", encode_csv(build_connection(START, build_key(1), "video.example", 2)))
    cluster.publish_hours(FLOOR_HOUR)
    cluster.publish_hours(FLOOR_HOUR + 30)
    cluster.wait_until(lambda: is_past_retention(cluster, FLOOR_HOUR - 600), "the floor")
    cluster.stop_nodes()
    for path in cluster.data_directory.glob("node-*.toml"):
        path.write_text(path.read_text().replace("retention_ms = 1000\n", ""))
    cluster.start_nodes()
    records = build_connection(FLOOR_HOUR + 70, REQUEST, "video.example", 1000)
    records.append(build_record(FLOOR_HOUR + 170, 10_000, server_name="meeting.example"))
    cluster.send_file("flows.csv", encode_csv(records))
    if unjoined_bytes:
        cluster.send_file("unjoined.csv", encode_csv([build_record(FLOOR_HOUR + 5, unjoined_bytes, build_key(3))]))
    cluster.publish_hours()
    cluster.stop_nodes()
    start_release(cluster, "SPLITPATH_0_3_BINARY")
    if expired_bytes:
        send_late_records(cluster, build_connection(FLOOR_HOUR + 5, build_key(2), "video.example", expired_bytes))
    upgrade_nodes(cluster)
    cluster.publish_hours(START + 4 * HOUR)
    send_late_records(cluster, [build_record(FLOOR_HOUR + 170, 10_000, REPLY)])
    expected = {"video": 1002 + expired_bytes, "conferencing": 20_000, "unclassified-one-sided": unjoined_bytes}
    assert Counter(cluster.get_label_bytes()) == Counter(expected)
