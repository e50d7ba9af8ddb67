"""N722: the log expires after one node's clock was fast while another node restarted.

Requires libfaketime.
"""

import itertools
import time

import pytest

from flow_encoding import DAY, INTERVAL, START, build_key, build_record, encode_csv, format_time
from known_support import build_clock_environment, set_node_settings

RETENTION = 15


@pytest.mark.slow
@pytest.mark.parametrize("offset", [pytest.param("+0", id="control"), pytest.param("+30d", id="fast-clock")])
def test_log_expires_after_clock_is_corrected(cluster, offset):
    """As with the defaults, the retention period has more checkpoints than the 32 that are kept."""
    starts = itertools.count(START - 10 * DAY, INTERVAL)

    def send_intervals(duration):
        """Sends one interval per command for `duration` seconds, and returns the last start."""
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            start = next(starts)
            content = encode_csv([build_record(start, 1000, build_key(1))])
            cluster.send_file(f"{start}.csv", content, "--until", start + INTERVAL)
            time.sleep(0.05)
        return start

    cluster.start_nodes()
    set_node_settings(cluster, "engine", retention_ms=1000 * RETENTION, checkpoint_interval_ms=100)
    cluster.stop_node(1)
    environment = build_clock_environment(cluster.directory / cluster.write_file("offset", offset.encode()))
    cluster.start_process("node", "--config", "cluster/node-1.toml", **environment)
    send_intervals(2)
    cluster.stop_node(3)
    send_intervals(8)
    cluster.start_node(3)
    cluster.write_file("offset", b"+0")
    # Covers the period in which the leader reads the clocks (5 s).
    expired_start = send_intervals(7)

    send_intervals(2 * RETENTION)

    retained_from = cluster.query_json("status")["retained_from"] or ""
    assert retained_from > format_time(expired_start)
