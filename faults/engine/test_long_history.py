"""A cluster with 45 days of retained log, whose old checkpoints are in manifests."""

import pytest

from cluster_driver import Cluster
from configured_cluster import start_configured_nodes
from flow_encoding import DAY, HOUR, INTERVAL, REPLY, REQUEST, START, build_record, encode_csv, format_time

ONE_SIDED = "unclassified-one-sided"
FIRST_START = START - 45 * DAY


@pytest.mark.slow
def test_old_checkpoints_serve_corrections_after_restarts(cluster: Cluster) -> None:
    """One connection lasts the whole time, so it is in every checkpoint, and a correction must patch them all."""
    settings = {"retention_ms": 60 * DAY * 1000, "checkpoint_bytes": 1}
    nodes = start_configured_nodes(cluster, ["a"], engine_settings=settings)
    for day_start in range(FIRST_START, START, 5 * DAY):
        records = [
            build_record(start, 1000, REQUEST, INTERVAL - 1)
            for start in range(day_start, day_start + 5 * DAY, INTERVAL)
        ]
        cluster.send_file("days.csv", encode_csv(records), "--until", format_time(day_start + 5 * DAY))
    cluster.publish_hours(START + HOUR, timeout=120)
    request_bytes = 1000 * 45 * DAY // INTERVAL
    assert cluster.get_label_bytes() == {ONE_SIDED: request_bytes}

    # The new processes know the parts of old checkpoints only from the manifests, and must not delete them.
    for process in nodes.values():
        process.kill()
        process.wait()
    for name in nodes:
        cluster.start_process("node", "--config", f"cluster/{name}.toml")
    cluster.wait_until(cluster.has_leader, "a leader")
    for late_start in (START - 35 * DAY, START - 20 * DAY):
        cluster.send_file("late.csv", encode_csv([build_record(late_start, 7, REPLY)]))
        cluster.wait_until_published(120)
    rules_file = cluster.write_file("new.toml", b'[[rule]]\nlabel = "renamed"\n')
    cluster.run_command("rules", "reclassify", rules_file)
    cluster.wait_until_published(120)

    label_bytes = cluster.get_label_bytes()
    assert sum(label_bytes.values()) == request_bytes + 14
    assert label_bytes["renamed"] >= request_bytes * 35 // 45
    status = cluster.query_json("status")
    assert status["retained_from"] is None
    assert status["replication"]["under_replicated_blob_count"] == 0
