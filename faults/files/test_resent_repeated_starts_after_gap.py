"""A series with repeated starts and a missing file is exact or marked after it is sent again."""

import pytest

from cluster_driver import Cluster
from flow_encoding import INTERVAL, START, Exporter, build_key, build_key_fields
from interval_checker import list_samples

RECORD_BYTES = 60_000


def build_record(key_index: int, start: int, end: int) -> list:
    times = [(152, 8, start * 1000), (153, 8, end * 1000)]
    return [*build_key_fields(build_key(key_index)), *times, (1, 8, RECORD_BYTES), (2, 8, 60)]


@pytest.mark.parametrize(
    ("missing_index", "has_withdrawal"),
    [(6, True), (6, False), (None, True)],
    ids=["withdrawal", "late-file", "control"],
)
@pytest.mark.parametrize("first_minute", [0, 32], ids=["old-flow", "flow-begins-in-gap"])
def test_measured_intervals_are_exact(
    cluster: Cluster, missing_index: int | None, has_withdrawal: bool, first_minute: int
) -> None:
    """One flow has a delta in every minute, and each has the flow's first start."""
    exporter, names = Exporter(sequence=1000), []
    for index in range(12):
        content = b""
        for minute in range(5 * index, 5 * index + 5):
            end = START + 60 * (minute + 1)
            records = [build_record(0, end - 60, end)]
            if minute >= first_minute:
                records.append(build_record(1, START + 60 * first_minute, end))
            content += exporter.encode_records(*records, export_time=end)
        names.append(cluster.write_file(f"{index:02}.ipfix", content))
    cluster.start_nodes()
    cluster.run_tap(*(name for index, name in enumerate(names) if index != missing_index))
    time_range = ["--from", START + 4 * INTERVAL, "--to", START + 7 * INTERVAL]
    if has_withdrawal:
        cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap(*names, check=False)
    cluster.publish_hours()
    errors = [
        s
        for s in list_samples(cluster)
        if s[1] == "measured" and s[2] != RECORD_BYTES * (5 + sum(m >= first_minute for m in range(s[0], s[0] + 5)))
    ]
    assert not errors, f"{errors}; is_estimate: {cluster.has_estimate()}"


@pytest.mark.parametrize("first_minute", [0, 32], ids=["old-flow", "flow-begins-in-gap"])
@pytest.mark.parametrize("withdrawal_ends", [[8], [7, 8]], ids=["whole-records", "second-withdrawal"])
def test_withdrawal_of_spread_deltas_leaves_no_mark(
    cluster: Cluster, first_minute: int, withdrawal_ends: list[int]
) -> None:
    """The last withdrawal covers the first delta after the gap, but only a part of its file."""
    exporter, names = Exporter(sequence=1000), []
    for index, minutes in enumerate([range(20), range(20, 30), range(30, 35), range(35, 45), range(45, 60)]):
        content = b""
        for minute in minutes:
            end = START + 60 * (minute + 1)
            records = [build_record(0, end - 60, end)]
            if minute >= first_minute:
                records.append(build_record(1, START + 60 * first_minute, end))
            content += exporter.encode_records(*records, export_time=end)
        names.append(cluster.write_file(f"{index:02}.ipfix", content))
    cluster.start_nodes()
    cluster.run_tap(*names[:2], *names[3:])
    for end_index in withdrawal_ends:
        time_range = ["--from", START + 4 * INTERVAL, "--to", START + end_index * INTERVAL]
        cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
        cluster.run_tap(*names, check=False)
    cluster.publish_hours()
    expected = [
        (minute, "measured", RECORD_BYTES * (5 + sum(m >= first_minute for m in range(minute, minute + 5))))
        for minute in range(0, 60, 5)
    ]
    assert list_samples(cluster) == expected


def test_partly_withdrawn_delta_of_large_file_is_exact_or_marked(cluster: Cluster) -> None:
    """The file after the gap has 300,000 further records, so the ledger does not list them."""
    exporter, names = Exporter(sequence=1000), []
    for index in range(12):
        messages = []
        for minute in range(5 * index, 5 * index + 5):
            end = START + 60 * (minute + 1)
            records = [build_record(0, end - 60, end), build_record(1, START, end)]
            messages.append(exporter.encode_records(*records, export_time=end))
            for first_key in range(2, 300_002 if minute == 37 else 2, 500):
                records = [build_record(key, end - 60, end) for key in range(first_key, first_key + 500)]
                messages.append(exporter.encode_records(*records, export_time=end))
        names.append(cluster.write_file(f"{index:02}.ipfix", b"".join(messages)))
    cluster.start_nodes()
    cluster.run_tap(*names[:6], *names[7:])
    time_range = ["--from", START + 4 * INTERVAL, "--to", START + 7 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap(*names, check=False)
    cluster.publish_hours()
    sample = next(sample for sample in list_samples(cluster) if sample[0] == 35)
    assert sample[1] != "measured" or sample[2] == RECORD_BYTES * 300_010, str(sample)
