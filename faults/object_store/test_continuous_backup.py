"""The reports and the control state are backed up continuously, and `restore` reads them from the store."""

import re
import shutil
import signal

import pytest

from flow_encoding import HOUR, START, build_key, build_rate_records, encode_csv, format_time
from store_driver import (
    CREDENTIALS,
    WEED_BINARY,
    DirectoryStore,
    add_store,
    create_other_cluster,
    create_store,
    find_backup,
    flip_last_bit,
    list_store_alarms,
    restore_from_store,
    wait_for_backup,
    write_table,
)
from test_lost_publications import has_two_copies, publish_hour, wait_for_success

RESTORE_COMMAND = ["restore", "--config", "cluster/node-1.toml"]


def start_with_directory(cluster, **settings):
    store = DirectoryStore(cluster)
    cluster.start_nodes()
    add_store(cluster, **store.settings, **settings)
    publish_hour(cluster, START)
    wait_for_backup(cluster)
    return store


def test_restore_has_every_version_bill_and_setting(cluster):
    """The store is added to a cluster that already has a report."""
    cluster.start_nodes()
    content = encode_csv(build_rate_records(START, [4] * 24, build_key(1), direction="in"))
    cluster.send_file("a.csv", content)
    cluster.publish_hours(START + HOUR)
    add_store(cluster, **create_store(cluster).settings)
    cluster.publish_hours()
    period = ["--from", START + 300, "--to", START + 600]
    cluster.run_command("records", "withdraw", "--tap", "a", *period, "--reason", "test", "--confirm")
    cluster.wait_until_published()
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 2)
    cluster.run_command("bills", "issue", "a", "--month", format_time(START)[:7], "--allow-incomplete")
    wait_for_backup(cluster)
    assert not list_store_alarms(cluster)
    versions = cluster.query_json("versions", "list")
    bills = [(bill["number"], bill["link"]) for bill in cluster.query_json("bills", "list")["bills"]]
    hourly_bytes = cluster.get_hourly_bytes()
    cluster.destroy_nodes(1, 2, 3)

    restore_from_store(cluster)
    cluster.run_command("versions", "verify")
    restored_digests = {version["digest"] for version in cluster.query_json("versions", "list")}
    assert len(versions) >= 3
    assert {version["digest"] for version in versions} <= restored_digests
    assert [(bill["number"], bill["link"]) for bill in cluster.query_json("bills", "list")["bills"]] == bills != []
    assert cluster.get_hourly_bytes() == hourly_bytes
    assert cluster.query_json("links", "list")["capacities"]


def test_store_sees_no_plain_text(cluster):
    store = start_with_directory(cluster)
    key = (cluster.data_directory / "object-store.key").read_text().strip()
    secrets = [b"video.example", b"SPAR", b"SPRAFT", b"node-1", key.encode(), bytes.fromhex(key)]
    assert store.list_objects("*/reports/*")
    for path in store.list_objects():
        assert not [secret for secret in secrets if secret in path.read_bytes()], path


def test_outage_delays_no_report_and_backup_catches_up(cluster):
    store = create_store(cluster)
    cluster.start_nodes()
    add_store(cluster, **store.settings)
    wait_for_backup(cluster)
    store.start_outage()
    publish_hour(cluster, START)
    cluster.wait_until(lambda: list_store_alarms(cluster, "backing up"), "the alarm", timeout=60)
    publish_hour(cluster, START + 2 * HOUR)
    store.end_outage()
    cluster.wait_until(lambda: not list_store_alarms(cluster), "the end of the alarms")
    wait_for_backup(cluster)
    cluster.destroy_nodes(1, 2, 3)
    restore_from_store(cluster)
    assert cluster.get_hourly_bytes() == {START: 100_000, START + 2 * HOUR: 100_000}


@pytest.mark.parametrize("mistake", ["directory", "endpoint", *(["secret", "bucket"] if WEED_BINARY else [])])
def test_wrong_store_raises_alarm_and_stops_no_saving(cluster, mistake):
    if mistake == "directory":
        settings, cause = {"url": (cluster.directory / "absent").as_uri()}, "cannot open .*absent: No such file"
    elif mistake == "endpoint":
        endpoint = f"http://127.0.0.1:{next(cluster.free_ports)}"
        settings, cause = {"url": "s3://flows", "endpoint": endpoint, **CREDENTIALS}, f"{endpoint}.*refused"
    elif mistake == "secret":
        settings, cause = {**create_store(cluster).settings, "secret": "wrong"}, "SignatureDoesNotMatch"
    else:
        settings, cause = {**create_store(cluster).settings, "url": "s3://absent"}, "the bucket does not exist"
    cluster.start_nodes()
    add_store(cluster, **settings)
    publish_hour(cluster, START)
    assert cluster.get_total_bytes() == 100_000
    for index in (1, 2, 3):
        cluster.wait_until(lambda index=index: list_store_alarms(cluster, f"node-{index}.*{cause}"), "the alarm")
        assert re.search(cause, (cluster.data_directory / f"node-{index}.log").read_text())
    assert not (cluster.directory / "absent").exists()


