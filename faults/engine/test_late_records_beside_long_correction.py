"""Late records are counted at once, before classification work that nothing waits for."""

import signal

import pytest

from cluster_driver import Cluster
from configured_cluster import start_configured_nodes
from flow_encoding import HOUR, START, build_record, build_records, encode_csv
from test_shedding_delay import encode_costly_rules
from thread_faults import suspend_background_threads

LATE_FILE = encode_csv([build_record(START + 1, 7)])


@pytest.mark.slow
@pytest.mark.parametrize(
    "signal_number", [pytest.param(signal.SIGINT, id="control"), pytest.param(signal.SIGKILL, id="killed")]
)
@pytest.mark.timed
def test_late_record_is_counted_after_interrupted_dry_run(cluster: Cluster, signal_number: int) -> None:
    nodes = start_configured_nodes(cluster, ["a"])
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours(START + HOUR)
    rules = cluster.write_file("new.toml", b'[[rule]]\nlabel = "web"\nserver_port = [443]\n')
    # Starts the background threads.
    cluster.run_command("rules", "reclassify", "--dry-run", rules)
    with suspend_background_threads(*(process.pid for process in nodes.values())):
        command = cluster.start_process("rules", "reclassify", "--dry-run", rules)
        cluster.wait_until(lambda: cluster.query_json("status")["correction"], "the dry run")
        command.send_signal(signal_number)
        command.wait(60)

    cluster.send_file("late.csv", LATE_FILE)

    cluster.wait_until(lambda: cluster.get_total_bytes() == 120_007, "the late record", timeout=60)


@pytest.mark.slow
@pytest.mark.parametrize("is_shed", [pytest.param(False, id="control"), pytest.param(True, id="shed")])
@pytest.mark.timed
def test_late_record_is_counted_before_shed_labels_are_restored(cluster: Cluster, is_shed: bool) -> None:
    if is_shed:
        cluster.write_file("rules.toml", encode_costly_rules())
    settings = {"max_classification_lag_ms": 5000}
    start_configured_nodes(cluster, ["link01", "link02", "a"], thread_count=1, engine_settings=settings)
    options = ["--rate", 200, "--duration", "55m", "--unique-name-share", 0.9]
    total_bytes = cluster.send_generated_trace(START, START + HOUR + 30, *options)
    cluster.run_tap("--until", START + HOUR + 30)
    cluster.wait_until(lambda: cluster.get_total_bytes() == total_bytes, "version 1", timeout=90)
    if is_shed:
        cluster.wait_until(lambda: cluster.query_json("status")["correction"], "the restoration of the labels")

    cluster.send_file("late.csv", LATE_FILE)

    cluster.wait_until(lambda: cluster.get_total_bytes() == total_bytes + 7, "the late record", timeout=60)
