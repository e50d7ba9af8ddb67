"""Framing bytes are never omitted without a refusal."""

import pytest

from flow_encoding import REPLY, START, build_key, build_rate_records, build_record, encode_csv, format_time


@pytest.mark.parametrize("direction", ["in", "out"], ids=["same_direction", "control"])
def test_records_without_packet_counts_are_refused_beside_counted_ones(cluster, direction):
    cluster.start_nodes()
    counted = build_rate_records(START, [1] * 12, direction=direction, packets=200_000)
    uncounted = build_rate_records(START, [2] * 12, direction="in", packets=0)
    records = [record for pair in zip(counted, uncounted, strict=True) for record in pair]
    cluster.send_file("flows.csv", encode_csv(records))
    cluster.publish_hours()
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 100, "--framing-bytes", 38)
    result = cluster.run_command("bills", "show", "a", "--month", format_time(START)[:7], check=False)
    assert "packet count" in result.stderr


@pytest.mark.parametrize("packet_count", [0, 200_000], ids=["without_packets", "control"])
def test_group_is_refused_if_one_member_lacks_packet_counts(cluster, packet_count):
    cluster.start_nodes("a", "b")
    for name, packets in (("a", 200_000), ("b", packet_count)):
        records = build_rate_records(START, [1] * 12, direction="in", packets=packets)
        cluster.send_file("flows.csv", encode_csv(records), name=name)
    cluster.publish_hours()
    cluster.run_command("links", "set-group", "transit", "a", "b")
    cluster.run_command("contracts", "set", "transit", "--currency", "USD", "--price", 100, "--framing-bytes", 38)
    result = cluster.run_command("bills", "show", "transit", "--month", format_time(START)[:7], check=packet_count > 0)
    assert ("packet count" in result.stderr) == (packet_count == 0)


def test_record_whose_only_packet_is_in_another_interval_is_billed(cluster):
    cluster.start_nodes()
    counted = build_rate_records(START, [1] * 2, direction="in", packets=200_000)
    cut = build_record(START + 200, 1_000_000, REPLY, 200, direction="in", packets=1)
    cluster.send_file("flows.csv", encode_csv([*counted, cut]))
    cluster.publish_hours()
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 100, "--framing-bytes", 38)
    assert cluster.query_json("bills", "show", "a", "--month", format_time(START)[:7])["charges"]["total"] != "0.00"


def test_late_records_without_packet_counts_are_refused_until_they_are_withdrawn(cluster):
    cluster.start_nodes()
    counted = encode_csv(build_rate_records(START, [1] * 12, direction="in", packets=200_000))
    cluster.send_file("counted.csv", counted)
    cluster.publish_hours()
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 100, "--framing-bytes", 38)
    show_bill = ["bills", "show", "a", "--month", format_time(START)[:7]]
    charges = cluster.query_json(*show_bill)["charges"]

    cluster.send_file("late.csv", encode_csv(build_rate_records(START, [2], build_key(1), direction="in", packets=0)))
    cluster.wait_until_published()
    cluster.stop_nodes()
    cluster.start_nodes()
    assert "packet count" in cluster.run_command(*show_bill, check=False).stderr

    withdrawal = ["--tap", "a", "--from", START, "--to", START + 3600, "--reason", "no packets", "--confirm"]
    cluster.run_command("records", "withdraw", *withdrawal)
    cluster.send_file("counted.csv", counted)
    cluster.wait_until_published()
    assert cluster.query_json(*show_bill)["charges"]["total"] == charges["total"]
