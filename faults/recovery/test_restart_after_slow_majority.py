"""N723: two slow clocks do not remove the marks of a restore on a node with the right time.

Requires libfaketime.
"""

import signal
import time

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_records, encode_csv
from known_support import assert_exact_or_marked, build_clock_environment
from test_recovery_with_slow_clock import LOST_HOUR, wait_for_up_count


@pytest.mark.slow
@pytest.mark.parametrize("offset", [pytest.param("+0", id="control"), pytest.param("-8h", id="slow-new-nodes")])
def test_lost_hour_is_marked_after_restart(cluster, offset):
    """The two new hosts have `offset`. The operator stops the cluster, sets their clocks, and starts it again."""
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours(START + HOUR)
    cluster.run_command("backup", "backup.tar.gz")
    cluster.send_file("lost.csv", encode_csv(build_records(range(0, 120, 2), 2000, LOST_HOUR)))
    cluster.publish_hours(LOST_HOUR + HOUR)
    (lost_report,) = cluster.query_json("report", "--hour", LOST_HOUR)

    cluster.destroy_nodes(1, 2, 3)
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    cluster.start_node(1)
    environment = build_clock_environment(cluster.directory / cluster.write_file("offset", offset.encode()))
    for index in (2, 3):
        cluster.start_process("node", "--config", f"cluster/node-{index}.toml", **environment)
    wait_for_up_count(cluster, 3)
    assert poll_until(lambda: not cluster.run_command("release-lost-data", "--confirm", check=False).returncode, 60, 1)
    # The slow clocks are the majority for some seconds.
    time.sleep(3)
    for index in (1, 2, 3):
        cluster.stop_node(index, signal.SIGTERM)
    cluster.start_nodes()

    cluster.send_file("kept.csv", encode_csv(build_records(range(1, 120, 2), 1000, LOST_HOUR)))
    cluster.publish_hours(LOST_HOUR + HOUR)
    (report,) = cluster.query_json("report", "--hour", LOST_HOUR)
    print(f"version {lost_report['version']} before the restore, and {report['version']} after it")
    assert_exact_or_marked(cluster, 180_000, start=LOST_HOUR, end=LOST_HOUR + HOUR)
    assert report["version"] != lost_report["version"]
