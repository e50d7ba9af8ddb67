"""Past retention, a withdrawal states the bytes that it removes, pending late records included."""

import pytest

from cluster_driver import Cluster
from configured_cluster import start_configured_nodes
from flow_encoding import HOUR, START, build_key, build_record, encode_csv, format_time


@pytest.mark.parametrize("is_corrected", [pytest.param(True, id="control"), pytest.param(False, id="pending_records")])
def test_summary_equals_withdrawn_bytes(cluster: Cluster, is_corrected: bool) -> None:
    start_configured_nodes(cluster, ["a"], engine_settings={"retention_ms": 1, "checkpoint_interval_ms": 1})
    cluster.send_file("first.csv", encode_csv([build_record(START + 100, 10)]))
    for hour_count in (2, 3):
        cluster.publish_hours(START + hour_count * HOUR)
    hour_end = format_time(START + HOUR)
    cluster.wait_until(lambda: (cluster.query_json("status")["retained_from"] or "") > hour_end, "the floor")
    cluster.send_file("late.csv", encode_csv([build_record(START + 2000, 1_000_000, build_key(1))]))
    if is_corrected:
        cluster.wait_until(lambda: cluster.get_total_bytes() == 1_000_010, "the correction")

    command = ["records", "withdraw", "--tap", "a", "--from", format_time(START), "--to", hour_end, "--reason", "test"]
    preview_bytes = cluster.query_json(*command)["total_bytes"]
    confirmed_bytes = cluster.query_json(*command, "--confirm")["total_bytes"]
    cluster.wait_until_published()

    (report,) = cluster.query_json("report", "--hour", format_time(START))
    assert (report["total_bytes"], report["taps"][0]["withdrawn_bytes"]) == (0, 1_000_010)
    assert (preview_bytes, confirmed_bytes) == (1_000_010, 1_000_010)
