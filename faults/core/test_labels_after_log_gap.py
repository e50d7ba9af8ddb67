"""CA6: a correction before a gap in the log must relabel a long flow after the gap, or its results need a note."""

import re

import pytest

from cluster_driver import RULES, find_values
from configured_cluster import start_configured_nodes
from fault_injection import get_status
from flow_encoding import HOUR, INTERVAL, REPLY, START, build_key, build_record, encode_csv
from store_driver import DirectoryStore, prepare_store

HOURS = range(START, START + 9 * HOUR, HOUR)
FLOW_BYTES = 1_000_000
MIN_DISK_BUDGET_BYTES = 32_768


def send_hours(cluster, hours):
    """One request lasts through all hours. The other flows fill the disks."""
    for hour in hours:
        starts = range(hour, hour + HOUR, INTERVAL)
        records = [build_record(start, FLOW_BYTES, duration=299, server_name="video.example") for start in starts]
        records += [build_record(hour + index, 100 + index, build_key(index)) for index in range(3000)]
        cluster.send_file(f"{hour}.csv", encode_csv(records), "--until", hour + HOUR)
        cluster.wait_until_published(90)


def get_store_status(cluster):
    return (get_status(cluster).get("replication") or {}).get("object_store") or {}


def restart_with_disk_budget(cluster, processes, size_bytes):
    for name, process in processes.items():
        process.terminate()
        process.wait(60)
        path = cluster.data_directory / f"{name}.toml"
        config = re.sub(r"(?m)^disk_budget_bytes = \d+\n", "", path.read_text())
        path.write_text(config.replace("[storage]\n", f"[storage]\ndisk_budget_bytes = {size_bytes}\n"))
    for name in processes:
        processes[name] = cluster.start_process("node", "--config", f"cluster/{name}.toml")
    cluster.wait_until(cluster.has_leader, "a leader")


@pytest.mark.slow
@pytest.mark.parametrize("has_gap", [False, True], ids=["control", "gap"])
@pytest.mark.parametrize("change", ["late-reply", "reclassification"])
def test_long_flow_is_relabelled_or_noted_after_gap(cluster, change, has_gap):
    store = DirectoryStore(cluster)
    prepare_store(cluster, **store.settings)
    processes = start_configured_nodes(cluster, "a", engine_settings={"checkpoint_bytes": 1})
    reply = encode_csv([build_record(START + 1, 5000, REPLY)])
    if change == "reclassification":
        cluster.send_file("reply.csv", reply)
    send_hours(cluster, HOURS[:4])
    cluster.wait_until(lambda: len(store.list_objects("*/blobs/*")) >= 6, "the uploads of checkpoints")
    cluster.wait_until(lambda: get_store_status(cluster).get("backlog_batch_count") == 0, "the uploads of the log")
    store.start_outage()
    send_hours(cluster, HOURS[4:6])
    if has_gap:
        restart_with_disk_budget(cluster, processes, MIN_DISK_BUDGET_BYTES)
        cluster.wait_until(lambda: get_store_status(cluster).get("gaps_ms"), "a gap in the log", 160)
        restart_with_disk_budget(cluster, processes, 1 << 30)
    store.end_outage()
    send_hours(cluster, HOURS[6:])
    cluster.publish_hours(HOURS.stop, timeout=90)

    if change == "reclassification":
        rules = RULES.replace('label = "video"', 'label = "streaming"')
        cluster.run_command("rules", "reclassify", cluster.write_file("new-rules.toml", rules.encode()))
    else:
        cluster.send_file("reply.csv", reply)
    label = "streaming" if change == "reclassification" else "video"
    cluster.wait_until(lambda: label in cluster.get_label_bytes(), "the correction", 90)
    cluster.wait_until_published(90)

    traffic = cluster.query_json("traffic", "--from", HOURS[-1], "--to", HOURS.stop, "--group-by", "label")
    (report,) = cluster.query_json("report", "--hour", HOURS[-1])
    label_bytes = {row["label"]: row["bytes"] for row in traffic["rows"]}
    notes = [*report["notes"], *find_values(traffic, "notes")]
    assert label_bytes.get(label) == 12 * FLOW_BYTES or any(notes), (
        f"{label_bytes=}, is_complete: {traffic['range']['is_complete']}, gaps: {get_store_status(cluster)['gaps_ms']}"
    )
