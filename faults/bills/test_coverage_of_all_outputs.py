"""Statements, traffic, comparisons, bills, savings and the export state one coverage, whatever changes it."""

import json
import os
import random
from datetime import datetime

import pytest

from billing_support import get_bill, parse_date, send_constant_rate
from cluster_driver import send_datagrams
from flow_encoding import HOUR, INTERVAL, START, Exporter, build_key, build_rate_records, encode_csv, format_time
from test_restore import restore_backup

duckdb = pytest.importorskip("duckdb", reason="duckdb is not installed")

INTERVAL_COUNT = 36
END = START + INTERVAL_COUNT * INTERVAL
MONTH = format_time(START)[:7]
PERIOD = ["--from", START, "--to", END]
COUNT_NAMES = ["measured_sample_count", "partial_sample_count", "unmeasured_sample_count"]
# The query of docs/operating/warehouse.md.
LATEST_GAPS = """
    SELECT link, epoch(start_time)::BIGINT, epoch(end_time)::BIGINT, coverage FROM (
        FROM '{directory}/coverage/*.parquet'
        QUALIFY rank() OVER (PARTITION BY month ORDER BY as_of DESC, links_version DESC) = 1
    ) WHERE link IS NOT NULL
"""
LATEST_PARTIAL_TIMES = """
    SELECT DISTINCT epoch(time)::BIGINT FROM '{directory}/*.parquet'
    JOIN (SELECT hour, max(version) AS version FROM '{directory}/versions/*.parquet' GROUP BY hour)
    USING (hour, version) WHERE is_partial AND link = 'a'
"""


def set_contract(cluster, link="a", period=PERIOD):
    cluster.run_command("contracts", "set", link, "--currency", "USD", "--price", 1200, *period)


def query_export(cluster, directory, query):
    database = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
    return database.sql(query.format(directory=cluster.directory / directory)).fetchall()


def expand_gaps(gaps):
    """Returns the coverage by the start of each interval of `gaps`, which have a start, an end and a coverage."""
    return {time: coverage for start, end, coverage in gaps for time in range(start, min(end, END), INTERVAL)}


def summarize_range(coverage):
    def parse_time(text):
        return int(datetime.fromisoformat(text).timestamp())

    gaps = expand_gaps((parse_time(gap["from"]), parse_time(gap["to"]), gap["coverage"]) for gap in coverage["gaps"])
    return coverage["is_complete"], [coverage[name] for name in COUNT_NAMES], gaps


def assert_equal_reports(cluster, end=END):
    """Returns the summary of the statement of link a, after comparing it with those of the other reports."""
    selection = ["--link", "a", "--from", START, "--to", end]
    expected = summarize_range(cluster.query_json("statement", *selection)["range"])
    bill = get_bill(cluster, MONTH)
    baseline = f"{format_time(START)}/{format_time(end)}"
    ranges = {
        "traffic": cluster.query_json("traffic", *selection)["range"],
        "traffic by network": cluster.query_json("traffic", *selection, "--group-by", "remote-as")["range"],
        "comparison": cluster.query_json("compare", *selection, "--baseline", baseline)["range"],
        "savings": cluster.query_json("savings", *selection)["range"],
        "bill": bill["range"],
    }
    assert {name: summarize_range(coverage) for name, coverage in ranges.items()} == dict.fromkeys(ranges, expected)
    issue = cluster.run_command("bills", "issue", "a", "--month", MONTH, "--dry-run", check=False)
    assert bill["charges"]["is_complete"] == (issue.returncode == 0) == expected[0], issue.stderr
    return expected


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*.parquet")}


def apply_random_change(cluster, generator, step):
    # The first interval always keeps its records, since a comparison needs a sample.
    start = START + generator.randrange(1, INTERVAL_COUNT - 4) * INTERVAL
    count = generator.randint(1, 4)
    period = ["--from", start, "--to", start + count * INTERVAL]
    match generator.choice(["capacity", "outage", "withdrawal", "file", "counters", "move"]):
        case "capacity":
            cluster.run_command("links", "set-capacity", generator.choice(["50M", "10G"]), "a", *period)
        case "outage":
            cluster.run_command("records", "withdraw", "--tap", "a", *period, "--reason", "test", "--confirm")
            cluster.run_command("links", "declare-outage", "a", *period)
        case "withdrawal":
            cluster.run_command("records", "withdraw", "--tap", "a", *period, "--reason", "test", "--confirm")
        case "file":
            records = build_rate_records(start, [1 + step] * count, build_key(step), direction="in")
            cluster.send_file(f"late-{step}.csv", encode_csv(records))
        case "counters":
            rate = generator.choice([100, 900])
            rows = [f"{format_time(start + index * INTERVAL)},{rate},0\n" for index in range(count + 2)]
            path = cluster.write_file("counters.csv", "".join(["time,in_mbps,out_mbps\n", *rows]).encode())
            cluster.run_command("counters", "import", "--link", "a", path)
        case "move":
            options = ["--tap", "b", "--to-tap", "a", *period, "--swap", "--reason", "test", "--confirm"]
            cluster.run_command("records", "move", *options)
    cluster.wait_until_published()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(int(os.environ.get("COVERAGE_SEED_COUNT", "4"))))
