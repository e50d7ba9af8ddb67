"""An upgrade keeps the rules and the partial marks of the time before the retention floor."""

import os
import time
from pathlib import Path

import pytest

from cluster_driver import RULES
from flow_encoding import HOUR, INTERVAL, REPLY, START, build_key, build_record, build_records, encode_csv, format_time
from known_support import (
    assert_exact_and_unmarked,
    expire_first_hours,
    is_past_retention,
    set_node_settings,
    withdraw_records,
)


def start_release(cluster, variable_name, *tap_names):
    cluster.binary = os.environ.get(variable_name) or pytest.skip(f"{variable_name} is not set")
    cluster.start_nodes(*tap_names)


def upgrade_nodes(cluster):
    cluster.stop_nodes()
    cluster.binary = str(Path(os.environ["SPLITPATH_BINARY"]).resolve())
    cluster.start_nodes()
    cluster.run_command("nodes", "finish-upgrade")


def send_late_flow_after_rule_change(cluster, command, offset):
    """The rules are changed once, by 0.3.0. The late flow starts after that change."""
    start_release(cluster, "SPLITPATH_0_3_BINARY", "a", "b")
    file_name = cluster.write_file("new.toml", RULES.replace('"video"', '"streaming"').encode())
    change = ["rules", command, "--from", format_time(START + offset), file_name]
    if command == "activate":
        cluster.run_command(*change)
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1)))
    cluster.publish_hours()
    if command == "reclassify":
        cluster.run_command(*change)
        cluster.wait_until_published()
    expire_first_hours(cluster)
    upgrade_nodes(cluster)
    records = [build_record(START + 1800, 100, server_name="video.example"), build_record(START + 1800, 900, REPLY)]
    cluster.send_file("late.csv", encode_csv(records), name="b")
    cluster.wait_until(lambda: cluster.get_hourly_bytes()[START] == 1120, "the correction")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("command", "offset"),
    [("activate", 0), ("reclassify", 0), ("activate", INTERVAL)],
    ids=["control", "unchanged-hour", "change-within-hour"],
)
def test_late_flow_gets_rules_that_are_still_in_force(cluster, command, offset):
    send_late_flow_after_rule_change(cluster, command, offset)
    label_bytes = cluster.get_label_bytes()
    assert label_bytes.get("streaming") == 1000, label_bytes


@pytest.mark.slow
def test_late_flow_with_unknown_rules_has_note(cluster):
    send_late_flow_after_rule_change(cluster, "reclassify", 0)
    assert any("labels of other rules" in note for note in cluster.query_json("report")[0]["notes"])


def send_hour_with_late_row(cluster, late_bytes, has_floor):
    if has_floor:
        set_node_settings(cluster, "engine", retention_ms=1000, checkpoint_interval_ms=200)
    for start in range(START, START + HOUR, 2 * INTERVAL):
        records = [build_record(start + offset, 1000, build_key(offset)) for offset in (0, INTERVAL)]
        if start == START + 3000:
            # 0.1.0 joins these two connections, so the replay gives the hour a new version.
            for offset, name in ((0, "video.example"), (100, "meeting.example")):
                records += [build_record(start + offset, 5, server_name=name), build_record(start + offset, 5, REPLY)]
        if start == START + 2400:
            records.append(build_record(START + 600, late_bytes))
            if has_floor:
                cluster.wait_until(lambda: is_past_retention(cluster, START + 1200), "the floor")
                cluster.stop_nodes()
                for path in cluster.data_directory.glob("node-*.toml"):
                    path.write_text(path.read_text().replace("retention_ms = 1000\n", ""))
                cluster.start_nodes()
        cluster.run_tap("--stdin", "--until", format_time(start + 2 * INTERVAL), stdin=encode_csv(records).decode())
        time.sleep(1)


