"""A file whose future records a watching tap has rejected is not taken for a saved one."""

import time

import pytest

from cluster_driver import Cluster
from flow_encoding import DAY, HOUR, START, build_key, build_record, encode_csv

FUTURE_START = (int(time.time()) // HOUR) * HOUR + 2 * DAY


@pytest.mark.parametrize("is_watched", [False, True], ids=["control", "watched-first"])
def test_rejected_future_records_are_sent_with_allow_future(cluster: Cluster, is_watched: bool) -> None:
    cluster.start_nodes()
    records = [build_record(START, 1000), *(build_record(FUTURE_START, 5000, build_key(index)) for index in range(4))]
    content = encode_csv(records)
    if is_watched:
        cluster.add_watched_file("flows.csv", content)
        tap = cluster.start_tap("--watch", "watched")
        cluster.wait_until((cluster.watched_directory / "sent/flows.csv").exists, "the file to be sent")
        tap.stop_process()
    cluster.send_file("flows.csv", content, "--allow-future", "--until", FUTURE_START + 2 * HOUR)
    cluster.wait_until_published()
    assert cluster.get_total_bytes() == 21_000
