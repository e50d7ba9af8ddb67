"""`savings` equals a recomputation from the exported Parquet files, and those equal the statement."""

import json
from datetime import UTC, datetime, timedelta
from decimal import ROUND_HALF_UP, Decimal

import pytest

from billing_support import parse_date, send_constant_rate, send_request
from flow_encoding import HOUR, build_record, encode_csv
from network_support import LINKS, encode_table, generate_table, generate_traffic, send_records, sum_bytes
from test_upgraded_history import start_release

duckdb = pytest.importorskip("duckdb", reason="duckdb is not installed")

START = parse_date("2026-11-10")
HOUR_COUNT = 4
RANGE = ["--from", START, "--to", START + HOUR_COUNT * HOUR]
PRICE = 7000
FRAMING_BYTES = 18
# The higher direction's 95th percentile in bytes, after the given percentage of one network has left.
BILLABLE_QUERY = f"""
WITH samples AS (
    SELECT direction, sum(size) - coalesce(sum(size) FILTER (remote_as = $network), 0) * $percent // 100 AS size
    FROM (SELECT *, (bytes + {FRAMING_BYTES} * packets)::HUGEINT AS size FROM networks WHERE link = 'a')
    GROUP BY direction, time
)
SELECT max(size) FROM (
    SELECT size FROM samples
    QUALIFY row_number() OVER (PARTITION BY direction ORDER BY size DESC)
        = count(*) OVER (PARTITION BY direction) // 20 + 1
)
"""


def open_export(cluster):
    """Returns a database with a view of the latest versions for each table."""
    database = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
    directory = cluster.directory / "export"
    database.sql(
        f"CREATE VIEW latest AS SELECT hour, max(version) AS version FROM '{directory}/versions/*.parquet' GROUP BY 1"
    )
    tables = {"traffic": ".", "networks": "remote-as", "evidence": "evidence", "reverse_links": "reverse-link"}
    for name, path in tables.items():
        database.sql(f"CREATE VIEW {name} AS FROM '{directory / path}/*.parquet' JOIN latest USING (hour, version)")
    return database


def export_versions(cluster, since: object = 0) -> int:
    result = cluster.run_command("export", "--format", "parquet", "--since", since, "--output-dir", "export")
    return int(result.stdout)


def compute_rate(byte_count: int) -> int:
    return (int(byte_count) * 8 + 150) // 300


def compute_amount(rate: int) -> Decimal:
    amount = Decimal(rate * PRICE * HOUR_COUNT) / (30 * 24 * 10**6)
    return amount.quantize(Decimal("0.01"), ROUND_HALF_UP)


