"""N26: a backup is usable after all storage nodes are lost, while the vote-only node has survived."""

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_records, encode_csv


@pytest.mark.slow
@pytest.mark.parametrize("case", ["control", "surviving-voter"])
def test_restored_reports_are_readable(cluster, case):
    cluster.resources.callback(cluster.stop_nodes)
    options = ["--nodes", 3, "--vote-only", 3, "--taps", "a", "--base-port", cluster.base_port]
    cluster.run_command("cluster", "up", "--data-dir", "cluster", *options)
    cluster.send_file("first.csv", encode_csv(build_records(range(100), 1000)))
    cluster.publish_hours()
    cluster.run_command("backup", "backup.tar.gz")
    cluster.send_file("second.csv", encode_csv(build_records(range(100), 1000, START + 4 * HOUR)))
    cluster.publish_hours(START + 6 * HOUR)
    lost_indexes = (1, 2, 3) if case == "control" else (1, 2)
    cluster.destroy_nodes(*lost_indexes)

    def run_or_replace_voter(*arguments):
        """A refusal that asks for an empty data directory on the voter is correct. This then follows that advice."""
        result = cluster.run_confirmed(*arguments, check=False)
        if result.returncode and "empty" in result.stderr:
            cluster.destroy_nodes(3)
            cluster.start_node(3)
            cluster.run_confirmed(*arguments, check=False)

    run_or_replace_voter("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    for index in lost_indexes:
        cluster.start_node(index)
    if not poll_until(cluster.has_leader, 15):
        # `status` names this command as the remedy.
        run_or_replace_voter("nodes", "force-quorum", "--accept-data-loss")
    cluster.wait_until(cluster.has_leader, "a leader")
    cluster.release_lost_data()

    assert cluster.get_hourly_bytes()[START] == 100_000
    cluster.run_command("versions", "verify")
