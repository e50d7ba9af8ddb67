"""One slow clock deletes no retained batch while another node restarts. Requires libfaketime."""

import re
import time

import pytest

from flow_encoding import DAY, HOUR, REPLY, START, build_key, build_record, encode_csv, format_time
from known_support import build_clock_environment, set_node_settings

BACKFILL_START = START - 10 * DAY


@pytest.mark.slow
@pytest.mark.parametrize("offset", [pytest.param("+0", id="control"), pytest.param("-4d", id="slow-clock")])
def test_log_of_backfill_is_kept(cluster, offset):
    """The clock of node-1 has `offset`, and node-3 is stopped for some seconds. `retention_ms` has its default."""
    cluster.start_nodes()
    set_node_settings(cluster, "engine", checkpoint_interval_ms=500)
    cluster.stop_node(1)
    environment = build_clock_environment(cluster.directory / cluster.write_file("offset", offset.encode()))
    cluster.start_process("node", "--config", "cluster/node-1.toml", **environment)
    time.sleep(6)
    cluster.send_file("request.csv", encode_csv([build_record(BACKFILL_START, 1000, server_name="video.example")]))
    cluster.stop_node(3)
    time.sleep(7)
    for day in (1, 2):
        start = BACKFILL_START + day * DAY
        cluster.send_file("later.csv", encode_csv([build_record(start, 1, build_key(day))]))
        cluster.publish_hours(start + HOUR)
        time.sleep(1)
    cluster.start_node(3)
    time.sleep(10)
    cluster.publish_hours(BACKFILL_START + 8 * DAY)
    time.sleep(2)

    cluster.send_file("reply.csv", encode_csv([build_record(BACKFILL_START, 50_000, REPLY)]))
    cluster.wait_until_published()
    details = cluster.query_json("status")["retained_from"], cluster.query_json("report")[0]["notes"]
    assert cluster.get_label_bytes() == {"video": 51_000, "unclassified-one-sided": 2}, details


@pytest.mark.parametrize("is_stopped", [False, True], ids=["control", "other-node-stopped"])
@pytest.mark.parametrize(
    ("first", "change"),
    [
        (
            ("contracts", "set", "a", "--currency", "USD", "--price", 1),
            ("contracts", "set", "a", "--price", 2, "--yes"),
        ),
        (("links", "set-capacity", "1G", "a"), ("links", "set-capacity", "2G", "a")),
    ],
    ids=["price", "capacity"],
)
def test_change_is_not_backdated(cluster, first, change, is_stopped):
    """The clock of node-1 is 40 days behind. A refusal that asks for `--from` is right too."""
    cluster.start_nodes()
    cluster.run_command(*first)
    cluster.stop_node(1)
    environment = build_clock_environment(cluster.directory / cluster.write_file("offset", b"-40d"))
    cluster.start_process("node", "--config", "cluster/node-1.toml", **environment)
    time.sleep(6)
    if is_stopped:
        cluster.stop_node(3)
        time.sleep(6)

    result = cluster.run_command(*change, check=False)

    assert result.returncode == 0 or is_stopped, result.stderr
    if result.returncode == 0:
        assert re.search(r"from (\S+Z) on", result.stderr)[1] > format_time(time.time() - HOUR), result.stderr
    else:
        assert "clocks disagree" in result.stderr
        cluster.run_command(*change, "--from", format_time(START))
