"""Interim deltas with repeated starts keep their intervals between files and live input."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, INTERVAL, START, Exporter, build_key, build_key_fields, build_time_fields
from interval_checker import list_samples

ACTIVE_TIMEOUT = 60
RECORD_BYTES = 60_000
CHANGE_TIME = START + HOUR // 2


def encode_messages(repeats_starts: bool) -> dict[int, bytes]:
    """Returns messages by export time. A flow of 5 minutes begins each minute, with a delta per ACTIVE_TIMEOUT."""
    exporter, messages = Exporter(sequence=1000), {}
    for end in range(START - INTERVAL, START + HOUR + 1, ACTIVE_TIMEOUT):
        records = []
        for start in range(end - INTERVAL, end, ACTIVE_TIMEOUT):
            times = build_time_fields(start if repeats_starts else end - ACTIVE_TIMEOUT, end)
            records.append(
                [*build_key_fields(build_key(start - START + HOUR)), *times, (1, 8, RECORD_BYTES), (2, 8, 60)]
            )
        messages[end] = exporter.encode_records(*records, export_time=end)
    return messages


@pytest.mark.parametrize("routes", ["file-udp", "udp-file"])
@pytest.mark.parametrize("repeats_starts", [True, False], ids=["repeated-starts", "control"])
def test_change_of_input_keeps_times(cluster: Cluster, repeats_starts: bool, routes: str) -> None:
    messages = encode_messages(repeats_starts)
    parts = [[message for time, message in messages.items() if (time > CHANGE_TIME) == is_late] for is_late in (0, 1)]
    cluster.start_nodes()
    for route, part in zip(routes.split("-"), parts, strict=True):
        if route == "udp":
            cluster.export_datagrams(part)
        else:
            cluster.send_file("part.ipfix", b"".join(part))
    cluster.publish_hours()
    errors = [
        (minute, byte_count)
        for minute, coverage, byte_count in list_samples(cluster)
        if coverage == "measured" and byte_count != 25 * RECORD_BYTES
    ]
    assert not errors, f"expected {25 * RECORD_BYTES} bytes, got {errors}"


def test_file_after_live_input_counts_once_when_sent_again(cluster: Cluster) -> None:
    """Files have the first and the last 20 minutes. The last ones are then sent again, without their final message."""
    messages = list(encode_messages(repeats_starts=True).values())
    cluster.start_nodes()
    cluster.send_file("first.ipfix", b"".join(messages[:26]))
    cluster.export_datagrams(messages[26:46])
    cluster.send_file("last.ipfix", b"".join(messages[46:]))
    cluster.run_tap(cluster.write_file("again.ipfix", b"".join(messages[46:-1])), check=False)
    cluster.publish_hours()
    assert [byte_count for _, _, byte_count in list_samples(cluster)] == [25 * RECORD_BYTES] * 12
