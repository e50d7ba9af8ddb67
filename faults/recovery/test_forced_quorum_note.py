"""A forced quorum is recorded once, and not as a restore. Numbers continue from the Unix time
(docs/operating/membership.md)."""

import time

import pytest

from cluster_driver import FAILURE_DETECTION_DELAY
from flow_encoding import HOUR, START, build_records, encode_csv

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_survivor_restarted", [False, True], ids=["control", "survivor-restarted"])
def test_forced_quorum_is_not_reported_as_restore(cluster, is_survivor_restarted):
    cluster.start_nodes()
    cluster.run_tap("--until", START + 30)
    time.sleep(FAILURE_DETECTION_DELAY)
    cluster.destroy_nodes(1, 2)
    if is_survivor_restarted:
        cluster.stop_node(3)
        cluster.start_node(3)
    time.sleep(FAILURE_DETECTION_DELAY)
    cluster.force_quorum()
    cluster.start_node(1)
    cluster.start_node(2)
    cluster.release_lost_data()
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours(START + HOUR)
    report = cluster.query_json("report")[-1]
    restore_notes = [note for note in report["notes"] if "restored from a backup" in note]
    assert (restore_notes, report["version"] <= time.time()) == ([], True), report["version"]
