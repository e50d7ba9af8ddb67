"""LM1, LM2, CR7: long corrections and large versions need bounded memory, files, objects and responses."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from configured_cluster import find_leader, start_configured_nodes
from flow_encoding import HOUR, START, build_key, build_record, encode_csv, format_time
from limits_support import build_rules, write_dense_file
from store_driver import DirectoryStore, add_store, restore_from_store, wait_for_backup
from test_lost_publications import wait_for_success
from test_review_large_versions import measure_stored_bytes, publish_wide_hours, start_links, write_rules

pytestmark = pytest.mark.slow

MIB = 1 << 20
# A file has at most 8 MiB of sections, and a manifest.
MAX_FILE_BYTES = 8 * MIB + 256 * 1024
MAX_SLICE_BYTES = 33 * MIB
LABEL_COUNT = 4000


def list_report_files(cluster, index=1):
    return {path.name: path for path in cluster.data_directory.glob(f"node-{index}/reports/*.publication")}


def list_packs(cluster, index=1):
    return [name for name in list_report_files(cluster, index) if int(name.split("-")[0]) >= 1 << 63]


def list_digests(cluster):
    return {version["digest"] for version in cluster.query_json("versions", "list")}


def query_rows(cluster):
    period = ["--from", START - 48 * HOUR, "--to", START + 3 * HOUR]
    return cluster.query_json("traffic", *period, "--group-by", "label,link,direction")["rows"]


def export_files(cluster, directory_name):
    """Returns the content of each table of traffic, by path."""
    cluster.run_command("export", "--output-dir", directory_name, timeout=600)
    directory = cluster.directory / directory_name
    paths = (path for path in directory.rglob("*.parquet") if path.parent.name not in ("versions", "coverage"))
    return {path.relative_to(directory): path.read_bytes() for path in paths}


def send_late_record(cluster, hours):
    record = build_record(hours[0], 900_000 * len(hours), build_key(10**6), len(hours) * HOUR - 1, direction="in")
    cluster.send_file("late.csv", encode_csv([record]), name="link0")
    return 900_000 * len(hours)


@pytest.mark.parametrize("cause", ["late-record", "withdrawal"])
def test_long_correction_of_one_link_stays_within_memory_budget(cluster, cause):
    """lm_correction.py with a sixth of its links, two thirds of its hours and a quarter of its budget."""
    budget_mib, application_count = 256, 2000
    hours = range(START - 47 * HOUR, START + HOUR, HOUR)
    cluster.write_file("rules.toml", build_rules(application_count).encode())
    links = [f"link{index}" for index in range(4)]
    processes = start_configured_nodes(cluster, links, engine_settings={"memory_budget_bytes": budget_mib * MIB})
    for first_index in range(0, len(hours), 4):
        sent_hours = hours[first_index : first_index + 4]
        for link_index, link in enumerate(links):
            write_dense_file(cluster.directory / "flows.csv", link_index, application_count, sent_hours)
            cluster.run_tap("--until", sent_hours.stop, "flows.csv", name=link, timeout=120)
        cluster.wait_until_published(300)
    cluster.publish_hours(hours.stop, timeout=300)
    expected_bytes, stored_bytes = cluster.get_total_bytes(), measure_stored_bytes(cluster)
    link_bytes = sum(row["bytes"] for row in query_rows(cluster) if row["link"] == "link0")
    for process in processes.values():
        # Resets VmHWM.
        Path(f"/proc/{process.pid}/clear_refs").write_text("5")
    if cause == "late-record":
        expected_bytes += send_late_record(cluster, hours)
    else:
        period = ["--from", hours[0], "--to", hours[-1] + HOUR]
        cluster.run_command("records", "withdraw", "--tap", "link0", *period, "--reason", "test", "--confirm")
        expected_bytes -= link_bytes
    cluster.wait_until_published(600)
    peak_mib, added_bytes = cluster.get_peak_memory_mib(), measure_stored_bytes(cluster) - stored_bytes
    print(f"{peak_mib=}, {stored_bytes=}, {added_bytes=}")
    assert cluster.get_total_bytes() == expected_bytes
    assert peak_mib <= budget_mib
    assert added_bytes <= stored_bytes * (0.2 if cause == "late-record" else 0.5)
    assert max(path.stat().st_size for path in list_report_files(cluster).values()) <= MAX_FILE_BYTES


def test_correction_survives_kill_of_leader_between_packs(cluster):
    hours = [START - index * HOUR for index in reversed(range(12))]
    start_links(cluster, 2, LABEL_COUNT)
    publish_wide_hours(cluster, hours, LABEL_COUNT)
    expected_rows = sorted((row["label"][5:], row["link"], row["bytes"]) for row in query_rows(cluster))
    leader_index = int(find_leader(cluster).removeprefix("node-"))
    assert not list_packs(cluster, leader_index)
    other_rules = write_rules(cluster, LABEL_COUNT, "other", "other.toml")
    cluster.run_command("rules", "reclassify", other_rules, "--from", hours[0])
    cluster.wait_until(lambda: list_packs(cluster, leader_index), "the first pack", timeout=300)
    cluster.stop_node(leader_index, signal.SIGKILL)
    cluster.wait_until(cluster.has_leader, "a leader")
    cluster.start_node(leader_index)
    cluster.wait_until_published(600)
    rows = query_rows(cluster)
    assert {row["label"][:5] for row in rows} == {"other"}
    assert sorted((row["label"][5:], row["link"], row["bytes"]) for row in rows) == expected_rows

    def has_only_committed_files():
        cluster.run_command("backup", "backup.tar.gz", timeout=120)
        names = subprocess.check_output(["tar", "-tzf", cluster.directory / "backup.tar.gz"], text=True).split()
        expected = {Path(name).name for name in names if name.endswith(".publication")}
        return all(set(list_report_files(cluster, index)) == expected for index in (1, 2, 3))

    cluster.wait_until(has_only_committed_files, "the removal of unused packs", timeout=120)


@pytest.mark.parametrize("first_release", ["current", "0.5.0"])
def test_large_version_and_its_correction_reach_every_copy(cluster, first_release):
    """LM2 and CR7, with a version of about 40 MB. That is two pages of an export. 0.5.0 stores it as one file."""
    current_binary = cluster.binary
    if first_release != "current":
        cluster.binary = os.environ.get("SPLITPATH_0_5_BINARY") or pytest.skip("SPLITPATH_0_5_BINARY is unset")
    start_links(cluster, 12, 2 * LABEL_COUNT)
    publish_wide_hours(cluster, [START], 2 * LABEL_COUNT)
    first_digests, first_bytes = list_digests(cluster), measure_stored_bytes(cluster)
    assert first_bytes > MAX_SLICE_BYTES
    if first_release != "current":
        cluster.stop_nodes()
        cluster.binary = current_binary
        cluster.start_nodes()
        cluster.wait_until(lambda: not cluster.run_command("nodes", "finish-upgrade", check=False).returncode, "it")
    store = DirectoryStore(cluster)
    add_store(cluster, **store.settings)
    expected_bytes = cluster.get_total_bytes() + send_late_record(cluster, [START])
    cluster.wait_until_published(300)
    assert measure_stored_bytes(cluster) - first_bytes < first_bytes / 10
    digests, rows = list_digests(cluster), query_rows(cluster)
    assert first_digests < digests
    assert sum(row["bytes"] for row in rows) == expected_bytes
    wait_for_backup(cluster)
    # That has set a capacity, on which `is_partial` depends.
    files = export_files(cluster, "export")
    max_object_bytes = MAX_FILE_BYTES if first_release == "current" else MAX_SLICE_BYTES
    assert max(path.stat().st_size for path in store.list_objects("*/reports/*")) <= max_object_bytes

    # The files that no node has are restored from the store.
    large_names = [name for name, path in list_report_files(cluster).items() if path.stat().st_size > 4 * MIB]
    cluster.stop_nodes()
    for index in (1, 2, 3):
        for name in large_names:
            list_report_files(cluster, index)[name].unlink()
    cluster.start_nodes()
    assert query_rows(cluster) == rows
    cluster.run_command("versions", "verify", timeout=300)

    cluster.destroy_nodes(1, 2, 3)
    restore_from_store(cluster)
    cluster.run_command("versions", "verify", timeout=300)
    assert digests <= list_digests(cluster)
    for index in (2, 3):
        has_files = lambda index=index: set(large_names) <= set(list_report_files(cluster, index))  # noqa: E731
        cluster.wait_until(has_files, "the copies of a new node", timeout=120)
    # Until then, the restored hours are exported as partial.
    cluster.run_command("links", "confirm-restore")
    restored_files = export_files(cluster, "restored")
    assert files
    assert [path for path in files if restored_files.get(path) != files[path]] == []


@pytest.mark.parametrize("has_open_flow", [False, True], ids=["ended-flows", "open-flow"])
def test_next_hour_is_published_while_long_correction_is_built(cluster, has_open_flow):
    """The delay of CR2. An open flow whose label changes makes the live track wait for the correction's last stage."""
    hours = [START - index * HOUR for index in reversed(range(24))]
    start_links(cluster, 1, LABEL_COUNT)
    publish_wide_hours(cluster, hours, LABEL_COUNT)

    def send_flow(start, until):
        key = build_key(10**6)._replace(src_port=50_000, dst_port=1)
        sides = (("out", key), ("in", key.swap_endpoints()))
        records = [build_record(start, 1000, side_key, 10, direction=direction) for direction, side_key in sides]
        cluster.send_file("next.csv", encode_csv(records), "--until", until, name="link0")

    send_flow(START + 2 * HOUR - (60 if has_open_flow else 3000), START + 2 * HOUR + 30)
    cluster.wait_until_published(120)
    other_rules = write_rules(cluster, LABEL_COUNT, "other", "other.toml")
    cluster.run_command("rules", "reclassify", other_rules, "--from", hours[0])
    cluster.wait_until(lambda: any(list_packs(cluster, index) for index in (1, 2, 3)), "the first pack", timeout=300)
    send_flow(START + 2 * HOUR + 40, START + 3 * HOUR + 30)
    cluster.wait_until_published(600)
    versions = cluster.query_json("versions", "list")
    publications = {(version["hour"], version["version"]): version["publication"] for version in versions}
    assert publications[format_time(START + 2 * HOUR), 1] < publications[format_time(hours[0]), 2]
    assert {row["label"][:5] for row in query_rows(cluster)} == {"other"}


