"""J18, J8: records that smooth or shift the 5-minute rates are billed only after an explicit acceptance."""

import pytest

from flow_encoding import (
    HOUR,
    REPLY,
    START,
    Exporter,
    build_flow,
    build_key,
    build_key_fields,
    build_rate_records,
    build_time_fields,
    build_uptime_fields,
    encode_csv,
    format_time,
)
from interval_checker import list_samples
from review_support import issue_bill

MINUTE_BYTES = 7_500_000
PERIOD = ["a", "--month", format_time(START)[:7]]
INBOUND = [(10, 4, 11), (14, 4, 1)]


def encode_export(record_minutes, style="deltas", interface=11, minute_count=135):
    """One flow has 1 Mbit/s from START on, with a record every `record_minutes`. Interface 11 also has short flows."""
    exporter, messages = Exporter(), []
    for minute in range(1, minute_count + 1):
        end = START + 60 * minute
        short_flow = [*build_flow(100, build_key(minute), end - 2, 1), *INBOUND]
        messages.append(exporter.encode_records(short_flow, export_time=end))
        if minute % record_minutes == 0:
            start = end - 60 * record_minutes if style == "deltas" else START
            counted_minutes = minute if style == "totals" else record_minutes
            byte_element, packet_element = (85, 86) if style == "totals" else (1, 2)
            counters = [(byte_element, 8, counted_minutes * MINUTE_BYTES), (packet_element, 8, counted_minutes * 6000)]
            flow = [*build_key_fields(REPLY), *build_time_fields(start, end), *counters, (10, 4, interface), (14, 4, 1)]
            short_flow = [*build_key_fields(build_key(1000 + minute)), *build_time_fields(end - 2, end - 1)]
            short_flow += [(byte_element, 8, 100), (packet_element, 8, 1), *INBOUND]
            messages.append(exporter.encode_records(flow, short_flow, template_id=257, export_time=end))
    return b"".join(messages)


def send_export(cluster, content):
    cluster.send_file("flows.ipfix", content, "--interface", 11)
    cluster.publish_hours()


def list_rate_notes(cluster):
    return [note for note in cluster.query_json("bills", "show", *PERIOD)["range"]["notes"] if "billable rate" in note]


@pytest.mark.parametrize("is_declared_first", [True, False], ids=["declared-first", "declared-later"])
@pytest.mark.parametrize("style", ["deltas", "repeated-starts", "totals"])
def test_record_longer_than_declared_timeout_is_partial_and_not_shortened(cluster, style, is_declared_first):
    cluster.start_nodes()
    if is_declared_first:
        cluster.declare_exporter(domains=[1], active_timeout="60s")
    send_export(cluster, encode_export(30, style))
    cluster.declare_exporter(domains=[1], active_timeout="60s")
    cluster.wait_until_published()

    range_2h = {"start": START, "end": START + 2 * HOUR}
    assert cluster.get_statement(**range_2h)["range"]["partial_sample_count"] == 24
    assert cluster.get_billable_rate(**range_2h) == pytest.approx(10**6, rel=0.01)
    assert issue_bill(cluster).returncode and cluster.list_unproven("long_record")
    assert '"1800s"' not in cluster.run_command("exporters", "detect", "--link", "a").stdout or style == "totals"

    cluster.declare_exporter(domains=[1], active_timeout="30m")
    cluster.wait_until_published()
    # A first total that outlasts the declared timeout can also include an unread one.
    is_cold = style == "totals" and is_declared_first
    assert [entry["cause"] for entry in cluster.list_unproven()] == ["cold"] * is_cold
    result = cluster.run_command("bills", "issue", *PERIOD, "--allow-incomplete", check=False)
    assert "--allow-smoothed-rates" in result.stderr


def test_remedy_confirms_long_records_but_accepts_no_bill(cluster):
    cluster.start_nodes()
    cluster.declare_exporter(domains=[1], active_timeout="60s")
    send_export(cluster, encode_export(60, minute_count=75))
    (entry,) = cluster.list_unproven()
    assert "--to" in entry["command"]

    cluster.run_remedy("long_record")

    assert cluster.is_complete() and not cluster.list_unproven()
    assert "--allow-smoothed-rates" in issue_bill(cluster).stderr


@pytest.mark.parametrize(
    ("record_minutes", "timeout", "interface"),
    [(2, "60s", 11), (7, "5m", 11), (7, None, 11), (30, "60s", 12)],
    ids=["expiry-interval", "overrun", "undeclared", "other-link"],
)
def test_record_within_tolerance_or_of_other_link_is_billed(cluster, record_minutes, timeout, interface):
    cluster.start_nodes()
    if timeout:
        cluster.declare_exporter(domains=[1], active_timeout=timeout)
    send_export(cluster, encode_export(record_minutes, interface=interface))
    result = issue_bill(cluster)
    assert result.returncode == 0 and not list_rate_notes(cluster), result.stderr
    expected_bytes = 5 * MINUTE_BYTES * (interface == 11)
    assert all(0 <= byte_count - expected_bytes <= 1000 for _, _, byte_count in list_samples(cluster, "a")[1:])


def encode_uptimes():
    exporter = Exporter()
    return b"".join(
        exporter.encode_records(
            [*build_key_fields(), *build_uptime_fields(start, start + 9), (1, 8, 1000), (2, 8, 1), *INBOUND],
            export_time=start + 24,
        )
        for start in range(START, START + 75 * 60, 60)
    )


@pytest.mark.parametrize("cause", ["smooths", "shifts"])
def test_issued_bill_states_accepted_rates_after_their_records_are_replaced(cluster, cause):
    cluster.start_nodes()
    send_export(cluster, encode_export(30, minute_count=75) if cause == "smooths" else encode_uptimes())
    assert cluster.is_complete() and not cluster.list_unproven()
    error = issue_bill(cluster).stderr
    assert cause in error and "--allow-smoothed-rates" in error
    (draft_note,) = list_rate_notes(cluster)

    cluster.run_command("bills", "issue", *PERIOD, "--allow-smoothed-rates")
    time_range = ["--from", START, "--to", START + 2 * HOUR]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.send_file("flows.csv", encode_csv(build_rate_records(START, [50] * 12, direction="in")))
    cluster.publish_hours()

    assert list_rate_notes(cluster) == [draft_note]
    cluster.run_command("bills", "issue", *PERIOD)
