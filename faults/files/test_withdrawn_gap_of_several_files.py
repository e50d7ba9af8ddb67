"""N696: after a withdrawal, a complete series of IPFIX files leaves no mark, however many were missing."""

import pytest

from flow_encoding import HOUR, START, Exporter, build_flow, build_key

FILE_MINUTES = 10


def write_series(cluster):
    """Returns the names of 18 consecutive files with 10,000 bytes per minute."""
    exporter, names = Exporter(), []
    for index in range(18):
        messages = []
        for minute in range(index * FILE_MINUTES, (index + 1) * FILE_MINUTES):
            start = START + 60 * minute
            flows = [build_flow(1000, build_key(10 * minute + offset), start, 1) for offset in range(10)]
            messages.append(exporter.encode_records(*flows, export_time=start + 2))
        names.append(cluster.write_file(f"flows-{index:02}.ipfix", b"".join(messages)))
    return names


@pytest.mark.parametrize("missing_count", [1, 2, 5], ids=["control", "two-files", "five-files"])
def test_complete_series_is_unmarked_after_withdrawal(cluster, missing_count):
    cluster.start_nodes()
    names = write_series(cluster)
    cluster.run_tap(*names[:8], *names[8 + missing_count :])
    cluster.publish_hours()
    time_range = ["--from", START + HOUR, "--to", START + 3 * HOUR]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "ticket 4711", "--confirm")
    cluster.run_tap(*names[6:])
    cluster.publish_hours()
    statement = cluster.get_statement(end=START + 3 * HOUR)
    assert (statement["total_bytes"], statement["range"]["gaps"]) == (1_800_000, [])
