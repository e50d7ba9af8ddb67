"""N698: after a withdrawal of everything, a complete series with running totals is accepted."""

import pytest

from flow_encoding import HOUR, START, Exporter, build_key, build_key_fields, build_time_fields

FILE_MINUTES = 7
FLOW_MINUTES = 20


def write_series(cluster):
    """Returns the names of 17 consecutive files. At any time, 10 flows have 1,000 bytes per minute each."""
    exporter, names = Exporter(), []
    for index in range(17):
        messages = []
        for minute in range(index * FILE_MINUTES, (index + 1) * FILE_MINUTES):
            first_minute, end = minute - minute % FLOW_MINUTES, START + 60 * (minute + 1)
            minute_count = minute - first_minute + 1
            fields = [*build_time_fields(START + 60 * first_minute, end), (85, 8, 1000 * minute_count)]
            fields += [(86, 8, minute_count), (136, 1, 2)]
            flows = [[*build_key_fields(build_key(10 * first_minute + offset)), *fields] for offset in range(10)]
            messages.append(exporter.encode_records(*flows, export_time=end))
        names.append(cluster.write_file(f"flows-{index:02}.ipfix", b"".join(messages)))
    return names


@pytest.mark.parametrize("missing_count", [0, 2], ids=["control", "missing-files"])
def test_complete_series_is_accepted_after_withdrawal(cluster, missing_count):
    cluster.start_nodes()
    names = write_series(cluster)
    cluster.run_tap(*names[:10])
    cluster.run_tap(*names[10 + missing_count : 14])
    time_range = ["--from", START, "--to", START + 3 * HOUR]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "ticket 4711", "--confirm")
    cluster.run_tap(*names)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 17 * FILE_MINUTES * 10_000