@pytest.mark.slow
@pytest.mark.parametrize("has_floor", [False, True], ids=["control", "floor-within-hour"])
def test_replay_keeps_partial_marks(cluster, has_floor):
    """0.1.0 rejects a row of minute 10 that arrives at minute 40, and marks the hour. The floor is at minute 30."""
    start_release(cluster, "SPLITPATH_0_1_BINARY", "a")
    send_hour_with_late_row(cluster, "invalid", has_floor)
    cluster.publish_hours()
    upgrade_nodes(cluster)
    cluster.publish_hours(START + 4 * HOUR)
    print(cluster.run_command("versions", "list").stdout, cluster.get_statement()["range"]["partial_sample_count"])
    assert not cluster.is_complete(start=START + 600, end=START + 900)


@pytest.mark.parametrize(
    "variable_name", ["SPLITPATH_0_3_BINARY", "SPLITPATH_0_1_BINARY"], ids=["control", "from-0.1.0"]
)
def test_withdrawal_removes_marks_published_before_upgrade(cluster, variable_name):
    """The published hour has one rejected row. It is withdrawn within retention, and sent again."""
    start_release(cluster, variable_name, "a")
    records = [*build_records(range(60), 1000), build_record(START + 600, "invalid")]
    cluster.run_tap("--stdin", "--until", format_time(START + 1800), stdin=encode_csv(records).decode())
    cluster.publish_hours()
    upgrade_nodes(cluster)
    cluster.wait_until_published()
    withdraw_records(cluster)
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1001)))
    cluster.publish_hours(START + 4 * HOUR)
    assert_exact_and_unmarked(cluster, 120_120)


def test_withdrawal_of_first_interval_lifts_only_its_mark(cluster):
    """0.1.0 has marked the whole hour for one rejected row."""
    start_release(cluster, "SPLITPATH_0_1_BINARY", "a")
    records = [*build_records(range(120), 1000), build_record(START + 600, "invalid")]
    cluster.run_tap("--stdin", "--until", format_time(START + 1800), stdin=encode_csv(records).decode())
    cluster.publish_hours()
    upgrade_nodes(cluster)
    for indexes, partial_count in ((range(10), 11), (range(10, 120), 0)):
        cluster.wait_until_published()
        bounds = ["--from", START + 30 * indexes.start, "--to", START + 30 * indexes.stop]
        cluster.run_command("records", "withdraw", "--tap", "a", *bounds, "--reason", "test", "--confirm")
        cluster.send_file("flows.csv", encode_csv(build_records(indexes, 1001)))
        cluster.wait_until_published()
        assert cluster.get_statement()["range"]["partial_sample_count"] == partial_count


@pytest.mark.slow
@pytest.mark.parametrize("has_loss", [False, True], ids=["control", "loss-after-floor"])
def test_replay_marks_unpublished_intervals_before_floor(cluster, has_loss):
    """0.1.0 rejects a row of minute 10 that arrives at minute 40. The floor is at minute 30 of the open hour."""
    start_release(cluster, "SPLITPATH_0_1_BINARY", "a")
    send_hour_with_late_row(cluster, "invalid" if has_loss else 1, has_floor=True)
    upgrade_nodes(cluster)
    cluster.publish_hours()
    assert cluster.is_complete(start=START + 600, end=START + 900) != has_loss


@pytest.mark.slow
def test_replay_after_indirect_upgrade_keeps_records_past_retention(cluster):
    """0.3.0 converts the cluster, and counts a record of the floor's hour that the log no longer has."""
    start_release(cluster, "SPLITPATH_0_1_BINARY", "a", "b")
    cluster.run_tap("--until", format_time(START + HOUR), name="b")
    send_hour_with_late_row(cluster, 1, has_floor=True)
    cluster.publish_hours(START + HOUR)
    cluster.stop_nodes()
    start_release(cluster, "SPLITPATH_0_3_BINARY")
    cluster.send_file("late.csv", encode_csv([build_record(START + 60, 500)]), name="b")
    cluster.wait_until(lambda: cluster.get_total_bytes() == 12_521, "the correction")
    upgrade_nodes(cluster)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 12_521
