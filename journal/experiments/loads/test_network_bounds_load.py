"""Checks every remote AS row against a model, after random corrections of local, evicted or expired time (PN3, PN4)."""

import json
import os
import time
from collections import Counter
from random import Random

import pytest

from cluster_driver import poll_until
from configured_cluster import start_configured_nodes
from flow_encoding import HOUR, INTERVAL, START, Key, build_record, encode_csv, format_time
from store_driver import DirectoryStore, prepare_store

FIRST_SEED = int(os.environ.get("SPLITPATH_FIRST_SEED", "1"))
SEED_COUNT = int(os.environ.get("SPLITPATH_SEED_COUNT", "1"))
END = START + 2 * HOUR


@pytest.mark.parametrize("mode", ["local", "evicted", "expired"])
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_network_rows_have_true_bounds(cluster, seed, mode):
    random, records, files = Random(seed), [], []
    network_count = random.choice([90, 110, 300, 1500])
    if mode == "evicted":
        prepare_store(cluster, **DirectoryStore(cluster).settings)
    settings = {"correction_interval_ms": 5} | ({} if mode == "local" else {"retention_ms": 1, "checkpoint_bytes": 1})
    start_configured_nodes(cluster, "ab", engine_settings=settings)
    tables = []

    def import_table(start):
        offset = random.choice([0, 0, 7, 50, 5000])
        table = {index: 1 + (index + offset) for index in range(network_count + 50)}
        rows = "".join(f"20.{index >> 8}.{index & 255}.0/24,{number}\n" for index, number in table.items())
        path = cluster.write_file("table.csv", f"prefix,as\n{rows}".encode())
        if not cluster.run_command("networks", "import", path, "--from", start, check=False).returncode:
            tables.append((start, table))

    def send_records(link, count, indexes, scale, *options):
        added = []
        for _ in range(count):
            index, direction = random.choice(indexes), random.choice(["in", "out"])
            key = Key(f"20.{index >> 8}.{index & 255}.1", f"10.1.{len(files)}.{random.randrange(250)}", 443)
            key = key._replace(dst_port=random.randrange(1024, 65000))
            key = key if direction == "in" else key.swap_endpoints()
            size = random.randrange(1000, 2000 + scale // (index % 200 + 1))
            added.append((build_record(random.randrange(START, END), size, key, direction=direction), index))
        files.append(encode_csv([record for record, _ in added]))
        cluster.send_file(f"{len(files)}.csv", files[-1], *options, name=link)
        records.extend({**record, "link": link, "index": index} for record, index in added)

    def find_network(record):
        table = next(table for start, table in tables[::-1] if start <= record["start"])
        return table.get(record["index"], "unknown")

    def list_violations():
        violations = []
        for grouping, step in [("", ""), ("link,", ""), ("link,direction,", "5m"), ("", "hour"), ("label,", "")]:
            options = ["--from", START, "--to", END, "--group-by", f"{grouping}remote-as", "--top", 4000]
            result = cluster.query_json("traffic", *options, *(["--step", step] if step else []))
            names, length = [name for name in grouping.split(",")[:-1] if name != "label"], INTERVAL
            length = HOUR if step == "hour" else length
            expected = Counter()
            for record in records:
                time_key = format_time(record["start"] // length * length) if step else None
                expected[time_key, *(record[name] for name in names), find_network(record)] += record["bytes"]
            assert result["total_bytes"] == sum(row["bytes"] for row in result["rows"])
            if result["total_bytes"] != expected.total():
                return [f"total {result['total_bytes']}, expected {expected.total()}"]
            for row in result["rows"]:
                key = (row.get("time") if step else None, *(row[name] for name in names), row["remote_as"])
                if row["remote_as"] == "other":
                    continue
                bounds = row.get("bounds") or {"min_bytes": row["bytes"], "max_bytes": row["bytes"]}
                if not bounds["min_bytes"] <= expected[key] <= bounds["max_bytes"]:
                    violations.append(f"{grouping} {step} {json.dumps(row)}: expected {expected[key]}")
        totals = Counter()
        for record in records:
            totals[find_network(record)] += record["bytes"]
        for number in [number for number, _ in totals.most_common(3)] + random.sample(sorted(totals, key=str), 3):
            result = cluster.query_json(
                "traffic", "--from", START, "--to", END, "--remote-as", number, "--group-by", "remote-as"
            )
            row = next(iter(result["rows"]), {"bytes": 0})
            bounds = row.get("bounds") or {"min_bytes": row["bytes"], "max_bytes": row["bytes"]}
            if not bounds["min_bytes"] <= totals[number] <= bounds["max_bytes"]:
                violations.append(f"filter {number} {result['rows']}: expected {totals[number]}")
        return violations

    import_table(START)
    send_records("a", 3000, range(network_count // 2), 10**6)
    send_records("b", 3000, range(network_count // 3, network_count), 10**6)
    for hour in range(2, 6):
        cluster.send_file("filler.csv", encode_csv([build_record(START + hour * HOUR + 99, 1000)]))
        cluster.publish_hours(START + (hour + 1) * HOUR)
    if mode != "local":
        name = "local_from" if mode == "evicted" else "retained_from"
        cluster.wait_until(lambda: (cluster.query_json("status")[name] or "") >= format_time(END), name)
    for _ in range(8):
        link, other = random.sample("ab", 2)
        start = random.randrange(START, END, INTERVAL)
        end = min(END, start + random.choice([1, 6, 24]) * INTERVAL)
        options = ["--tap", link, "--from", start, "--to", end, "--reason", "test", "--confirm"]
        action = random.choice(["late", "late", "withdraw", "move", "swap", "table"])
        print(action, options)
        if action == "late":
            indexes = random.sample(range(network_count + 50), random.choice([1, 5, 100]))
            send_records(link, random.choice([5, 500]), indexes, random.choice([10**4, 10**8]), "--allow-duplicates")
        elif action == "withdraw":
            cluster.run_command("records", "withdraw", *options)
            records[:] = [record for record in records if record["link"] != link or not start <= record["start"] < end]
        elif action == "table":
            import_table(start)
        elif mode != "expired":
            cluster.run_command("records", "move", *options, "--to-tap", other, *["--swap"] * (action == "swap"))
            targets = {link: other, other: link if action == "swap" else other}
            for record in records:
                if start <= record["start"] < end:
                    record["link"] = targets[record["link"]]
        time.sleep(0.2)
        cluster.wait_until_published()
        assert poll_until(lambda: not list_violations(), 5), "\n".join(list_violations()[:8])
