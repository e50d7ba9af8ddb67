"""`corrections cancel` waits for a live tap's backlog, and holds the correction meanwhile."""

import subprocess
import time
from random import Random

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, build_key, build_record, encode_csv
from test_asymmetric_partitions import enter_network_namespace  # noqa: F401 (an autouse fixture)
from test_cancelled_withdrawal import (
    CSV_CONTENT,
    INPUT_BYTES,
    KEYS,
    LAST_INTERVAL,
    RECORD_BYTES,
    cancel_correction,
    query_last_interval,
    start_cluster,
    withdraw_hour,
)
from test_slow_tap_link import SLOW_MEGABIT_RATE, limit_tap_bandwidth, start_limited_tap

pytestmark = pytest.mark.slow


def withdraw_beside_backlog(cluster: Cluster, has_replacements: bool) -> subprocess.Popen:
    """Withdraws a file. A live tap then receives about 30 s of work for a later hour, and then the replacements."""
    random = Random(1)
    records = [
        build_record(START + 4 * HOUR, 1, build_key(index), server_name=random.randbytes(120).hex())
        for index in range(40_000)
    ]
    if has_replacements:
        records += [build_record(LAST_INTERVAL + 60, RECORD_BYTES, key, 10) for key in KEYS]
    cluster.write_file("backlog.csv", encode_csv(records))
    start_cluster(cluster)
    cluster.send_file("input.csv", CSV_CONTENT, name="link01")
    cluster.publish_hours()
    limit_tap_bandwidth(SLOW_MEGABIT_RATE)
    withdraw_hour(cluster, "link01", "ticket-1")
    options = ["--spool-dir", "spool", "--max-delay", "1d", "--stdin"]
    tap = start_limited_tap(cluster, *options, stdin_path=cluster.directory / "backlog.csv")
    spool = cluster.directory / "spool"
    cluster.wait_until(lambda: sum(path.stat().st_size for path in spool.glob("*.spool")) > 0, "the spool")
    time.sleep(0.5)
    return tap


@pytest.mark.parametrize("has_replacements", [False, True], ids=["other_records", "replacements"])
@pytest.mark.timed
def test_cancellation_is_refused_only_for_replacements(cluster: Cluster, has_replacements: bool) -> None:
    tap = withdraw_beside_backlog(cluster, has_replacements)
    result = cancel_correction(cluster)
    assert tap.wait(60) == 0
    cluster.wait_until_published()

    assert query_last_interval(cluster, "link01")[0] == INPUT_BYTES
    assert ("further records" in result.stderr, result.returncode != 0) == (has_replacements, has_replacements)


@pytest.mark.timed
def test_killed_cancellation_releases_tap_and_correction(cluster: Cluster) -> None:
    tap = withdraw_beside_backlog(cluster, has_replacements=False)
    command = cluster.start_process("corrections", "cancel")
    time.sleep(3)
    assert command.poll() is None
    command.kill()
    assert tap.wait(60) == 0
    cluster.wait_until(lambda: query_last_interval(cluster, "link01")[0] == 0, "the withdrawal")
