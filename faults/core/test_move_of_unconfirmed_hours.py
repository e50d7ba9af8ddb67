"""The hours that a restore has kept are partial until they are confirmed (docs/operating/backup.md)."""

import pytest

from flow_encoding import HOUR, START, build_records, encode_csv, format_time
from store_driver import DirectoryStore, prepare_store, restore_from_store, wait_for_backup

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("confirmed_link", ["b", "c"], ids=["destination-confirmed", "control"])
def test_moved_records_stay_unconfirmed(cluster, confirmed_link):
    prepare_store(cluster, **DirectoryStore(cluster).settings)
    cluster.start_nodes("a", "b", "c")
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000, direction="in")))
    cluster.publish_hours()
    wait_for_backup(cluster)
    cluster.destroy_nodes(1, 2, 3)
    restore_from_store(cluster)
    cluster.run_command("links", "confirm-restore", confirmed_link)
    assert not cluster.is_complete("a")

    options = ["--from", format_time(START), "--to", format_time(START + HOUR), "--reason", "test", "--confirm"]
    cluster.run_command("records", "move", "--tap", "a", "--to-tap", "b", *options)
    cluster.wait_until(lambda: cluster.get_link_bytes() == {("b", "in"): 120_000}, "the move")

    assert not cluster.is_complete("b"), "the unconfirmed records of link a are complete on link b"
