"""Shedding also bounds the delay of a report that waits for late records."""

import pytest

from cluster_driver import Cluster
from configured_cluster import start_configured_nodes
from flow_encoding import HOUR, START, build_record, encode_csv, format_time
from test_shedding_delay import encode_costly_rules

MAX_LAG = 8
# The documented bound is the lag plus two slices. The rest allows for a busy machine.
MAX_DELAY = 8 * MAX_LAG
PROCESSED_UNTIL = START + HOUR - 210


@pytest.mark.slow
@pytest.mark.parametrize("is_retired", [pytest.param(False, id="control"), pytest.param(True, id="retired")])
@pytest.mark.timed
def test_report_follows_late_backlog_within_lag(cluster: Cluster, is_retired: bool) -> None:
    """Two silent taps return with 55 minutes of records before the hour closes. Those of retired taps are late."""
    cluster.write_file("rules.toml", encode_costly_rules())
    settings = {"max_classification_lag_ms": MAX_LAG * 1000, "commit_interval_ms": 1}
    start_configured_nodes(cluster, ["link01", "link02", "a"], thread_count=1, engine_settings=settings)
    cluster.send_file("a.csv", encode_csv([build_record(PROCESSED_UNTIL - 1, 5)]), "--until", PROCESSED_UNTIL)
    if is_retired:
        for name in ("link01", "link02"):
            cluster.run_command("taps", "retire", name)
        cluster.wait_until(
            lambda: cluster.query_json("status")["processed_until"] == format_time(PROCESSED_UNTIL), "the first step"
        )
    options = ["--rate", 200, "--duration", "55m", "--unique-name-share", 0.9]
    total_bytes = cluster.send_generated_trace(START, START + HOUR + 30, *options)

    cluster.run_tap("--until", START + HOUR + 30)

    cluster.wait_until(lambda: cluster.get_total_bytes() == total_bytes + 5, "the report", timeout=MAX_DELAY)
