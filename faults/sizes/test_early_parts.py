"""A large hour stores its ended intervals before it closes, and stays exact whatever changes them afterwards."""

from collections import Counter
from random import Random

import pytest

from configured_cluster import find_leader, start_configured_nodes
from flow_encoding import HOUR, INTERVAL, START, build_key, build_record, encode_csv
from test_large_publications import list_report_files
from test_review_large_versions import measure_stored_bytes, write_rules

pytestmark = pytest.mark.slow

LABEL_COUNT = 4000
NETWORK_COUNT = 500
LAST_INTERVAL = START + HOUR - INTERVAL
FIRST_EARLY_SEQUENCE = (1 << 63) + (1 << 61)


def list_early_packs(cluster, index):
    return {name for name in list_report_files(cluster, index) if int(name.split("-")[0]) >= FIRST_EARLY_SEQUENCE}


def count_stagings(cluster):
    return (cluster.directory / "node.log").read_text(errors="replace").count("staged the ended intervals")


def build_connection(index, label_index):
    """Returns the keys of both directions, and the AS number of the server."""
    network_index = label_index % NETWORK_COUNT
    key = build_key(index)._replace(dst_ip=f"20.{network_index >> 8}.{network_index & 255}.1", dst_port=label_index + 1)
    return {"out": key, "in": key.swap_endpoints()}, network_index + 1


def sum_traffic(cluster, grouping, key_names):
    traffic = cluster.query_json("traffic", "--from", START, "--to", START + HOUR, "--group-by", grouping)
    return +Counter({tuple(row.get(name) for name in key_names): row["bytes"] for row in traffic["rows"]})


@pytest.mark.parametrize("change", ["late-join", "late-record", "withdrawal", "election"])
def test_hour_uses_its_early_parts_and_is_exact(cluster, change):
    cluster.environment["SPLITPATH_LOG"] = "warn,splitpath_engine::coordinator::early_version=info"
    write_rules(cluster, LABEL_COUNT)
    # Live input is summed once a minute. These files are sent in less time.
    links = [f"link{index}" for index in range(8)]
    processes = start_configured_nodes(cluster, links, engine_settings={"commit_interval_ms": 1})
    prefixes = (f"20.{index >> 8}.{index & 255}.0/24,{index + 1}\n" for index in range(NETWORK_COUNT))
    table = cluster.write_file("table.csv", ("prefix,as\n" + "".join(prefixes)).encode())
    cluster.run_command("networks", "import", table, "--from", START)
    random, expected = Random(1), Counter()

    def create_record(link, index, label_index, direction, times):
        keys, network = build_connection(index, label_index)
        byte_count = random.randrange(10**13, 10**14)
        expected[link, f"label{label_index}", network] += byte_count
        columns = {"direction": direction, "packets": byte_count // 1000}
        return build_record(times.start, byte_count, keys[direction], len(times) - 1, **columns)

    for link_index, link in enumerate(cluster.tap_names):
        records = [
            create_record(link, link_index * LABEL_COUNT + index, index, direction, range(START, START + HOUR))
            for index in range(LABEL_COUNT)
            for direction in ("out", "in")
        ]
        if change == "late-join":
            # The flow is one-sided in the early parts.
            records.append(create_record(link, 10**6 + link_index, 7, "out", range(START, START + HOUR)))
            records.append(create_record(link, 10**6 + link_index, 7, "in", range(START + HOUR - 60, START + HOUR)))
        cluster.send_file("flows.csv", encode_csv(records), "--until", LAST_INTERVAL + 90, name=link, timeout=120)
    cluster.wait_until(lambda: count_stagings(cluster) == 1, "the early parts", timeout=120)
    leader_index = int(find_leader(cluster).removeprefix("node-"))
    early_packs = list_early_packs(cluster, leader_index)
    assert early_packs

    if change == "late-record":
        records = [create_record("link1", 10**6, 3, side, range(START + 9, START + 20)) for side in ("out", "in")]
        cluster.send_file("late.csv", encode_csv(records), name="link1")
    elif change == "withdrawal":
        period = ["--from", START, "--to", START + HOUR]
        cluster.run_command("records", "withdraw", "--tap", "link2", *period, "--reason", "test", "--confirm")
        expected = Counter({key: count for key, count in expected.items() if key[0] != "link2"})
    elif change == "election":
        processes[f"node-{leader_index}"].kill()
        cluster.wait_until(lambda: count_stagings(cluster) == 2, "the new leader's early parts", timeout=120)
        cluster.start_process("node", "--config", f"cluster/node-{leader_index}.toml")
    cluster.publish_hours(START + HOUR, timeout=120)

    by_label, by_network = Counter(), Counter()
    for (link, label, network), byte_count in expected.items():
        by_label[link, label] += byte_count
        by_network[network,] += byte_count
    assert sum_traffic(cluster, "link,label", ["link", "label"]) == by_label
    networks = sum_traffic(cluster, "remote-as", ["remote_as"])
    assert networks.total() == by_network.total()
    assert all(networks[key] == byte_count for key, byte_count in by_network.most_common(10))
    cluster.run_command("export", "--output-dir", "exported", timeout=120)

    def has_equal_files():
        return len({frozenset(list_report_files(cluster, index)) for index in (1, 2, 3)}) == 1

    cluster.wait_until(has_equal_files, "the same files on all nodes")
    assert list_early_packs(cluster, 1) == early_packs
    early_bytes = sum(list_report_files(cluster)[name].stat().st_size for name in early_packs)
    assert early_bytes > 0.6 * measure_stored_bytes(cluster)
