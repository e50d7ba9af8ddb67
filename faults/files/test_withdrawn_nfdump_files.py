"""A withdrawn interval is measured once it has all files with records of the link again (VD5, VD6)."""

import pytest

from flow_encoding import DAY, INTERVAL, START, build_key, build_nfdump_row, encode_nfdump, format_time
from interval_checker import assert_exact_and_complete, list_samples
from test_unnoticed_nfdump_files import build_extra_row, send_router_files, start_cluster, withdraw_hour


@pytest.mark.parametrize("first_index", [0, -12], ids=["control", "router-with-earlier-files"])
def test_retired_router_is_not_missing(cluster, first_index):
    """VD5. Router 2 has left the link at START, but its files were sent for another hour."""
    start_cluster(cluster)
    send_router_files(cluster, 1, range(-12, 12))
    send_router_files(cluster, 2, range(first_index, 12))
    withdraw_hour(cluster)
    cluster.run_command("exporters", "retire", "--link", "a", "192.0.2.2", "--at", format_time(START))
    send_router_files(cluster, 1, range(12))
    assert_exact_and_complete(cluster, 30_000)


def test_router_is_missing_until_its_retirement(cluster):
    start_cluster(cluster)
    for router in (1, 2):
        send_router_files(cluster, router, range(-12, 12))
    withdraw_hour(cluster)
    cluster.run_command("exporters", "retire", "--link", "a", "192.0.2.2", "--at", format_time(START + 6 * INTERVAL))
    send_router_files(cluster, 1, range(12))
    cluster.publish_hours()
    assert [coverage for _, coverage, _ in list_samples(cluster)] == ["partial"] * 6 + ["measured"] * 6


@pytest.mark.parametrize("has_idle_flows", [False, True], ids=["control", "idle-flows"])
def test_file_without_records_in_withdrawn_range_is_not_missing(cluster, has_idle_flows):
    """VD6. Only file 6 has records in interval 6. Files 7 and 8 each have one idle flow of interval 5."""
    start_cluster(cluster)
    names = []
    for index in range(13):
        ends = range(START + index * INTERVAL + 5, START + (index + 1) * INTERVAL, 10)
        rows = [build_nfdump_row(end - 2, end, 1000, build_key(end % DAY)) for end in ends]
        if has_idle_flows and index in (7, 8):
            rows.append(build_extra_row(index, START + 5 * INTERVAL + 20 * index))
        names.append(cluster.write_file(f"{1000 + index}.json", encode_nfdump(rows)))
    cluster.run_tap("--time-zone", "UTC", *names)
    time_range = ["--from", START + 6 * INTERVAL, "--to", START + 7 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap("--time-zone", "UTC", names[6])
    cluster.publish_hours()
    assert list_samples(cluster)[6] == (30, "measured", 30_000)
