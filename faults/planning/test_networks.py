"""Traffic by remote AS, evidence and reverse link equals a computation from the records."""

import bz2
import gzip
import lzma
import signal

import pytest

from flow_encoding import HOUR, START, Key, build_record, encode_csv
from network_support import (
    LINKS,
    dump_with_bird,
    encode_table,
    generate_table,
    generate_traffic,
    send_records,
    sum_bytes,
)

RANGE = ["--from", START, "--to", START + 2 * HOUR]
GROUPINGS = ["remote-as", "remote-as,link,direction", "remote-as,label", "evidence,label", "link,reverse-link"]


def check_grouping(cluster, records, group_by: str, *options: object, hours: range = range(2)) -> list[dict]:
    """Asserts that each row is exact or within its bounds, and that the rows sum to all records."""
    time_range = ["--from", START + hours.start * HOUR, "--to", START + hours.stop * HOUR]
    report = cluster.query_json("traffic", *time_range, "--group-by", group_by, *options)
    columns = group_by.replace("-", "_").split(",")
    listed = {row["remote_as"] for row in report["rows"]}

    def get_key(row):
        return tuple("other" if name == "remote_as" and row[name] not in listed else row[name] for name in columns)

    expected = sum_bytes(records, get_key)
    assert report["total_bytes"] == expected.total() == sum(row["bytes"] for row in report["rows"])
    for row in report["rows"]:
        bounds = row["bounds"] or {"min_bytes": row["bytes"], "max_bytes": row["bytes"]}
        assert bounds["min_bytes"] <= expected.pop(get_key(row), 0) <= bounds["max_bytes"], row
    assert not expected
    return report["rows"]


