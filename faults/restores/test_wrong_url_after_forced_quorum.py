"""VC2 (PO1, PO4): once a wrong `url` is corrected, backups resume, and no release names intact objects."""

import signal

import pytest

import test_stored_log as stored_log
from cluster_driver import poll_until
from store_driver import DirectoryStore, find_backup, list_store_alarms, wait_for_backup

pytestmark = pytest.mark.slow


def restart_first_node(cluster, config):
    cluster.stop_node(1)
    (cluster.data_directory / "node-1.toml").write_text(config)
    cluster.start_node(1)
    cluster.wait_until(cluster.has_leader, "a leader")


@pytest.mark.parametrize("is_forced", [False, True], ids=["control", "forced-quorum"])
def test_backups_resume_after_url_is_corrected(cluster, is_forced):
    """No object of the store is deleted or damaged."""
    store = DirectoryStore(cluster)
    stored_log.start_nodes(cluster, store)
    hours = stored_log.list_hours(6)
    stored_log.publish_hours(cluster, hours)
    stored_log.wait_for_eviction(cluster, hours[4])
    wait_for_backup(cluster)
    wrong_directory = cluster.directory / "wrong"
    wrong_directory.mkdir()
    config = (cluster.data_directory / "node-1.toml").read_text()
    restart_first_node(cluster, config.replace(store.directory.as_uri(), wrong_directory.as_uri()))
    cluster.wait_until(lambda: list_store_alarms(cluster, "node-1.*same `url`"), "the alarm")
    for index in (2, 3):
        cluster.stop_node(index, signal.SIGKILL)
    if is_forced:
        cluster.wait_until_down(2, 3)
        poll_until(lambda: any(wrong_directory.iterdir()), 5)
    for index in (2, 3):
        cluster.start_node(index)

    def are_all_nodes_up():
        return cluster.has_leader() and all(node["state"] == "up" for node in cluster.query_json("status")["nodes"])

    cluster.wait_until(are_all_nodes_up, "all nodes")
    restart_first_node(cluster, config)
    cluster.wait_until(are_all_nodes_up, "all nodes")
    previous = find_backup(cluster)
    cluster.run_command("links", "set-capacity", "777G", "a")
    has_backup = poll_until(lambda: find_backup(cluster) != previous, 40, interval=1)
    audit = cluster.run_command("release-lost-data", "--objects", check=False).stdout
    assert has_backup and "Nothing to release" in audit, f"{has_backup=}, {audit=}"
