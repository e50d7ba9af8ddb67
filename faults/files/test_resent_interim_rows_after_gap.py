"""N699: after a withdrawal, interim rows that are all sent in order count in their own intervals."""

import pytest

from flow_encoding import HOUR, START, build_key, build_nfdump_row, encode_nfdump

FILE_MINUTES = 7
FLOW_MINUTES = 20


def write_series(cluster):
    """Returns the names of 20 consecutive files. Each minute, 10 flows report 1,000 bytes and repeat their start."""
    names = []
    for index in range(20):
        rows = []
        for minute in range(index * FILE_MINUTES, (index + 1) * FILE_MINUTES):
            first_minute = minute - minute % FLOW_MINUTES
            start, end = START + 60 * first_minute, START + 60 * (minute + 1)
            rows += [build_nfdump_row(start, end, 1000, build_key(10 * first_minute + offset)) for offset in range(10)]
        names.append(cluster.write_file(f"flows-{index:02}.json", encode_nfdump(rows)))
    return names


@pytest.mark.parametrize("missing_count", [0, 4], ids=["control", "missing-files"])
def test_complete_series_is_exact_after_withdrawal(cluster, missing_count):
    cluster.start_nodes()
    names = write_series(cluster)
    cluster.run_tap("--time-zone", "UTC", *names[:12])
    cluster.run_tap("--time-zone", "UTC", *names[12 + missing_count : 18])
    time_range = ["--from", START, "--to", START + 3 * HOUR]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "ticket 4711", "--confirm")
    cluster.run_tap("--time-zone", "UTC", *names)
    cluster.publish_hours()
    traffic = cluster.query_json("traffic", "--from", START, "--to", START + 2 * HOUR, "--step", "5m")
    interval_bytes = [row["bytes"] for row in traffic["rows"]]
    coverage = traffic["range"]
    assert interval_bytes == [50_000] * 24, f"{interval_bytes}, {coverage['gaps']}, {coverage['is_estimate']}"


def test_late_rows_are_marked_if_later_rows_are_not_withdrawn(cluster):
    """File 13 is sent after the withdrawal and before file 12, so its rows are spread over that file's time."""
    cluster.start_nodes()
    names = write_series(cluster)
    cluster.run_tap("--time-zone", "UTC", *names[:12])
    time_range = ["--from", START, "--to", START + 2 * HOUR]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap("--time-zone", "UTC", *names[:12], *names[13:])
    cluster.run_tap("--time-zone", "UTC", names[12])
    cluster.publish_hours()
    assert not cluster.is_complete(start=START + 85 * 60, end=START + 90 * 60)
