"""Records in a declared outage count, so their loss makes it incomplete (docs/operating/troubleshooting.md)."""

import pytest

from flow_encoding import HOUR, START, build_records, encode_csv
from interval_checker import list_samples
from test_restore import restore_backup

pytestmark = pytest.mark.slow


def send_last_half_hour(cluster, outage_end, *options):
    """The link is down for the first 30 minutes of the hour at START."""
    cluster.run_command("links", "declare-outage", "a", "--from", START, "--to", outage_end)
    cluster.send_file("flows.csv", encode_csv(build_records(range(60, 120), 1000, direction="in")), *options)


def assert_lost_intervals_are_not_measured(cluster):
    cluster.publish_hours()
    errors = [sample for sample in list_samples(cluster)[6:] if sample[1] == "measured" and sample[2] != 10_000]
    assert not errors, f"is_complete={cluster.is_complete()}, and 10,000 saved bytes are missing in each of {errors}"


CASES = pytest.mark.parametrize("outage_end", [START + HOUR, START + HOUR // 2], ids=["link-returns-early", "control"])


@CASES
def test_released_records_are_not_measured_as_zero(cluster, outage_end):
    cluster.start_nodes(node_count=5)
    client = (cluster.data_directory / "client.toml").read_text() + 'home_node = "node-4"\n'
    send_last_half_hour(cluster, outage_end, "--cluster", cluster.write_file("cluster/tap.toml", client.encode()))

    cluster.destroy_nodes(4, 5)
    cluster.wait_until_down(4, 5)
    cluster.run_command("nodes", "remove", "--force", "node-4", "node-5")
    cluster.wait_until(
        lambda: "Released" in cluster.run_command("release-lost-data", "--confirm", check=False).stdout, "the release"
    )

    assert_lost_intervals_are_not_measured(cluster)


@CASES
def test_lost_time_of_restore_is_not_measured_as_zero(cluster, outage_end):
    cluster.start_nodes()
    send_last_half_hour(cluster, outage_end)
    cluster.run_command("backup", "backup.tar.gz")

    restore_backup(cluster)
    cluster.run_command("links", "confirm-restore")

    assert_lost_intervals_are_not_measured(cluster)
    period = ["--from", START, "--to", START + HOUR // 2]
    cluster.run_command("records", "withdraw", "--tap", "a", *period, "--reason", "a true outage", "--confirm")
    cluster.wait_until_published()
    assert cluster.is_complete(end=START + HOUR // 2)