def test_outputs_agree_on_random_history(cluster, seed):
    """Odd seeds have a restore, and its confirmation two steps later. One export follows all steps with --since."""
    generator = random.Random(seed)
    cluster.start_nodes("a", "b")
    set_contract(cluster)
    send_constant_rate(cluster, START, END, 100)
    records = build_rate_records(START, [70] * INTERVAL_COUNT, build_key(999), direction="in")
    cluster.send_file("b.csv", encode_csv(records), name="b")
    cluster.publish_hours(END)
    since, exported, summaries = "0", {}, []
    for step in range(10):
        if seed % 2 and step == 7:
            cluster.run_command("backup", "backup.tar.gz")
            restore_backup(cluster)
            cluster.wait_until_published()
        elif seed % 2 and step == 8:
            cluster.run_command("links", "set-capacity", "20G", "a", "--from", START)
        elif seed % 2 and step == 9:
            cluster.run_command("links", "confirm-restore")
        elif step:
            apply_random_change(cluster, generator, step)

        summaries.append(assert_equal_reports(cluster))

        gaps = summaries[-1][2]
        since = cluster.run_command("export", "--since", since, "--output-dir", "followed").stdout.strip()
        rows = query_export(cluster, "followed", LATEST_GAPS)
        assert expand_gaps(row[1:] for row in rows if row[0] == "a") == gaps, f"{step=}"
        previous, exported = exported, read_files(cluster.directory / "followed")
        assert previous.items() <= exported.items()
        cluster.run_command("export", "--output-dir", f"whole-{step}")
        series = cluster.query_json("traffic", "--link", "a", *PERIOD, "--step", "5m")["rows"]
        used_times = {int(datetime.fromisoformat(row["time"]).timestamp()) for row in series}
        partial_times = {time for (time,) in query_export(cluster, f"whole-{step}", LATEST_PARTIAL_TIMES)}
        assert partial_times == {time for time in used_times if gaps.get(time) == "partial"}, f"{step=}"
    assert summaries[0][0] and not all(summary[0] for summary in summaries)


def test_late_records_make_their_time_partial_until_their_correction(cluster):
    """FS2. The correction for a running tap waits for a pause of 5 minutes, and that for a stopped one does not."""
    cluster.start_nodes()
    cluster.stop_nodes()
    for path in cluster.data_directory.glob("node-*.toml"):
        path.write_text(path.read_text().replace("[engine]\n", "[engine]\ncorrection_interval_ms = 600000\n"))
    cluster.start_nodes()
    set_contract(cluster, period=["--from", START, "--to", START + HOUR])
    send_constant_rate(cluster, START, START + HOUR, 100)
    cluster.publish_hours(START + HOUR)
    first = cluster.get_statement()
    tap = cluster.start_listener("--subscriber-prefix", "10.0.0.0/8")
    send_datagrams(cluster.open_sender(), Exporter().encode_stream(120)[20:30], tap)
    cluster.wait_until(lambda: not cluster.is_complete(), "an incomplete statement")

    statement = cluster.get_statement()
    assert statement["total_bytes"] == first["total_bytes"], "the correction has not waited"
    assert any("until a correction" in note for note in statement["range"]["notes"])
    assert assert_equal_reports(cluster, START + HOUR)[1] == [11, 1, 0]
    assert cluster.get_statement("a", "--as-of", first["range"]["as_of"]) == first
    digest = get_bill(cluster, MONTH)["draft_digest"]
    cluster.run_command("bills", "issue", "a", "--month", MONTH, "--allow-incomplete", "--expected-digest", digest)

    tap.stop_process()
    cluster.publish_hours(START + HOUR)
    statement, bill = cluster.get_statement(), get_bill(cluster, MONTH)
    assert statement["total_bytes"] > first["total_bytes"] and statement["range"]["is_complete"]
    assert not bill["charges"]["is_complete"] and not bill["range"]["is_complete"]


