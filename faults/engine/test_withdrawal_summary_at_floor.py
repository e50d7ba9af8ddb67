"""`records withdraw` states the bytes that it takes back, also in the interval of the retention floor."""

import time

import pytest

from cluster_driver import Cluster
from configured_cluster import start_configured_nodes
from flow_encoding import INTERVAL, START, build_key, build_record, encode_csv, format_time


@pytest.mark.parametrize("floor_offset", [pytest.param(0, id="control"), pytest.param(30, id="inside_interval")])
def test_summary_includes_records_after_floor(cluster: Cluster, floor_offset: int) -> None:
    """Only the first file is large enough for a checkpoint, so the totals of the second are not committed yet."""
    start_configured_nodes(cluster, ["a"], engine_settings={"retention_ms": 1000, "checkpoint_bytes": 5000})
    start = START + INTERVAL
    earlier = [build_record(START + index % INTERVAL, 100, build_key(index)) for index in range(5000)]
    cluster.send_file("earlier.csv", encode_csv(earlier), "--until", start + floor_offset)
    time.sleep(2)
    wrong = [build_record(start + 60, 1000, build_key(10_000 + index)) for index in range(20)]
    cluster.send_file("wrong.csv", encode_csv(wrong), "--until", start + INTERVAL)
    floor = format_time(start + floor_offset)
    cluster.wait_until(lambda: cluster.query_json("status")["retained_from"] == floor, f"the floor {floor}")

    options = ["--tap", "a", "--from", start, "--to", start + INTERVAL, "--reason", "ticket-1"]
    preview = cluster.query_json("records", "withdraw", *options)
    summary = cluster.query_json("records", "withdraw", *options, "--confirm")

    cluster.publish_hours()
    assert cluster.get_total_bytes() == 500_000
    assert (preview["total_bytes"], summary["total_bytes"]) == (20_000, 20_000)
