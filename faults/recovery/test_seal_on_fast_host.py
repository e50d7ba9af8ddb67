"""N727: a seal on the one host with a fast clock does not mark the hours after a restore.

Requires libfaketime.
"""

import pytest

from cluster_driver import poll_until, send_datagrams
from flow_encoding import HOUR, START, Exporter, build_records, encode_csv
from known_support import assert_exact_and_unmarked, build_clock_environment
from test_recovery_with_slow_clock import wait_for_up_count

# Over 3 hours after the restore.
LATER_HOUR = START + 16 * HOUR


@pytest.mark.slow
@pytest.mark.parametrize("offset", [pytest.param("+0", id="control"), pytest.param("+8h", id="fast-host")])
def test_hour_after_restore_is_complete(cluster, offset):
    """The host of node-2 also runs the link's file command, before node-3 joins. `--allow-future` replaces a wait."""
    cluster.start_nodes()
    tap = cluster.start_listener()
    send_datagrams(cluster.open_sender(), Exporter().encode_stream(120), tap)
    cluster.wait_until_saved(tap)
    cluster.run_command("backup", "backup.tar.gz")
    tap.stop_process()

    cluster.destroy_nodes(1, 2, 3)
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    environment = build_clock_environment(cluster.directory / cluster.write_file("offset", offset.encode()))
    cluster.start_node(1)
    cluster.start_process("node", "--config", "cluster/node-2.toml", **environment)
    wait_for_up_count(cluster, 2)
    cluster.run_command("nodes", "remove", "--force", "node-3", check=False)
    assert poll_until(lambda: not cluster.run_command("release-lost-data", "--confirm", check=False).returncode, 60, 1)
    file_name = cluster.write_file("first.csv", encode_csv(build_records(range(120), 1000, START + 5 * HOUR)))
    command = cluster.start_process("tap", "--name", "a", file_name, **environment)
    log_path = cluster.tap_log_path
    cluster.wait_until(
        lambda: command.poll() == 0 or "clocks disagree" in log_path.read_text(), "the seal or a warning"
    )
    assert offset != "+0" or command.poll() == 0
    cluster.start_node(3)
    assert command.wait(40) == 0
    wait_for_up_count(cluster, 3)
    cluster.write_file("offset", b"+0")
    # The link continues with text files.
    cluster.run_command("exporters", "retire", "--link", "a", "127.0.0.1/1")

    content = encode_csv(build_records(range(120), 1000, LATER_HOUR))
    cluster.send_file("later.csv", content, "--allow-future", "--until", LATER_HOUR + HOUR + 30)
    cluster.wait_until_published()
    assert_exact_and_unmarked(cluster, 120_000, start=LATER_HOUR, end=LATER_HOUR + HOUR)