@pytest.mark.parametrize("mistake", ["key", "table"])
def test_node_with_other_configuration_raises_alarm(cluster, mistake):
    start_with_directory(cluster)
    cluster.stop_node(3)
    path = cluster.data_directory / "node-3.toml"
    if mistake == "key":
        (cluster.data_directory / "other.key").write_text("0" * 64)
        path.write_text(path.read_text().replace("object-store.key", "other.key"))
    else:
        path.write_text(re.sub(r"\[object_store\][^\[]*", "", path.read_text()))
    cluster.start_node(3)
    cause = {"key": "node-3.*another key", "table": "configuration lacks"}[mistake]
    cluster.wait_until(lambda: list_store_alarms(cluster, cause), "the alarm")


def test_restore_beside_running_cluster_writes_under_own_prefix(cluster):
    """A drill restores the backup on other hosts, twice. Neither copy changes an object of the original."""
    store = start_with_directory(cluster)
    prefix, _ = find_backup(cluster)
    reports = {path: path.read_bytes() for path in store.list_objects("*/reports/*")}
    drill = create_other_cluster(cluster)
    drill.start_nodes()
    add_store(drill, **store.settings, key_file=str(cluster.data_directory / "object-store.key"))
    drill.wait_until(lambda: len(store.list_objects("*/marker")) == 2, "the prefix of the second cluster")
    for index in (1, 2):
        drill.destroy_nodes(1, 2, 3)
        restore_from_store(drill, "--backup", prefix)
        publish_hour(drill, START + 2 * index * HOUR)
        drill.wait_until(lambda index=index: len(store.list_objects("*/marker")) == 2 + index, "another prefix")
        assert drill.get_hourly_bytes() == {START: 100_000, START + 2 * index * HOUR: 100_000}
    publish_hour(cluster, START + HOUR)
    assert {path: path.read_bytes() for path in reports} == reports
    assert not list_store_alarms(cluster)
    refusal = cluster.run_command(*RESTORE_COMMAND, check=False).stderr
    assert "several clusters" in refusal
    assert prefix in refusal


def test_second_restore_continues_from_first_one(cluster):
    start_with_directory(cluster)
    prefixes = {find_backup(cluster)[0]}
    for index in (1, 2):
        cluster.destroy_nodes(1, 2, 3)
        restore_from_store(cluster)
        publish_hour(cluster, START + 2 * index * HOUR)
        wait_for_backup(cluster)
        prefixes.add(find_backup(cluster)[0])
    assert len(prefixes) == 3
    assert cluster.get_hourly_bytes() == {START + index * HOUR: 100_000 for index in (0, 2, 4)}


@pytest.mark.parametrize("fault", ["damaged", "missing", "emptied"])
def test_lost_object_raises_alarm_and_is_uploaded_again(cluster, fault):
    store = start_with_directory(cluster, backup_interval="50ms")
    path = store.list_objects("*/reports/0000000000-*")[0]
    damaged = None
    if fault == "damaged":
        flip_last_bit(path)
        damaged = path.read_bytes()
    elif fault == "missing":
        path.unlink()
    else:
        path.parent.parent.rename(cluster.directory / "deleted")
    cluster.wait_until(lambda: list_store_alarms(cluster, "uploaded again"), "the alarm")
    cluster.wait_until(lambda: path.exists() and path.read_bytes() != damaged, "the new object")
    wait_for_backup(cluster)
    cluster.destroy_nodes(1, 2, 3)
    restore_from_store(cluster)
    assert cluster.get_hourly_bytes() == {START: 100_000}