def test_bill_is_refused_or_exact_directly_after_late_file(cluster):
    cluster.start_nodes()
    set_contract(cluster)
    send_constant_rate(cluster, START, END, 100)
    cluster.publish_hours(END)
    for step in range(1, 6):
        records = build_rate_records(START, [100] * INTERVAL_COUNT, build_key(step), direction="in")
        cluster.send_file(f"late-{step}.csv", encode_csv(records))

        charges = get_bill(cluster, MONTH)["charges"]

        rate = charges["segments"][0]["billable_bits_per_second"]
        assert not charges["is_complete"] or rate == (step + 1) * 100 * 10**6


def test_issued_bill_shows_that_its_period_is_partial_until_that_is_lifted(cluster):
    """BL5 and DB9."""
    cluster.start_nodes()
    set_contract(cluster)
    send_constant_rate(cluster, START, END, 100)
    cluster.publish_hours(END)
    cluster.run_command("bills", "issue", "a", "--month", MONTH)
    issued = get_bill(cluster, MONTH)
    for capacity, is_partial in [("50M", True), ("1G", False)]:
        cluster.run_command("links", "set-capacity", capacity, "a", "--from", START)
        bill, [summary] = get_bill(cluster, MONTH), cluster.query_json("bills", "list")["bills"]
        assert bill["charges"] == issued["charges"]
        assert ["incomplete now" in (value["adjustment_error"] or "") for value in (bill, summary)] == [is_partial] * 2
        result = cluster.run_command("bills", "issue", "--all", "--month", MONTH, check=False)
        assert bool(result.returncode) == is_partial
        cluster.run_command("bills", "issue", "--all", "--month", MONTH, "--allow-incomplete")


def test_records_before_start_of_link_are_partial_until_it_starts_earlier(cluster):
    """CO3. The last 15 minutes before the start are no samples, since a live tap has records there."""
    cluster.start_nodes("a")
    cluster.run_command("taps", "add", "b", "--from", START + HOUR)
    cluster.tap_names = ["a", "b"]
    set_contract(cluster, "b")
    send_constant_rate(cluster, START, END, 100, name="b")
    cluster.publish_hours(END)

    for start, counts in [(START + HOUR, [24, 9, 0]), (START, [36, 0, 0])]:
        if start == START:
            cluster.run_command("taps", "add", "b", "--from", start)
        for coverage in (cluster.get_statement("b", end=END)["range"], get_bill(cluster, MONTH, "b")["range"]):
            assert [coverage[name] for name in COUNT_NAMES] == counts
    assert "already registered" in cluster.run_command("taps", "add", "b", "--from", END, check=False).stderr


def damage_bill_by_restore(cluster, start, end):
    cluster.run_command("backup", "backup.tar.gz")
    restore_backup(cluster)
    cluster.run_command("links", "set-capacity", "10G", "a")


def contradict_outage(cluster, start, end):
    period = ["--from", end - HOUR, "--to", end]
    cluster.run_command("records", "withdraw", "--tap", "a", *period, "--reason", "test", "--confirm")
    cluster.run_command("links", "declare-outage", "a", *period)
    rows = [f"{format_time(time)},900,0\n" for time in range(end - HOUR, end, INTERVAL)]
    path = cluster.write_file("counters.csv", "".join(["time,in_mbps,out_mbps\n", *rows]).encode())
    cluster.run_command("counters", "import", "--link", "a", path)
    cluster.wait_until_published()


def retire_before_last_records(cluster, start, end):
    cluster.run_command("taps", "retire", "a", "--at", end - HOUR)


@pytest.mark.slow
@pytest.mark.parametrize("change", [damage_bill_by_restore, contradict_outage, retire_before_last_records])
def test_wrongly_complete_bill_of_previous_release_can_be_shown_and_voided(cluster, change):
    """BL1, BL13 and CO3."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_5_BINARY") or pytest.skip("SPLITPATH_0_5_BINARY is not set")
    start, end = parse_date("2026-11-01"), parse_date("2026-11-02")
    cluster.start_nodes()
    send_constant_rate(cluster, start, end, 100)
    cluster.publish_hours(end)
    set_contract(cluster, period=["--from", start, "--to", end])
    change(cluster, start, end)
    cluster.run_command("bills", "issue", "--all", "--month", "2026-11")
    [issued] = cluster.query_json("bills", "list")["bills"]
    assert issued["is_complete"]
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    cluster.run_command("nodes", "finish-upgrade")

    bill = get_bill(cluster, "2026-11")

    assert bill["charges"]["total"] == issued["total"]
    assert "incomplete now" in bill["adjustment_error"], json.dumps(bill)
    assert any("An earlier release" in note for note in bill["range"]["notes"])
    cluster.run_command("bills", "void", "a", "--month", "2026-11", "--reason", "issued from partial hours")
    void = cluster.query_json("bills", "show", "a", "--month", "2026-11", "--number", issued["number"])
    assert void["voiding"] and not get_bill(cluster, "2026-11")["charges"]["is_complete"]