def test_vote_only_node_keeps_packs_that_only_one_site_has(cluster):
    cluster.tap_names = [f"link{index}" for index in range(4)]
    write_rules(cluster, 2 * LABEL_COUNT)
    cluster.resources.callback(cluster.stop_nodes)
    options = ["--nodes", 5, "--zones", "east,east,west,west,office", "--vote-only", 5, "--rules", "rules.toml"]
    options += ["--taps", ",".join(cluster.tap_names), "--base-port", cluster.base_port]
    cluster.run_command("cluster", "up", "--data-dir", "cluster", *options)
    cluster.stop_node(3)
    cluster.stop_node(4)
    cluster.wait_until_down(3, 4)
    publish_wide_hours(cluster, [START], 2 * LABEL_COUNT)
    rows = query_rows(cluster)
    assert list_packs(cluster, 5)
    cluster.destroy_nodes(1, 2)
    cluster.start_node(3)
    cluster.start_node(4)
    cluster.wait_until_down(1, 2)
    wait_for_success(cluster, "nodes", "remove", "--force", "node-1", "node-2")
    wait_for_success(cluster, "versions", "verify")
    assert query_rows(cluster) == rows


def test_next_hour_is_published_while_many_dense_hours_get_counters(cluster):
    """CR2. An hour that closes during an import, or a change of the tolerance, must precede the last new version."""
    hours = [START - index * HOUR for index in reversed(range(40, 64))]
    period = {"start": hours[0], "end": hours[-1] + HOUR}
    start_links(cluster, 1, 2 * LABEL_COUNT)
    publish_wide_hours(cluster, hours, 2 * LABEL_COUNT)
    rows = "".join(f"{format_time(start)},1000,1000\n" for start in range(period["start"], period["end"], 300))
    path = cluster.write_file("counters.csv", f"time,in_bps,out_bps\n{rows}".encode())

    def close_hours_during(command, version_number, watermarks):
        def list_publications():
            versions = cluster.query_json("versions", "list")
            return sorted(version["publication"] for version in versions if version["version"] == version_number)

        def close_next_hour():
            if watermark := next(watermarks, None):
                cluster.run_tap("--until", watermark + 30, name="link0", timeout=300)
            return len(list_publications()) == len(hours)

        process = cluster.start_process(*command)
        cluster.wait_until(close_next_hour, "the new versions", timeout=300)
        assert process.wait(60) == 0
        publications = list_publications()
        # An hour without records takes a publication's number, but has no stored version.
        assert set(range(publications[0], publications[-1])) - set(publications), publications

    later_hours = range(hours[-1] + 2 * HOUR, START, HOUR)
    close_hours_during(["counters", "import", "--link", "link0", path], 2, iter(later_hours[:19]))
    assert not cluster.is_complete("link0", **period)
    command = ["links", "set-counter-tolerance", 100, "link0", "--from", hours[0]]
    close_hours_during(command, 3, iter(later_hours[19:]))
    assert cluster.is_complete("link0", **period)
