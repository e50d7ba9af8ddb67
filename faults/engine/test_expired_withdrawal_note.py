"""An hour that keeps a label from withdrawn records of the previous hour has a note."""

import pytest

from cluster_driver import Cluster
from configured_cluster import start_configured_nodes
from flow_encoding import HOUR, REPLY, REQUEST, START, build_record, encode_csv, format_time


@pytest.mark.parametrize("is_expired", [pytest.param(False, id="control"), pytest.param(True, id="past_retention")])
def test_adjacent_hour_is_corrected_or_has_note(cluster: Cluster, is_expired: bool) -> None:
    settings = {"retention_ms": 1, "checkpoint_interval_ms": 1} if is_expired else {}
    start_configured_nodes(cluster, ["a"], engine_settings=settings)
    hour_end = START + HOUR
    records = [
        build_record(hour_end - 1, 10, REQUEST, server_name="video.example"),
        build_record(hour_end, 1000, REPLY),
    ]
    cluster.send_file("flow.csv", encode_csv(records))
    for hour_count in (2, 3):
        cluster.publish_hours(START + hour_count * HOUR)
    if is_expired:
        cluster.wait_until(
            lambda: (cluster.query_json("status")["retained_from"] or "") > format_time(hour_end), "the floor"
        )

    options = ["--tap", "a", "--from", START, "--to", hour_end, "--reason", "wrong file", "--confirm"]
    cluster.run_command("records", "withdraw", *options)
    cluster.wait_until_published()

    report = cluster.query_json("report")[1]
    assert report["notes"] or cluster.get_label_bytes() == {"unclassified-one-sided": 1000}
