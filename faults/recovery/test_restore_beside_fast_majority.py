"""Two fast clocks do not extend the marks of a restore on a node with the right time.

Requires libfaketime.
"""

import time

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_records, encode_csv
from known_support import assert_exact_and_unmarked, build_clock_environment
from test_recovery_with_slow_clock import wait_for_up_count

# Over 3 hours after the restore.
LATER_HOUR = START + 16 * HOUR


@pytest.mark.slow
@pytest.mark.parametrize("offset", [pytest.param("+0", id="control"), pytest.param("+8h", id="fast-new-nodes")])
def test_hour_after_restore_is_complete(cluster, offset):
    """The two new hosts have `offset` for some seconds. `--allow-future` replaces a wait."""
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours(START + HOUR)
    cluster.run_command("backup", "backup.tar.gz")

    cluster.destroy_nodes(1, 2, 3)
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    cluster.start_node(1)
    environment = build_clock_environment(cluster.directory / cluster.write_file("offset", offset.encode()))
    for index in (2, 3):
        cluster.start_process("node", "--config", f"cluster/node-{index}.toml", **environment)
    wait_for_up_count(cluster, 3)
    assert poll_until(lambda: not cluster.run_command("release-lost-data", "--confirm", check=False).returncode, 60, 1)
    # The fast clocks are the majority for some seconds. The second wait covers the cache of libfaketime (1 s).
    time.sleep(3)
    cluster.write_file("offset", b"+0")
    time.sleep(3)

    content = encode_csv(build_records(range(120), 1000, LATER_HOUR))
    cluster.send_file("later.csv", content, "--allow-future", "--until", LATER_HOUR + HOUR + 30)
    cluster.wait_until_published()
    assert_exact_and_unmarked(cluster, 120_000, start=LATER_HOUR, end=LATER_HOUR + HOUR)
