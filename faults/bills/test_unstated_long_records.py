"""J18, J8: records of 30 minutes are never billed without a mark or `--allow-smoothed-rates`."""

import pytest

from flow_encoding import REQUEST, START, Exporter, build_asa_event, build_key, build_key_fields, build_time_fields
from review_support import issue_bill

# The bytes of one minute at 1 Mbit/s.
MINUTE_BYTES = 7_500_000
MINUTES = range(1, 76)


def build_inbound_flow(index, start, end, byte_count, has_totals=False, type_of_service=0):
    byte_element, packet_element = (85, 86) if has_totals else (1, 2)
    counters = [(byte_element, 8, byte_count), (packet_element, 8, byte_count // 1000 + 1)]
    fields = [*build_key_fields(build_key(index)), *build_time_fields(start, end), *counters]
    return [*fields, (5, 1, type_of_service), (10, 4, 11), (14, 4, 1)]


def encode_minute(exporter, minute, has_totals=False):
    """Returns a message with a short flow and, every 30 minutes, a flow that had 1 Mbit/s for those 30 minutes."""
    end = START + 60 * minute
    flows = [build_inbound_flow(minute, end - 2, end - 1, 100, has_totals)]
    if minute % 30 == 0:
        flows.append(build_inbound_flow(1000 + minute, end - 1800, end, 30 * MINUTE_BYTES, has_totals))
    return exporter.encode_records(*flows, export_time=end)


def assert_bill_refused(cluster):
    result = issue_bill(cluster)
    assert result.returncode, f"billed at {cluster.get_billable_rate()} bit/s: {result.stderr}"
    assert "--allow-smoothed-rates" in result.stderr or "--allow-incomplete" in result.stderr


@pytest.mark.parametrize("start_offset", [2, 0], ids=["control", "equal-starts"])
def test_concurrent_short_flows_do_not_shorten_long_records(cluster, start_offset):
    """T3-1: the exporter never repeats a start, but one connection has two types of service for 5 s."""
    cluster.start_nodes()
    cluster.declare_exporter(domains=[1], active_timeout="60s")
    exporter, messages = Exporter(), []
    for minute in MINUTES:
        messages.append(encode_minute(exporter, minute))
        if minute == 2:
            first = build_inbound_flow(500, START + 100, START + 103, 100)
            second = build_inbound_flow(500, START + 100 + start_offset, START + 105, 100, type_of_service=32)
            messages.append(exporter.encode_records(first, second, export_time=START + 120))
    cluster.send_file("flows.ipfix", b"".join(messages), "--interface", 11)
    cluster.publish_hours()
    assert_bill_refused(cluster)


@pytest.mark.parametrize("has_totals", [False, True], ids=["control", "totals"])
def test_long_records_under_announced_timeout_need_acceptance(cluster, has_totals):
    """T3-2: an options record announces an active timeout of 1,800 s, and the profile declares none."""
    cluster.start_nodes()
    cluster.declare_exporter(domains=[1])
    exporter = Exporter()
    options = [(149, 4, 1), (36, 2, 1800), (37, 2, 15)]
    messages = [exporter.encode_records(options, template_id=300, scope_count=1, export_time=START)]
    messages += [encode_minute(exporter, minute, has_totals) for minute in MINUTES]
    cluster.send_file("flows.ipfix", b"".join(messages), "--interface", 11)
    cluster.publish_hours()
    assert_bill_refused(cluster)


@pytest.mark.parametrize("update_minutes", [1, 30], ids=["control", "long-updates"])
def test_long_firewall_updates_need_acceptance(cluster, update_minutes):
    """T3-3: the firewall's refresh interval is `update_minutes`, and the profile declares 60 s."""
    cluster.start_nodes()
    cluster.declare_exporter(domains=[1], active_timeout="60s")
    exporter = Exporter(version=9)
    messages = [exporter.encode_records(build_asa_event(1, REQUEST, 1, START, (0, 0)), export_time=START)]
    for minute in MINUTES:
        end = START + 60 * minute
        teardown = build_asa_event(minute + 1, build_key(minute), 2, end - 1, (100, 100))[:-1]
        events = [[*teardown, (152, 8, (end - 2) * 1000)]]
        if minute % update_minutes == 0:
            events.append(build_asa_event(1, REQUEST, 5, end, (100, update_minutes * MINUTE_BYTES)))
        messages.append(exporter.encode_records(*events, export_time=end))
    cluster.export_datagrams(messages, "--interface", 4)
    cluster.publish_hours()
    if update_minutes == 1:
        assert issue_bill(cluster).returncode == 0
    else:
        assert_bill_refused(cluster)


@pytest.mark.parametrize("has_totals", [False, True], ids=["repeated-starts", "totals"])
def test_long_continuations_under_announced_timeout_need_acceptance(cluster, has_totals):
    """The flow's first record is within one interval, so only its later records smooth the rates."""
    cluster.start_nodes()
    cluster.declare_exporter(domains=[1], counters="totals" if has_totals else "deltas")
    exporter = Exporter()
    options = [(149, 4, 1), (36, 2, 1800), (37, 2, 15)]
    messages = [exporter.encode_records(options, template_id=300, scope_count=1, export_time=START)]
    for minute in MINUTES:
        end = START + 60 * minute
        flows = [build_inbound_flow(minute, end - 2, end - 1, 100, has_totals)]
        if minute % 30 == 1:
            byte_count = MINUTE_BYTES * (minute if has_totals else min(minute, 30))
            flows.append(build_inbound_flow(1000, START, end, byte_count, has_totals))
        messages.append(exporter.encode_records(*flows, export_time=end))
    cluster.send_file("flows.ipfix", b"".join(messages), "--interface", 11)
    cluster.publish_hours()
    assert "--allow-smoothed-rates" in issue_bill(cluster).stderr


def test_idle_firewall_connections_need_no_acceptance(cluster):
    """One connection has an update every minute, as declared. Twenty others are idle for 10 minutes at a time."""
    cluster.start_nodes()
    cluster.declare_exporter(domains=[1], active_timeout="60s")
    exporter = Exporter(version=9)
    creations = [build_asa_event(index + 1, build_key(index), 1, START, (0, 0)) for index in range(21)]
    messages = [exporter.encode_records(*creations, export_time=START)]
    for minute in MINUTES:
        end = START + 60 * minute
        indices = range(1 if minute % 10 else 21)
        events = [build_asa_event(index + 1, build_key(index), 5, end, (100, 100)) for index in indices]
        messages.append(exporter.encode_records(*events, export_time=end))
    cluster.export_datagrams(messages, "--interface", 4)
    cluster.publish_hours()
    result = issue_bill(cluster)
    assert result.returncode == 0, result.stderr