def check_largest_networks(cluster, records, hours: range) -> None:
    records = [row for row in records if (row["start"] - START) // HOUR in hours]
    largest = sum_bytes((row for row in records if row["remote_as"] != "unknown"), lambda row: row["remote_as"])
    rows = [
        row for row in check_grouping(cluster, records, "remote-as", hours=hours) if isinstance(row["remote_as"], int)
    ]
    assert [(row["remote_as"], row["bytes"]) for row in rows] == largest.most_common(100)
    assert all(row["is_exact"] for row in rows)


@pytest.mark.slow
def test_largest_networks_of_a_full_table_are_exact(cluster):
    table = generate_table(1, 1_000_000)
    items = [*table.items()]
    dumps = dump_with_bird(cluster, dict(items[:20_000:2]))
    cluster.write_file("rest.csv.gz", gzip.compress(encode_table(dict(items[1:20_000:2] + items[20_000:])), 1))
    cluster.start_nodes(*LINKS)
    result = cluster.run_command("networks", "import", *dumps, "rest.csv.gz", timeout=180)
    assert "read 1000000 prefixes" in result.stderr
    records = generate_traffic(2, table, 40_000)
    send_records(cluster, "flows.csv", records)
    cluster.publish_hours(timeout=120)
    check_largest_networks(cluster, records, range(2))
    for group_by in GROUPINGS:
        check_grouping(cluster, records, group_by)
    rows = check_grouping(cluster, records, "remote-as", "--top", 5000)
    assert any(not row["is_exact"] for row in rows)
    assert f"Net {items[1][1]}" in {row["remote_as_name"] for row in rows}


def test_rows_depend_on_neither_nodes_nor_failovers_nor_corrections(cluster):
    table = generate_table(3, 20_000)
    cluster.write_file("table.csv", encode_table(table))
    records = generate_traffic(4, table, 12_000)
    # The late records make one network the largest, which the first versions do not list.
    network_bytes = sum_bytes(records, lambda row: row["remote_as"])
    rare_network, _ = network_bytes.most_common()[-1]
    late_records = [row for index, row in enumerate(records) if index % 7 == 0 or row["remote_as"] == rare_network]
    next(row for row in late_records if row["remote_as"] == rare_network)["bytes"] = 10**12
    late_ids = {id(row) for row in late_records}
    early_records = [row for row in records if id(row) not in late_ids]

    def list_rows():
        for hour in range(2):
            check_largest_networks(cluster, records, range(hour, hour + 1))
        return [check_grouping(cluster, records, group_by) for group_by in GROUPINGS]

    cluster.start_nodes(*LINKS, node_count=2)
    cluster.run_command("networks", "import", "table.csv")
    send_records(cluster, "flows.csv", records)
    cluster.publish_hours()
    expected = list_rows()
    cluster.destroy_nodes(1, 2)

    cluster.start_nodes(node_count=5)
    cluster.run_command("networks", "import", "table.csv")
    send_records(cluster, "early.csv", early_records)
    cluster.publish_hours()
    send_records(cluster, "late.csv", late_records[::2])
    cluster.wait_until_published()
    cluster.stop_node(1, signal.SIGKILL)
    send_records(cluster, "later.csv", late_records[1::2])
    cluster.wait_until_published(120)
    assert list_rows() == expected


def test_table_is_versioned_like_the_rules(cluster):
    """A table for the past relabels by `server_as`, a change of the rules keeps it, and a later table replaces it."""
    cluster.start_nodes()
    request = Key(protocol=17)
    halves = [(request, "out"), (request.swap_endpoints(), "in")]
    starts = [START + 600, START + HOUR + 1200]
    records = [build_record(start, 100, key, direction=direction) for start in starts for key, direction in halves]
    cluster.send_file("flows.csv", encode_csv(records))
    cluster.publish_hours()

    def get_rows():
        cluster.wait_until_published()
        rows = cluster.query_json("traffic", *RANGE, "--group-by", "remote-as,label")["rows"]
        return {(row["remote_as"], row["label"]): row["bytes"] for row in rows}

    assert get_rows() == {("unknown", "other"): 400}
    for number in (64500, 64501):
        cluster.write_file(f"{number}.csv", encode_table({"198.51.100.0/24": number}))
    cluster.run_command("networks", "import", "64500.csv", "--from", START)
    assert get_rows() == {(64500, "other"): 400}
    rules = '[[rule]]\nlabel = "cache"\nserver_as = ["AS64500"]\n'
    cluster.run_command("rules", "reclassify", cluster.write_file("as.toml", rules.encode()))
    assert get_rows() == {(64500, "cache"): 400}
    assert cluster.query_json("traffic", *RANGE, "--evidence", "network")["total_bytes"] == 400
    cluster.run_command("networks", "import", "64501.csv", "--from", START + HOUR)
    assert get_rows() == {(64500, "cache"): 200, (64501, "other"): 200}
    assert cluster.run_command("rules", "export").stdout == rules
    assert len(cluster.run_command("networks", "list").stdout.splitlines()) == 3
    cluster.stop_nodes()
    cluster.start_nodes()
    cluster.run_command("networks", "remove", "--from", START + HOUR)
    assert get_rows() == {(64500, "cache"): 200, ("unknown", "other"): 200}


def test_formats_give_one_table_and_a_refusal_changes_nothing(cluster):
    mmdb_writer, netaddr = (
        pytest.importorskip(name, reason=f"{name} is not installed") for name in ("mmdb_writer", "netaddr")
    )
    table = generate_table(5, 300)
    writer = mmdb_writer.MMDBWriter(ip_version=6, ipv4_compatible=True, database_type="Test-ASN")
    for prefix, number in table.items():
        record = {"autonomous_system_number": number, "autonomous_system_organization": f"Net {number}"}
        writer.insert_network(netaddr.IPSet([prefix]), record)
    writer.to_db_file(str(cluster.directory / "table.mmdb"))
    mmdb = (cluster.directory / "table.mmdb").read_bytes()
    mrt = b"".join((cluster.directory / name).read_bytes() for name in dump_with_bird(cluster, table))
    csv = encode_table(table)
    cluster.write_file("names.csv", "".join(["as;name\n", *(f"AS{n};Net {n}\n" for n in table.values())]).encode())
    cluster.start_nodes()
    cluster.run_command("networks", "import", cluster.write_file("table", csv))
    expected = cluster.run_command("networks", "list").stdout
    assert "no network table" not in expected

    for content in (mmdb, gzip.compress(mmdb), mrt, bz2.compress(mrt), csv.decode().encode("utf-16")):
        names = ["names.csv"] if content[:3] in (mrt[:3], b"BZh") else []
        cluster.run_command("networks", "import", cluster.write_file("table", content), *names)
        assert cluster.run_command("networks", "list").stdout == expected
    for content, cause in [
        (b"", "neither MRT"),
        (mrt[:-5], "is damaged"),
        (mrt[:4] + b"\0\x10\0\5" + mrt[8:], "as MRT"),
        (mmdb[:-300], "may be truncated"),
        (mmdb[:100] + mmdb[-300:], "as MMDB"),
        (gzip.compress(csv)[:-20], "cannot read or decompress"),
        (lzma.compress(csv), "packed as xz"),
        (gzip.compress(b"prefix,as\n" + b"#" * (257 << 20), 1), "exceeds the limit"),
        (csv + b"10.0.0.0/33,5,x\n", "line 302: expected a CIDR prefix"),
        (csv + b'10.0.0.0/8,5,"x\n9.0.0.0/8,6,y\n', "quotation mark is probably not closed"),
        (csv + b"10.0.0.0/8,4294967295,x\n", "expected an AS number"),
        (csv + f"{next(iter(table))},23456,x\n".encode(), "an earlier line gives it"),
    ]:
        result = cluster.run_command("networks", "import", cluster.write_file("table", content), check=False)
        assert result.returncode and cause in result.stderr, (cause, result.stderr)
    cluster.write_file("other.csv", encode_table({"10.0.0.0/8": 5}))
    result = cluster.run_command("networks", "import", "other.csv", "--from", START + 1, check=False)
    assert "not the start of a 5-minute interval" in result.stderr
    assert cluster.run_command("networks", "list").stdout == expected
