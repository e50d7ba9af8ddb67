"""A command that continues after a refused file counts the next files correctly."""

import pytest

from flow_encoding import HOUR, INTERVAL, START, Exporter, build_key, build_nfdump_row, encode_nfdump
from known_support import describe_range, expire_first_hours, get_range_bytes, is_refusal, withdraw_records

FLOW_START = START + 9 * HOUR + 2 * INTERVAL


def build_flow_row(convention, minute):
    """Returns a row of a flow that has 1,000 bytes per minute for 30 minutes from FLOW_START."""
    byte_count, columns = 1000, {"tcp_flags": "...AP.S."}
    if convention == "firewall-events":
        byte_count *= 30 if minute == 30 else 1
        columns = {"out_bytes": 0, "connect_id": 7, "event_id": 2 if minute == 30 else 5}
    return build_nfdump_row(FLOW_START, FLOW_START + 60 * minute, byte_count, **columns)


@pytest.mark.parametrize("convention", ["firewall-events", "repeated-starts"])
@pytest.mark.parametrize("is_refused_first", [False, True], ids=["control", "refused"])
def test_flow_continues_after_refused_file(cluster, convention, is_refused_first):
    """1.json has one late row for an expired time with live input. The operator applies the refusal's remedy."""
    cluster.start_nodes()
    cluster.export_datagrams(Exporter().encode_stream(120))
    expire_first_hours(cluster)
    rows = [build_flow_row(convention, minute) for minute in range(1, 31)]
    cluster.write_file(
        "1.json", encode_nfdump([build_nfdump_row(START + 60, START + 61, 5, build_key(500)), *rows[:15]])
    )
    cluster.write_file("2.json", encode_nfdump(rows[15:]))
    arguments = ["--time-zone", "UTC", "1.json", "2.json"]
    if is_refused_first:
        assert is_refusal(cluster.run_tap(*arguments, check=False))
    withdraw_records(cluster, START, START + INTERVAL)
    cluster.run_tap(*arguments)
    cluster.publish_hours(START + 10 * HOUR)
    starts = range(FLOW_START, FLOW_START + 6 * INTERVAL, INTERVAL)
    interval_bytes = [get_range_bytes(cluster, start=start, end=start + INTERVAL) for start in starts]
    description = describe_range(cluster, start=starts.start, end=starts.stop)
    assert interval_bytes == [5000] * 6, f"{interval_bytes}, {description}"
