"""The first interim record after a gap leaves no measured interval with too few bytes."""

import pytest

from cluster_driver import Cluster
from flow_encoding import (
    HOUR,
    INTERVAL,
    START,
    Exporter,
    build_flow,
    build_key,
    build_key_fields,
    build_nfdump_row,
    build_time_fields,
    encode_nfdump,
)
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact, list_samples

ACTIVE_TIMEOUT = 60
RECORD_BYTES = 60_000
# The messages of these export times are lost. Flow 0 is exported at second 0 of each minute, and flow 59 at second 59.
LOST_TIMES = range(START + 4 * INTERVAL - 5, START + 5 * INTERVAL - 5)


def encode_messages(repeats_starts: bool) -> dict[int, bytes]:
    """Returns one message per second by export time. Each has an interim delta of one of 60 steady flows."""
    exporter, messages = Exporter(sequence=1000), {}
    for end in range(START - ACTIVE_TIMEOUT, START + HOUR + ACTIVE_TIMEOUT):
        index = end % ACTIVE_TIMEOUT
        start = START - 2 * ACTIVE_TIMEOUT + index if repeats_starts else end - ACTIVE_TIMEOUT
        record = [*build_key_fields(build_key(index)), *build_time_fields(start, end), (1, 8, RECORD_BYTES), (2, 8, 60)]
        messages[end] = exporter.encode_records(record, export_time=end)
    return messages


@pytest.mark.parametrize("route", ["udp", "files"])
@pytest.mark.parametrize("repeats_starts", [True, False], ids=["repeated-starts", "control"])
def test_measured_interval_after_gap_is_exact(cluster: Cluster, repeats_starts: bool, route: str) -> None:
    messages = encode_messages(repeats_starts)
    before = [message for time, message in messages.items() if time < LOST_TIMES.start]
    after = [message for time, message in messages.items() if time >= LOST_TIMES.stop]
    cluster.start_nodes()
    if route == "udp":
        cluster.export_datagrams(before + after)
    else:
        cluster.run_tap(cluster.write_file("0.ipfix", b"".join(before)), cluster.write_file("2.ipfix", b"".join(after)))
    cluster.publish_hours()
    errors = [
        (minute, byte_count)
        for minute, coverage, byte_count in list_samples(cluster)
        if coverage == "measured" and byte_count != INTERVAL * RECORD_BYTES
    ]
    assert not errors, f"got {errors}; is_estimate: {cluster.has_estimate()}"


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "control"])
def test_burst_in_lost_total_is_in_no_measured_interval(cluster: Cluster, is_lost: bool) -> None:
    """The total of minute 24.5 has a burst. A flow without a running total shows the gap 10 s later."""
    cluster.start_nodes()
    exporter, messages, byte_count = Exporter(sequence=1000), [], 0
    burst_end = START + 5 * INTERVAL - 30
    for end in range(START - 30, START + HOUR + 31, 10):
        if end % ACTIVE_TIMEOUT == 30:
            byte_count += RECORD_BYTES * (100 if end == burst_end else 1)
            fields = [*build_time_fields(START - 90, end), (85, 8, byte_count), (86, 8, byte_count // 1000)]
            message = exporter.encode_records([*build_key_fields(build_key(0)), *fields], export_time=end)
            messages += [message] * (end != burst_end or not is_lost)
        else:
            flow = build_flow(1000, build_key(1 + end % HOUR), end - 1, 0)
            messages.append(exporter.encode_records(flow, template_id=257, export_time=end))
    cluster.export_datagrams(messages)
    cluster.publish_hours()
    samples = {minute: sample for minute, *sample in list_samples(cluster)}
    assert samples[25][0] == "partial" if is_lost else samples[25] == ["measured", 325_000]
    assert samples[30] == ["measured", 325_000]


@pytest.mark.parametrize("missing_index", [4, None], ids=["missing-file", "control"])
def test_measured_interval_after_missing_nfdump_file_is_exact(cluster: Cluster, missing_index: int | None) -> None:
    """The files rotate 5 s before the end of each interval."""
    paths = []
    for file_index in range(-1, 13):
        ends = range(START + file_index * INTERVAL - 5, START + (file_index + 1) * INTERVAL - 5)
        rows = [
            build_nfdump_row(START - 370 + (end - START + 370) % 60 - 60, end, RECORD_BYTES, build_key(end % 60))
            for end in ends
        ]
        if file_index != missing_index:
            paths.append(cluster.write_file(f"nfcapd.{101 + file_index}.json", encode_nfdump(rows)))
    cluster.start_nodes()
    cluster.run_tap("--time-zone", "UTC", *paths)
    check_samples = assert_measured_intervals_exact if missing_index else assert_exact_and_complete
    check_samples(cluster, INTERVAL * RECORD_BYTES)
