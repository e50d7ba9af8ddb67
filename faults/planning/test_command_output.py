"""The commands write what their options name, and say what a result lacks."""

import json

from flow_encoding import START, build_rate_records, encode_csv, format_time


def publish_first_link(cluster, *tap_names):
    cluster.start_nodes(*tap_names)
    cluster.send_file("flows.csv", encode_csv(build_rate_records(START, [1] * 12, direction="in")))
    cluster.publish_hours()


def test_unknown_extension_is_refused_before_a_bill_is_issued(cluster):
    publish_first_link(cluster)
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 1)
    issue = ["bills", "issue", "a", "--month", format_time(START)[:7], "--allow-incomplete"]
    for command in (["statement"], issue):
        assert "unknown extension" in cluster.run_command(*command, "-o", "x.pdf", check=False).stderr
    assert not (cluster.directory / "x.pdf").exists()
    assert cluster.query_json("bills", "list")["bills"] == []
    cluster.run_command("statement", "-o", "x.txt")
    cluster.run_command("statement", "-o", "x.dat", "--format", "csv")


def test_dash_is_standard_output(cluster):
    publish_first_link(cluster)
    assert json.loads(cluster.run_command("statement", "-o", "-", "--format", "json").stdout)["total_bytes"] > 0
    assert not (cluster.directory / "-").exists()


def test_hourly_report_names_an_unmeasured_link(cluster):
    publish_first_link(cluster, "a", "b")
    report = ["report", "--hour", format_time(START)]
    for output_format in ("table", "json", "csv"):
        assert "b is unmeasured" in cluster.run_command(*report, "--format", output_format).stderr
    cluster.run_command("links", "declare-outage", "b", "--from", START, "--to", START + 3600)
    assert cluster.run_command(*report).stderr == ""


def test_breakdown_refuses_an_unknown_label(cluster):
    publish_first_link(cluster)
    breakdown = ["breakdown", "--from", START, "--to", START + 300, "--label"]
    assert 'has no label "wbe"' in cluster.run_command(*breakdown, "wbe", check=False).stderr
    assert cluster.query_json(*breakdown, "conferencing")["report_bytes"] == 0


def test_breakdown_offers_no_rule_for_one_sided_bytes(cluster):
    cluster.start_nodes()
    [record] = build_rate_records(START, [1], direction="in")
    records = [record | {"dst_ip": f"10.0.{index}.1"} for index in range(30)]
    cluster.send_file("flows.csv", encode_csv(records))
    cluster.publish_hours()
    breakdown = cluster.query_json(
        "breakdown", "--from", START, "--to", START + 300, "--label", "unclassified-one-sided"
    )
    assert [entry["rule"] for entry in breakdown["servers"]["ports"]] == [""]


def test_withdrawal_says_that_live_records_cannot_be_sent_again(cluster):
    publish_first_link(cluster)
    options = ["--tap", "a", "--from", START, "--to", START + 300, "--reason", "wrong link"]
    assert "over UDP or TCP cannot" in cluster.run_command("records", "withdraw", *options).stdout