def test_restore_refuses_damaged_objects_and_wrong_key(cluster):
    store = start_with_directory(cluster)
    cluster.destroy_nodes(1, 2, 3)

    def assert_refusal(pattern):
        result = cluster.run_confirmed(*RESTORE_COMMAND, check=False)
        assert result.returncode
        assert re.search(pattern, result.stderr), result.stderr
        assert not (cluster.data_directory / "node-1/control/identity").exists()
        return result.stderr

    key_path = cluster.data_directory / "object-store.key"
    key = key_path.read_text()
    key_path.write_text("0" * 64)
    assert_refusal("another key")
    key_path.write_text(key)
    report_path = store.list_objects("*/reports/0000000000-*")[0]
    flip_last_bit(report_path)
    assert_refusal(f"{report_path.name}: it is damaged")
    flip_last_bit(report_path)
    flip_last_bit(store.list_objects("*/control/*")[-1])
    restore_from_store(cluster, "--backup", re.search(r"--backup (\S+)", assert_refusal("damaged"))[1])
    assert cluster.get_hourly_bytes() == {START: 100_000}


@pytest.mark.slow
def test_report_is_readable_after_loss_of_all_nodes_that_had_it(cluster):
    """N484: the west site is stopped. The east site publishes an hour, and is then destroyed. The vote-only node keeps
    the control state that names the hour, but not the report."""
    cluster.resources.callback(cluster.stop_nodes)
    options = ["--nodes", 5, "--zones", "east,east,west,west,office", "--vote-only", 5, "--taps", "a"]
    options += ["--object-store", write_table(cluster, **create_store(cluster).settings)]
    cluster.run_command("cluster", "up", "--data-dir", "cluster", "--base-port", cluster.base_port, *options)
    publish_hour(cluster, START)
    cluster.wait_until(lambda: has_two_copies(cluster), "two copies")
    cluster.stop_node(3)
    cluster.stop_node(4)
    cluster.wait_until_down(3, 4)
    publish_hour(cluster, START + 2 * HOUR)
    wait_for_backup(cluster)
    cluster.destroy_nodes(1, 2)
    cluster.stop_node(5, signal.SIGKILL)
    shutil.rmtree(cluster.data_directory / "node-5/reports")
    for index in (3, 4, 5):
        cluster.start_node(index)
    cluster.wait_until_down(1, 2)
    wait_for_success(cluster, "nodes", "remove", "--force", "node-1", "node-2")
    wait_for_success(cluster, "release-lost-data", "--confirm")
    assert cluster.get_hourly_bytes() == {START: 100_000, START + 2 * HOUR: 100_000}
    cluster.run_command("versions", "verify")


def test_provision_adds_store_to_existing_hosts_and_keeps_its_key(cluster):
    def provision_hosts(hosts, *options):
        return cluster.run_command("provision", "--hosts", hosts, "--taps", "a", "--output-dir", "site", *options)

    site = cluster.directory / "site"
    provision_hosts("gw1,gw2")
    table = write_table(cluster, url="s3://flows/site", endpoint="http://127.0.0.1:1", **CREDENTIALS)
    assert "gw1/node.toml" in provision_hosts("gw1,gw2", "--object-store", table).stdout
    key = (site / "object-store.key").read_text()
    provision_hosts("gw1,gw2,gw3")
    provision_hosts("gw1,gw2", "--object-store", write_table(cluster, url="file:///mnt/flows"))
    for host, url in [("gw1", "file:///mnt/flows"), ("gw3", "s3://flows/site")]:
        assert url in (site / "hosts" / host / "node.toml").read_text()
        key_path = site / "hosts" / host / "object-store.key"
        assert (key_path.read_text(), key_path.stat().st_mode & 0o777) == (key, 0o600)


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"url": "s3://flows", "endpoint": "http://127.0.0.1:1"}, "needs `credentials_file`"),
        ({"url": "s3://flows", "endpoint": "http://127.0.0.1:1", "secret": "", **CREDENTIALS}, "exactly two lines"),
        ({"url": "/mnt/flows"}, "`url` must be"),
        ({"url": "file://mnt/flows"}, "`url` must be"),
        ({"url": "file:///mnt/flows", **CREDENTIALS}, "have no effect"),
        ({"url": "s3://flows", "endpoint": "127.0.0.1:1", **CREDENTIALS}, "`endpoint` must be"),
        ({"url": "file:///mnt/flows", "retention": "0d"}, "`retention` is"),
        ({"url": "file:///mnt/flows", "key_file": "rules.toml"}, "invalid key"),
    ],
)
def test_invalid_table_is_refused_before_any_file_is_written(cluster, settings, cause):
    options = ["--hosts", "gw1,gw2", "--taps", "a", "--output-dir", "site"]
    result = cluster.run_command("provision", *options, "--object-store", write_table(cluster, **settings), check=False)
    assert result.returncode
    assert cause in result.stderr
    assert not (cluster.directory / "site").exists()
