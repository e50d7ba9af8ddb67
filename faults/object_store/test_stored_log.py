"""The log and the checkpoints are in the store, so time that the nodes have evicted stays correctable."""

import re
import shutil
import signal
import time
from datetime import datetime
from urllib.request import ProxyHandler, build_opener

import pytest

from configured_cluster import find_leader
from flow_encoding import DAY, HOUR, INTERVAL, START, build_key, build_record, encode_csv, format_time
from store_driver import (
    DirectoryStore,
    create_other_cluster,
    create_store,
    flip_last_bit,
    list_store_alarms,
    prepare_store,
    restore_from_store,
    wait_for_backup,
    write_table,
)

FLOW_COUNT = 6
FLOW_BYTES = 1100
ONE_SIDED = "unclassified-one-sided"
# Every step gets a checkpoint, and nodes evict what is older than the open hour.
ENGINE_SETTINGS = {"retention_ms": 1, "checkpoint_bytes": 1, "correction_interval_ms": 100}
OTHER_RULES = b'[[rule]]\nlabel = "streaming"\nserver_name = ["video.example"]\n'


def build_halves(hour, tap, **columns):
    """Returns the requests (tap a) or the replies (tap b) of FLOW_COUNT flows in the hour at `hour`."""
    keys = [
        (hour + 60 + 2 * INTERVAL * index, build_key(hour // HOUR % 9999 * 10 + index)) for index in range(FLOW_COUNT)
    ]
    if tap == "a":
        return [build_record(start, 100, key, server_name="video.example", **columns) for start, key in keys]
    return [build_record(start + 1, 1000, key.swap_endpoints(), **columns) for start, key in keys]


def start_nodes(cluster, store, engine_settings=ENGINE_SETTINGS, storage_settings=None, node_count=3, **settings):
    # A short retention is accepted only together with `engine_settings`.
    retention = {"retention": f'"{settings.pop("retention")}"'} if "retention" in settings else {}
    prepare_store(cluster, **store.settings, **settings)
    cluster.start_nodes("a", "b", node_count=node_count)
    cluster.stop_nodes()
    for path in cluster.data_directory.glob("node-*.toml"):
        config = path.read_text()
        tables = {"[engine]\n": engine_settings, "[storage]\n": storage_settings or {}, "[object_store]\n": retention}
        for table, values in tables.items():
            config = config.replace(table, table + "".join(f"{key} = {value}\n" for key, value in values.items()))
        path.write_text(config)
    cluster.start_nodes()


def send_halves(cluster, hours, tap, *options):
    records = [record for hour in hours for record in build_halves(hour, tap)]
    cluster.send_file(f"{tap}-{hours[0]}.csv", encode_csv(records), *options, name=tap)


def publish_hours(cluster, hours, late_hours=()):
    """Publishes `hours` one by one. `late_hours` lack their replies."""
    for hour in hours:
        until = ["--until", hour + HOUR + 30]
        send_halves(cluster, [hour], "a", *until)
        if hour in late_hours:
            cluster.run_tap(*until, name="b")
        else:
            send_halves(cluster, [hour], "b", *until)
        cluster.wait_until_published()


def parse_time(text):
    return datetime.fromisoformat(text).timestamp() if text else 0


def wait_for_eviction(cluster, until):
    cluster.wait_until(lambda: parse_time(cluster.query_json("status")["local_from"]) >= until, "the eviction")
    assert get_store_status(cluster)["uploaded_until_ms"] >= until * 1000


def list_rows(cluster):
    """Returns the bytes and flows by hour and label."""
    return {
        (parse_time(report["hour"]), row["label"]): (row["bytes"], row["flows"])
        for report in cluster.query_json("report")
        for row in report["rows"]
        if row["bytes"]
    }


def build_rows(hours, label="video"):
    return {(hour, label): (FLOW_COUNT * FLOW_BYTES, FLOW_COUNT) for hour in hours}


def wait_for_rows(cluster, expected, timeout=40):
    cluster.wait_until(lambda: list_rows(cluster) == expected, f"the rows {expected}", timeout)


def list_hours(hour_count, first_hour=START):
    return [first_hour + index * HOUR for index in range(hour_count)]


def list_log_objects(store, hour):
    """Returns the objects whose name says that they have records of `hour`."""

    def has_hour(path):
        bounds = [int(digits, 16) * INTERVAL for digits in path.name.split("-")[3:]]
        return any(start < hour + HOUR and hour < end for start, end in zip(bounds[::2], bounds[1::2], strict=True))

    return [path for path in store.list_objects("*/log/*/*") if has_hour(path)]


def publish_in_separate_objects(cluster, store, hours, late_hour):
    for hour in hours:
        publish_hours(cluster, [hour], [late_hour])
        tap_count = 1 if hour == late_hour else 2
        cluster.wait_until(lambda hour=hour, count=tap_count: len(list_log_objects(store, hour)) == count, "the upload")


def test_corrections_35_days_back_equal_cluster_that_was_always_right(cluster):
    old_hours = list_hours(4, START - 35 * DAY)
    hours = [*old_hours, START - 20 * DAY, *list_hours(3)]
    late_hour, withdrawn_hour, reclassified_hour, _ = old_hours
    start_nodes(cluster, create_store(cluster))
    publish_hours(cluster, hours, [late_hour])
    wait_for_eviction(cluster, START + HOUR)
    assert cluster.query_json("status")["retained_from"] is None

    send_halves(cluster, [late_hour], "b")
    period = ["--from", withdrawn_hour, "--to", withdrawn_hour + 6 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "b", *period, "--reason", "test", "--confirm")
    cluster.wait_until_published()
    cluster.run_command(
        "rules", "reclassify", cluster.write_file("other.toml", OTHER_RULES), "--from", reclassified_hour
    )
    cluster.wait_until_published()
    # The comparison with the stored log shows that these records are saved already.
    cluster.send_file("again.csv", encode_csv(build_halves(late_hour, "a")[:3]), check=False)

    control = create_other_cluster(cluster)
    control.start_nodes("a", "b")
    control.run_command("rules", "activate", control.write_file("other.toml", OTHER_RULES), "--from", reclassified_hour)
    for tap in ("a", "b"):
        records = [record for hour in hours for record in build_halves(hour, tap)]
        kept = [row for row in records if tap == "a" or not 0 <= row["start"] - withdrawn_hour < 6 * INTERVAL]
        control.send_file(f"{tap}.csv", encode_csv(kept), "--until", hours[-1] + HOUR + 30, name=tap)
    control.wait_until_published()
    expected = list_rows(control)
    assert {label for _, label in expected} == {"video", "streaming", ONE_SIDED}
    wait_for_rows(cluster, expected)
    assert not list_store_alarms(cluster)
    cluster.run_command("versions", "verify")


@pytest.mark.parametrize("is_restored", [False, True], ids=["control", "restored"])
def test_swap_35_days_back_equals_cluster_that_was_always_right(cluster, is_restored):
    """The taps are swapped in the second hour. With `is_restored`, all nodes are lost after the swap."""
    hours = [*list_hours(3, START - 35 * DAY), START - 20 * DAY, *list_hours(3)]
    start_nodes(cluster, create_store(cluster))
    for hour in hours:
        for tap, name in zip("ab", "ba" if hour == hours[1] else "ab", strict=True):
            records = build_halves(hour, tap, direction="out" if tap == "a" else "in")
            cluster.send_file(f"{tap}-{hour}.csv", encode_csv(records), "--until", hour + HOUR + 30, name=name)
        cluster.wait_until_published()
    wait_for_eviction(cluster, START + HOUR)
    period = ["--from", hours[1], "--to", hours[2]]
    cluster.run_command(
        "records", "move", "--tap", "a", "--to-tap", "b", "--swap", *period, "--reason", "t", "--confirm"
    )
    cluster.wait_until_published()
    if is_restored:
        wait_for_backup(cluster)
        cluster.destroy_nodes(1, 2, 3)
        restore_from_store(cluster)
    # The comparison with the stored log finds the moved records, and the correction joins them on their new link.
    cluster.run_tap(f"a-{hours[1]}.csv")
    cluster.run_command("rules", "reclassify", cluster.write_file("other.toml", OTHER_RULES), "--from", hours[1])
    cluster.wait_until_published()

    control = create_other_cluster(cluster)
    control.start_nodes("a", "b")
    control.run_command("rules", "activate", control.write_file("other.toml", OTHER_RULES), "--from", hours[1])
    for tap in ("a", "b"):
        files = [cluster.directory / f"{tap}-{hour}.csv" for hour in hours]
        control.run_tap(*files, "--until", hours[-1] + HOUR + 30, name=tap)
    control.wait_until_published()
    query = [
        "traffic",
        "--from",
        hours[0],
        "--to",
        hours[2] + HOUR,
        "--step",
        "5m",
        "--group-by",
        "label,link,direction",
    ]
    expected = control.query_json(*query)["rows"]
    assert {"video", "streaming"} <= {row["label"] for row in expected}
    assert cluster.query_json(*query)["rows"] == expected
    assert list_rows(cluster) == list_rows(control)
    cluster.run_command("versions", "verify")


def test_nodes_delete_evicted_log_and_store_has_each_batch_once(cluster):
    store = DirectoryStore(cluster)
    start_nodes(cluster, store)
    hours = list_hours(4)

    def has_local_record():
        paths = cluster.data_directory.glob("node-*/storage/log/*.segment")
        return any(b"first.example" in path.read_bytes() for path in paths)

    cluster.send_file("first.csv", encode_csv([build_record(START, 100, server_name="first.example")]))
    assert has_local_record()
    publish_hours(cluster, hours)
    wait_for_eviction(cluster, hours[2])
    cluster.wait_until(lambda: not has_local_record(), "the deletion of the local copies")
    assert not any(b"first.example" in path.read_bytes() for path in store.list_objects("*/log/*/*"))
    for directory in store.directory.glob("*/log/*"):
        bounds = [[int(digits, 16) for digits in path.name.split("-")[:2]] for path in sorted(directory.iterdir())]
        assert [start for _, start in bounds] == [0, *(end for end, _ in bounds[:-1])]


def test_correction_of_one_hour_reads_at_most_three_hours(cluster):
    """The objects of all other hours are damaged, so reading one would block the correction."""
    store = DirectoryStore(cluster)
    start_nodes(cluster, store)
    hours = list_hours(9)
    publish_in_separate_objects(cluster, store, hours, hours[4])
    wait_for_eviction(cluster, hours[-1])
    needed = {path for hour in hours[4:7] for path in list_log_objects(store, hour)}
    others = {path for hour in hours for path in list_log_objects(store, hour)} - needed
    assert len(others) >= 8
    for path in others:
        flip_last_bit(path)
    send_halves(cluster, [hours[4]], "b")
    wait_for_rows(cluster, build_rows(hours))
    assert not list_store_alarms(cluster)


def test_outage_delays_only_corrections_of_evicted_time(cluster):
    store = create_store(cluster)
    start_nodes(cluster, store)
    hours = list_hours(7)
    publish_hours(cluster, hours[:4], [hours[0]])
    wait_for_eviction(cluster, hours[3])
    store.start_outage()
    send_halves(cluster, [hours[0]], "b", "--allow-duplicates")
    local_from = cluster.query_json("status")["local_from"]
    for hour in hours[4:]:
        # The replies are late, but version 1 waits for them.
        send_halves(cluster, [hour], "a", "--until", hour + HOUR + 30)
        cluster.run_tap("--until", hour + HOUR - 60, name="b")
        cluster.wait_until(
            lambda hour=hour: parse_time(cluster.query_json("status")["processed_until"]) >= hour + HOUR - 60,
            "the step",
        )
        send_halves(cluster, [hour], "b", "--until", hour + HOUR + 30)
        cluster.wait_until(lambda hour=hour: build_rows([hour]).items() <= list_rows(cluster).items(), "the report")
    assert (hours[0], ONE_SIDED) in list_rows(cluster)
    assert parse_time(cluster.query_json("status")["local_from"]) <= max(parse_time(local_from), hours[5])
    store.end_outage()
    wait_for_rows(cluster, build_rows(hours))
    wait_for_eviction(cluster, hours[-1])
    cluster.wait_until(lambda: not list_store_alarms(cluster), "the end of the alarms")


@pytest.mark.parametrize("fault", ["damaged", "missing"])
@pytest.mark.parametrize("kind", ["log", "checkpoint"])
def test_lost_object_raises_alarm_and_gives_no_wrong_result(cluster, kind, fault):
    store = DirectoryStore(cluster)
    start_nodes(cluster, store, backup_interval="20ms")
    hours = list_hours(5)
    publish_hours(cluster, hours, [hours[1]])
    wait_for_eviction(cluster, hours[-1])
    rows = list_rows(cluster)
    paths = list_log_objects(store, hours[1]) if kind == "log" else store.list_objects("*/blobs/*")
    contents = {path: path.read_bytes() for path in paths}
    for path in paths:
        flip_last_bit(path) if fault == "damaged" else path.unlink()
    send_halves(cluster, [hours[1]], "b", "--allow-duplicates")
    cluster.wait_until(lambda: list_store_alarms(cluster, "release-lost-data --objects"), "the alarm")
    assert list_rows(cluster) == rows
    for path, content in contents.items():
        path.write_bytes(content)
    wait_for_rows(cluster, build_rows(hours))


def test_release_of_missing_object_keeps_later_time_correctable(cluster):
    store = DirectoryStore(cluster)
    start_nodes(cluster, store, backup_interval="20ms")
    hours = list_hours(7)
    publish_in_separate_objects(cluster, store, hours, hours[3])
    wait_for_eviction(cluster, hours[-1])
    assert "Nothing to release" in cluster.run_command("release-lost-data", "--objects").stdout
    for path in list_log_objects(store, hours[1]):
        path.unlink()
    cluster.wait_until(lambda: list_store_alarms(cluster, "the store lacks"), "the alarm")
    # This correction needs no missing object, but its search passes the gap.
    cluster.run_command("rules", "reclassify", cluster.write_file("other.toml", OTHER_RULES), "--from", hours[4])
    preview = cluster.run_command("release-lost-data", "--objects", check=False)
    assert preview.returncode
    assert f"before {format_time(hours[2])[:13]}" in preview.stdout
    assert cluster.query_json("status")["retained_from"] is None
    cluster.run_command("release-lost-data", "--objects", "--confirm")
    send_halves(cluster, [hours[3]], "b")
    wait_for_rows(cluster, build_rows(hours[:4]) | build_rows(hours[4:], "streaming"))
    cluster.wait_until(lambda: not list_store_alarms(cluster, "the store lacks"), "the end of the alarm")


def test_missing_object_is_uploaded_again_while_nodes_have_it(cluster):
    store = DirectoryStore(cluster)
    start_nodes(cluster, store, {"checkpoint_bytes": 1}, backup_interval="20ms")
    publish_hours(cluster, list_hours(3))
    cluster.wait_until(lambda: len(store.list_objects("*/blobs/*")) >= 4, "a checkpoint")
    wait_for_backup(cluster)
    blobs = store.list_objects("*/blobs/*")
    for path in [*blobs, *list_log_objects(store, START)]:
        path.unlink()
    cluster.wait_until(lambda: list_log_objects(store, START) and all(path.exists() for path in blobs), "the objects")
    assert list_store_alarms(cluster, "uploaded again")


def test_expiry_deletes_objects_even_beside_record_with_future_date(cluster):
    store = DirectoryStore(cluster)
    start_nodes(cluster, store, retention="8s", backup_interval="20ms")
    hours = list_hours(6)
    future_hour = START + 10 * HOUR
    records = [*build_halves(START, "a"), build_record(future_hour, 77)]
    cluster.send_file("first.csv", encode_csv(records), "--until", START + HOUR + 30)
    send_halves(cluster, [START], "b", "--until", START + HOUR + 30)
    publish_hours(cluster, hours[1:2])
    cluster.wait_until(lambda: store.list_objects("*/blobs/*"), "a checkpoint")
    old_objects = [*store.list_objects("*/blobs/*"), *list_log_objects(store, START)]
    publish_hours(cluster, [*hours[2:], hours[-1] + HOUR])
    cluster.wait_until(lambda: not any(path.exists() for path in old_objects), "the deletion")
    assert parse_time(cluster.query_json("status")["retained_from"]) >= hours[2]
    assert list_log_objects(store, future_hour)
    cluster.publish_hours(future_hour + HOUR)
    assert cluster.get_hourly_bytes()[future_hour] == 77
    assert not list_store_alarms(cluster)


def test_restore_has_uploaded_records_marks_the_rest_and_keeps_history_correctable(cluster):
    store = create_store(cluster)
    start_nodes(cluster, store)
    hours = list_hours(6)
    publish_hours(cluster, hours[:4], [hours[0]])
    for tap in ("a", "b"):
        send_halves(cluster, [hours[4]], tap, "--until", hours[5] - 60)
    # Several upload intervals stand for the documented 10 minutes.
    time.sleep(3)
    wait_for_backup(cluster)
    load = encode_csv([build_record(hours[5] + index // 10, 40, build_key(200_000 + index)) for index in range(30_000)])
    tap = cluster.start_process("tap", "--name", "a", "--rate", 1000, cluster.write_file("load.csv", load))
    time.sleep(2)
    cluster.destroy_nodes(1, 2, 3)
    tap.kill()

    restore_from_store(cluster)
    cluster.publish_hours(hours[5] + HOUR, timeout=90)
    assert build_rows(hours[1:5]).items() <= list_rows(cluster).items()
    assert cluster.get_hourly_bytes().get(hours[5], 0) < 30_000 * 40
    assert cluster.get_statement("a", start=hours[5], end=hours[5] + HOUR)["range"]["is_complete"] is False
    assert cluster.query_json("status")["retained_from"] is None
    send_halves(cluster, [hours[0]], "b")
    cluster.wait_until(lambda: build_rows(hours[:5]).items() <= list_rows(cluster).items(), "the correction")
    assert not list_store_alarms(cluster)


def test_restored_cluster_deletes_inherited_objects_only_once_they_expire(cluster):
    store = DirectoryStore(cluster)
    start_nodes(cluster, store, backup_interval="20ms")
    hours = list_hours(6)
    publish_hours(cluster, hours[:3])
    wait_for_eviction(cluster, hours[2])
    wait_for_backup(cluster)
    cluster.destroy_nodes(1, 2, 3)
    inherited = [*list_log_objects(store, START), *store.list_objects("*/control/*")]
    reports = store.list_objects("*/reports/*")
    restore_from_store(cluster)
    publish_hours(cluster, hours[3:4])
    # Covers the liveness timeout of the first generation (2.4 s), and the sweep interval (4.8 s).
    time.sleep(8)
    assert all(path.exists() for path in inherited)
    for index in (1, 2, 3):
        cluster.stop_node(index)
        path = cluster.data_directory / f"node-{index}.toml"
        path.write_text(path.read_text().replace("[object_store]\n", '[object_store]\nretention = "1s"\n'))
    cluster.start_nodes()
    publish_hours(cluster, hours[4:])
    cluster.wait_until(lambda: not any(path.exists() for path in inherited), "the deletion")
    assert all(path.exists() for path in reports)


def test_loss_of_both_local_copies_costs_no_retention(cluster):
    start_nodes(cluster, create_store(cluster), {"checkpoint_bytes": 1, "correction_interval_ms": 100}, node_count=5)
    hours = list_hours(4)
    publish_hours(cluster, hours, [hours[0]])
    wait_for_backup(cluster)
    time.sleep(3)
    cluster.stop_nodes()
    for index in range(1, 6):
        for name in ("log", "blobs"):
            shutil.rmtree(cluster.data_directory / f"node-{index}/storage/{name}")
    cluster.start_nodes()
    send_halves(cluster, [hours[0]], "b", "--allow-duplicates")
    wait_for_rows(cluster, build_rows(hours), timeout=60)
    assert cluster.query_json("status")["retained_from"] is None


@pytest.mark.slow
@pytest.mark.parametrize("is_store_down", [False, True], ids=["control", "outage"])
def test_small_disks_evict_or_else_expire(cluster, is_store_down):
    """The log is several times the disk budget. Without the store, time leaves retention, and reports continue."""
    store = create_store(cluster)
    start_nodes(cluster, store, {"correction_interval_ms": 100}, {"disk_budget_bytes": 2 << 20}, upload_interval="1h")
    hours = list_hours(8)
    publish_hours(cluster, hours[:1], hours[:1])
    if is_store_down:
        store.start_outage()
    for hour in hours[1:]:
        keys = (build_key(200_000 + index * 7919 % 9_000_000) for index in range(40_000))
        records = [
            build_record(hour + index * HOUR // 40_000, 40 + index * 31 % 1400, key) for index, key in enumerate(keys)
        ]
        cluster.run_tap("--until", hour + HOUR + 30, name="b")
        cluster.send_file("load.csv", encode_csv(records), "--until", hour + HOUR + 30, timeout=120)
        cluster.wait_until(lambda hour=hour: hour in cluster.get_hourly_bytes(), "the report", timeout=120)
        assert cluster.get_hourly_bytes()[hour] == sum(record["bytes"] for record in records)
    status = cluster.query_json("status")
    if is_store_down:
        assert parse_time(status["retained_from"]) > hours[1]
        return
    assert (status["retained_from"], parse_time(status["local_from"]) > hours[1]) == (None, True)
    send_halves(cluster, hours[:1], "b")
    cluster.wait_until(lambda: build_rows(hours[:1]).items() <= list_rows(cluster).items(), "the correction")


def send_load(cluster, hour):
    """Publishes `hour` with about 1 MB of log, and with the halves of `build_halves`."""
    keys = (build_key(200_000 + index * 7919 % 9_000_000) for index in range(40_000))
    records = [
        build_record(hour + index * HOUR // 40_000, 40 + index * 31 % 1400, key) for index, key in enumerate(keys)
    ]
    send_halves(cluster, [hour], "b", "--until", hour + HOUR + 30)
    records += build_halves(hour, "a")
    cluster.send_file("load.csv", encode_csv(records), "--until", hour + HOUR + 30, timeout=120)
    cluster.wait_until(lambda: hour in cluster.get_hourly_bytes(), "the report", timeout=120)


def wait_for_checkpoint_uploads(cluster, store):
    """`status` shows only the uploads of the log. Those of the checkpoints have ended once 10 s add no blob."""
    first_seen_at = {}

    def is_idle():
        blob_count = len(store.list_objects("*/blobs/*"))
        return blob_count and time.monotonic() - first_seen_at.setdefault(blob_count, time.monotonic()) >= 10

    cluster.wait_until(is_idle, "the uploads of the checkpoints", timeout=90)


def get_store_status(cluster):
    return cluster.query_json("status")["replication"]["object_store"]


@pytest.mark.slow
def test_time_that_the_store_has_stays_correctable_after_an_outage_fills_the_disks(cluster):
    """Only the time that was never uploaded leaves retention. A flow of the last hour before it continues into it."""
    store = DirectoryStore(cluster)
    settings = {"correction_interval_ms": 100, "checkpoint_bytes": 1}
    start_nodes(cluster, store, settings, {"disk_budget_bytes": 2 << 20})
    hours = list_hours(12, START - 4 * HOUR)
    long_flow = build_record(hours[2] + 10, 2400, build_key(7), 2 * HOUR, server_name="video.example")
    cluster.send_file("long.csv", encode_csv([long_flow]), "--until", hours[0])
    publish_hours(cluster, hours[:5], [hours[0], hours[1]])
    cluster.wait_until(lambda: get_store_status(cluster)["uploaded_until_ms"] >= hours[5] * 1000, "the uploads")
    wait_for_checkpoint_uploads(cluster, store)
    store.start_outage()
    send_halves(cluster, [hours[0]], "b")
    cluster.wait_until(lambda: build_rows(hours[:1]).items() <= list_rows(cluster).items(), "the first correction")
    for hour in hours[5:]:
        send_load(cluster, hour)
    status = get_store_status(cluster)
    assert status["error_count"] and status["backlog_batch_count"]
    store.end_outage()
    cluster.wait_until(lambda: not get_store_status(cluster)["backlog_batch_count"], "the uploads", timeout=90)
    (gap,) = get_store_status(cluster)["gaps_ms"]
    assert hours[3] * 1000 <= gap["start"] <= hours[5] * 1000 < hours[7] * 1000 <= gap["end"]
    assert cluster.query_json("status")["retained_from"] is None
    assert "was never uploaded" in cluster.run_command("status").stdout

    # Before the gap: a late file, a swap, the late half of the long flow, and a reclassification.
    send_halves(cluster, [hours[1]], "b")
    swap = ["records", "move", "--tap", "a", "--to-tap", "b", "--swap", "--reason", "test", "--confirm"]
    cluster.run_command(*swap, "--from", hours[0], "--to", hours[1])
    cluster.send_file(
        "half.csv", encode_csv([build_record(hours[2] + 11, 500, build_key(7).swap_endpoints())]), name="b"
    )
    # In the gap: a withdrawal, and a late record.
    assert "left retention" in cluster.run_command(*swap, "--from", hours[5], "--to", hours[6], check=False).stderr
    withdrawal = ["records", "withdraw", "--tap", "b", "--reason", "test", "--confirm", "--to", hours[6]]
    assert "never uploaded" in cluster.run_command(*withdrawal, "--from", hours[0], check=False).stderr
    hourly_bytes = cluster.get_hourly_bytes()
    cluster.run_command(*withdrawal, "--from", hours[5])
    cluster.send_file(
        "late.csv", encode_csv([build_record(hours[6], 77, build_key(8))]), "--allow-duplicates", name="b"
    )
    cluster.wait_until_published(90)
    cluster.run_command("rules", "reclassify", cluster.write_file("other.toml", OTHER_RULES))
    cluster.wait_until_published(90)

    rows = list_rows(cluster)
    assert build_rows(hours[:2], "streaming").items() <= rows.items()
    assert rows[hours[2], "streaming"][1] == FLOW_COUNT + 1
    assert (hours[6], "video") in rows
    changes = [cluster.get_hourly_bytes()[hour] - hourly_bytes[hour] for hour in hours[5:8]]
    assert changes == [-1000 * FLOW_COUNT, 77, 0]
    (report,) = cluster.query_json("report", "--hour", gap["start"] // 1000)
    assert any("never uploaded" in note for note in report["notes"])
    cluster.run_command("versions", "verify")


def test_withdrawal_of_evicted_time_delays_no_report_during_an_outage(cluster):
    store = create_store(cluster)
    start_nodes(cluster, store)
    hours = list_hours(5)
    publish_hours(cluster, hours[:4])
    wait_for_eviction(cluster, hours[3])
    # The preview reads the index of the log, which stays readable. The correction needs a checkpoint.
    blobs = store.list_objects("*/blobs/*") if isinstance(store, DirectoryStore) else pytest.skip("needs a directory")
    for path in blobs:
        flip_last_bit(path)
    withdrawal = ["records", "withdraw", "--tap", "b", "--reason", "test", "--confirm"]
    cluster.run_command(*withdrawal, "--from", hours[1], "--to", hours[2])
    cluster.wait_until(lambda: list_store_alarms(cluster, "damaged"), "the alarm")
    for tap in ("a", "b"):
        send_halves(cluster, hours[4:], tap, "--until", hours[4] + HOUR - 60)
    cluster.wait_until(
        lambda: parse_time(cluster.query_json("status")["processed_until"]) >= hours[4] + HOUR - 60, "the step"
    )
    cluster.run_command(*withdrawal, "--from", hours[4], "--to", hours[4] + HOUR)
    for tap in ("a", "b"):
        cluster.run_tap("--until", hours[4] + HOUR + 30, name=tap)
    one_sided = {(hour, ONE_SIDED): (100 * FLOW_COUNT, FLOW_COUNT) for hour in (hours[1], hours[4])}
    wait_for_rows(cluster, build_rows(hours[:4]) | {(hours[4], ONE_SIDED): one_sided[hours[4], ONE_SIDED]})
    for path in blobs:
        flip_last_bit(path)
    wait_for_rows(cluster, build_rows([hours[0], *hours[2:4]]) | one_sided, timeout=90)


def test_status_and_metrics_show_the_store_and_a_retention_of_seconds_is_refused(cluster):
    store = create_store(cluster)
    start_nodes(cluster, store, {})
    publish_hours(cluster, [START])
    expected = f"Object store: log uploaded until {format_time(START + HOUR + 30)}, backlog of 0 batches, 0 errors"
    cluster.wait_until(lambda: expected in cluster.run_command("status").stdout, expected)

    def read_metrics():
        urls = [f"http://127.0.0.1:{cluster.base_port + 1 + 4 * index}/metrics" for index in range(3)]
        return "".join(build_opener(ProxyHandler({})).open(url, timeout=30).read().decode() for url in urls)

    metric = f"splitpath_object_store_uploaded_until_seconds {START + HOUR + 30}"
    cluster.wait_until(lambda: metric in read_metrics(), metric)
    cluster.stop_nodes()
    table = write_table(cluster, **store.settings, retention="1s")
    options = ["--data-dir", "cluster", "--nodes", 3, "--taps", "a,b", "--object-store", table]
    assert 'expected at least "1h"' in cluster.run_command("cluster", "up", *options, check=False).stderr


@pytest.mark.slow
def test_long_reclassification_shows_progress_survives_failover_and_yields_to_reports(cluster):
    """A damaged object holds the reclassification in its middle."""
    store = DirectoryStore(cluster)
    start_nodes(cluster, store)
    hours = list_hours(40, START - 35 * HOUR)
    publish_hours(cluster, hours[:-1])
    wait_for_eviction(cluster, hours[-2])
    blocking = list_log_objects(store, hours[20])
    for path in blocking:
        flip_last_bit(path)
    cluster.run_command("rules", "reclassify", cluster.write_file("other.toml", OTHER_RULES))
    cluster.wait_until(lambda: list_store_alarms(cluster, "damaged"), "the alarm")
    progress = re.search(r"(\d+)%", cluster.run_command("status").stdout)
    assert 20 < int(progress[1]) < 80
    leader_index = int(find_leader(cluster).removeprefix("node-"))
    cluster.stop_node(leader_index, signal.SIGKILL)
    cluster.wait_until_down(leader_index)
    for tap in ("a", "b"):
        send_halves(cluster, hours[-1:], tap, "--until", hours[-1] + HOUR + 30)
    cluster.wait_until(lambda: hours[-1] in cluster.get_hourly_bytes(), "the next report")
    # The finished stages are not repeated.
    for path in [*blocking, *list_log_objects(store, hours[5])]:
        flip_last_bit(path)
    wait_for_rows(cluster, build_rows(hours, "streaming"), timeout=90)