def test_savings_equal_a_recomputation_from_the_export_after_a_correction(cluster):
    table = generate_table(6, 5000)
    records = generate_traffic(7, table, 12_000, HOUR_COUNT, START)
    cluster.start_nodes(*LINKS)
    cluster.run_command("networks", "import", cluster.write_file("table.csv", encode_table(table)))
    terms = ["--currency", "USD", "--price", PRICE, "--framing-bytes", FRAMING_BYTES]
    cluster.run_command("contracts", "set", "a", "--from", "2000-01-01", *terms)
    send_records(cluster, "early.csv", records[2001:])
    cluster.publish_hours(START + HOUR_COUNT * HOUR)
    since = export_versions(cluster)
    first_names = {path.name for path in (cluster.directory / "export").glob("*.parquet")}
    assert len(first_names) == HOUR_COUNT
    send_records(cluster, "late.csv", records[:2001])
    cluster.wait_until_published()
    since = export_versions(cluster, since)
    assert export_versions(cluster, since) == since
    file_count = len([*(cluster.directory / "export").glob("*.parquet")])
    assert file_count == len(cluster.query_json("versions", "list")) > HOUR_COUNT

    database = open_export(cluster)
    usage = cluster.query_json("statement", *RANGE)["usage"]
    expected = {
        row["name"]: row["inbound"]["bytes"] + row["outbound"]["bytes"] for row in usage if row["kind"] == "link"
    }
    assert expected == sum_bytes(records, lambda row: row["link"])
    for name in ("traffic", "networks", "evidence", "reverse_links"):
        assert dict(database.sql(f"SELECT link, sum(bytes) FROM {name} GROUP BY link").fetchall()) == expected
    for name, column in (("traffic", "label"), ("evidence", "evidence"), ("reverse_links", "reverse_link")):
        sums = database.sql(f"SELECT {column}, sum(bytes) FROM {name} GROUP BY {column}").fetchall()
        assert dict(sums) == sum_bytes(records, lambda row, column=column: row[column])

    def recompute_rate(network: int, percent: int) -> int:
        return compute_rate(database.execute(BILLABLE_QUERY, {"network": network, "percent": percent}).fetchall()[0][0])

    before = recompute_rate(0, 0)
    ranking = cluster.query_json("savings", "--link", "a", "--offload-percent", 60, *RANGE)
    amounts = [Decimal(row["amount_saved"]) for row in ranking["networks"]]
    assert len(amounts) == 50 and amounts == sorted(amounts, reverse=True) and amounts[0] > 0
    for row in ranking["networks"]:
        after = recompute_rate(row["remote_as"], 60)
        assert (row["billable_before"], row["billable_after"]) == (before, after)
        assert Decimal(row["amount_saved"]) == compute_amount(before) - compute_amount(after)
    first = ranking["networks"][0]
    assert first["is_exact"] and first["remote_as_name"] == f"Net {first['remote_as']}"
    path = f"savings?link=a&remote_as={first['remote_as']}&offload_percent=60&from={RANGE[1]}&to={RANGE[3]}"
    single = json.loads(send_request(cluster, path)[1])
    assert all(single[name] == first[name] for name in ("billable_before", "billable_after", "amount_saved"))

    # The bounds of a network that no hour lists hold against the records.
    network, _ = sum_bytes((row for row in records if row["link"] == "a"), lambda row: row["remote_as"]).most_common()[
        900
    ]
    result = cluster.query_json("savings", "--link", "a", "--remote-as", network, *RANGE)
    others = [row | {"bytes": row["bytes"] + FRAMING_BYTES * row["packets"]} for row in records if row["link"] == "a"]
    others = [row for row in others if row["remote_as"] != network and row["direction"] == "in"]
    samples = sorted(sum_bytes(others, lambda row: row["start"] // 300).values())
    after = compute_rate(samples[-1 - len(samples) // 20])
    assert not result["is_exact"]
    assert result["bounds"]["min_billable_after"] <= after <= result["bounds"]["max_billable_after"]


def test_savings_of_a_month_are_the_difference_of_two_bills(cluster):
    """The commit and the tiers apply, and a change of the price starts a new percentile."""
    start, end = parse_date("2026-11-01"), parse_date("2026-12-01")
    cluster.start_nodes("a", "b")
    cluster.run_command("networks", "import", cluster.write_file("table.csv", encode_table({"198.51.100.0/24": 64500})))
    for link, rate in (("a", 1000), ("b", 250)):
        terms = ["--currency", "EUR", "--price", "0.5", "--commit", "300M", "--tiers", "600M=0.25"]
        cluster.run_command("contracts", "set", link, "--from", "2000-01-01", *terms)
        cluster.run_command("contracts", "set", link, "--from", "2026-11-11", "--price", "0.75")
        send_constant_rate(cluster, start, end, rate, link)
    cluster.publish_hours(end, 120)
    totals = [
        Decimal(cluster.query_json("bills", "show", link, "--month", "2026-11")["charges"]["total"]) for link in "ab"
    ]
    result = cluster.query_json(
        "savings", "--link", "a", "--remote-as", "AS64500", "--offload-percent", 75, "--month", "2026-11"
    )
    assert (result["billable_before"], result["billable_after"]) == (10**9, 250 * 10**6)
    assert [Decimal(result[name]) for name in ("amount_before", "amount_saved")] == [totals[0], totals[0] - totals[1]]
    for options, cause in [
        (["--offload-percent", 101], "must be 0 to 100"),
        (["--remote-as", "unknown"], "must be an AS number"),
        (["--top", 0], "top must be at least 1"),
        (["--month", "2026-10", "--require-complete"], "is not complete"),
    ]:
        result = cluster.run_command("savings", "--link", "a", *options, check=False)
        assert result.returncode and cause in result.stderr and not result.stdout, result.stderr


def test_savings_name_the_hours_without_networks(cluster):
    cluster.start_nodes()
    table = cluster.write_file("table.csv", encode_table({"198.51.100.0/24": 64500}))
    cluster.run_command("networks", "import", table, "--from", START + HOUR)
    cluster.run_command("contracts", "set", "a", "--from", "2000-01-01", "--currency", "USD", "--price", PRICE)
    send_constant_rate(cluster, START, START + HOUR_COUNT * HOUR, 100)
    cluster.publish_hours(START + HOUR_COUNT * HOUR)
    result = cluster.query_json("savings", "--link", "a", *RANGE)
    assert Decimal(result["amount_saved"]) == 0
    assert ["has a remote AS in 1 of the hours" in note for note in result["range"]["notes"]] == [True]
    result = cluster.query_json("savings", "--link", "a", "--from", START + HOUR, "--to", START + HOUR_COUNT * HOUR)
    assert result["amount_saved"] == result["amount_before"] and not result["range"]["notes"]


@pytest.mark.slow
def test_savings_and_export_are_refused_during_the_upgrade(cluster):
    current_binary = cluster.binary
    start_release(cluster, "SPLITPATH_0_4_BINARY")
    cluster.stop_node(1)
    cluster.binary = current_binary
    cluster.start_node(1)
    cluster.wait_until(cluster.has_leader, "a leader")
    for command in (["savings", "--link", "a"], ["export", "--output-dir", "export"]):
        assert f"{command[0]} needs cluster version 5" in cluster.run_command(*command, check=False).stderr

    def is_refused_over_http():
        try:
            status, body = send_request(cluster, "savings?link=a")
        except OSError:
            return False
        return status == 400 and b"needs cluster version 5" in body

    cluster.wait_until(is_refused_over_http, "the refusal of the upgraded node")


def test_export_keeps_counters_beyond_64_bits_and_empty_versions(cluster):
    cluster.start_nodes()
    cluster.send_file("flows.csv", encode_csv([build_record(START + second, 2**63 - 1) for second in range(3)]))
    cluster.publish_hours(START + HOUR)
    since = export_versions(cluster)
    assert open_export(cluster).sql("SELECT sum(bytes) FROM traffic").fetchall() == [(3 * (2**63 - 1),)]
    withdrawal = ["--tap", "a", "--from", START, "--to", START + HOUR, "--reason", "test", "--confirm"]
    cluster.run_command("records", "withdraw", *withdrawal)
    cluster.wait_until_published()
    export_versions(cluster, since)
    assert open_export(cluster).sql("SELECT count(*) FROM traffic").fetchall() == [(0,)]


def test_last_month_s_statement_is_written_only_once_it_is_complete(cluster):
    end = datetime.now(UTC).replace(day=1, hour=0, minute=0, second=0, microsecond=0)
    start, end = (int(time.timestamp()) for time in ((end - timedelta(1)).replace(day=1), end))
    if datetime.now(UTC).day != (datetime.now(UTC) + timedelta(minutes=5)).day == 1:
        pytest.skip("the month is about to end")
    cluster.start_nodes()
    command = ["statement", "--month", "last", "--require-complete", "--output", "statement.json"]
    send_constant_rate(cluster, start, end - HOUR, 10)
    cluster.publish_hours(end - HOUR, 120)
    assert "is not complete" in cluster.run_command(*command, check=False).stderr
    assert not (cluster.directory / "statement.json").exists()
    send_constant_rate(cluster, end - HOUR, end, 10)
    cluster.publish_hours(end, 120)
    cluster.run_command(*command)
    coverage = json.loads((cluster.directory / "statement.json").read_text())["range"]
    assert [datetime.fromisoformat(coverage[name]).timestamp() for name in ("from", "to")] == [start, end]
