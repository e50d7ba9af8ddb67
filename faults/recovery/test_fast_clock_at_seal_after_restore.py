"""N721: one fast clock does not mark the hours after a restore, if a live tap returns early.

Requires libfaketime.
"""

import pytest

from cluster_driver import poll_until, send_datagrams
from flow_encoding import HOUR, START, Exporter, build_records, encode_csv
from known_support import assert_exact_and_unmarked
from test_recovery_with_slow_clock import start_two_nodes, wait_for_up_count

# Over 3 hours after the restore.
LATER_HOUR = START + 16 * HOUR


@pytest.mark.slow
@pytest.mark.parametrize(
    ("index", "offset"),
    [(2, "+0"), (2, "+8h"), (1, "+8h")],
    ids=["control", "fast-second-node", "fast-restored-node"],
)
def test_hour_after_restore_is_complete(cluster, index, offset):
    """The backup has an open live stream. Its tap restarts before node-3 joins. `--allow-future` replaces a wait."""
    cluster.start_nodes()
    tap = cluster.start_listener()
    send_datagrams(cluster.open_sender(), Exporter().encode_stream(120), tap)
    cluster.wait_until_saved(tap)
    cluster.run_command("backup", "backup.tar.gz")
    tap.stop_process()

    cluster.destroy_nodes(1, 2, 3)
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    start_two_nodes(cluster, index, offset)
    wait_for_up_count(cluster, 2)
    cluster.run_command("nodes", "remove", "--force", "node-3", check=False)
    assert poll_until(lambda: not cluster.run_command("release-lost-data", "--confirm", check=False).returncode, 60, 1)
    tap = cluster.start_listener()
    if offset == "+0":
        cluster.wait_until_saved(tap)
    else:
        cluster.wait_until(lambda: "clocks disagree" in cluster.tap_log_path.read_text(), "the tap's warning")
    cluster.start_node(3)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    wait_for_up_count(cluster, 3)
    cluster.write_file("offset", b"+0")

    # The exporter has not returned since the tap's downtime, so only its retirement ends that gap.
    cluster.run_command("exporters", "retire", "--link", "a", "127.0.0.1/1")
    content = encode_csv(build_records(range(120), 1000, LATER_HOUR))
    cluster.send_file("later.csv", content, "--allow-future", "--until", LATER_HOUR + HOUR + 30)
    cluster.wait_until_published()
    assert_exact_and_unmarked(cluster, 120_000, start=LATER_HOUR, end=LATER_HOUR + HOUR)
