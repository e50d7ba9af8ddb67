"""Files that repeat both sides of a change between files and a socket count once."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, INTERVAL, START, Exporter, build_flow, build_key
from interval_checker import list_samples

CHANGE_TIME = START + HOUR // 2
BYTES_PER_SECOND = 1000


def encode_messages(repeats_starts: bool, duration: int, active_timeout: int) -> tuple[dict[int, bytes], int]:
    """Returns messages by export time, and their bytes. A flow of `duration` seconds begins every 20 s."""
    records_by_end: dict[int, list] = {}
    total_bytes = 0
    for start in range(START, START + HOUR - duration, 20):
        for previous_end in range(start, start + duration, active_timeout):
            end = min(previous_end + active_timeout, start + duration)
            stated_start = start if repeats_starts else previous_end
            byte_count = (BYTES_PER_SECOND + start - START) * (end - previous_end)
            flow = build_flow(byte_count, build_key(start - START), stated_start, end - stated_start)
            records_by_end.setdefault(end, []).append(flow)
            total_bytes += byte_count
    exporter = Exporter(sequence=1000)
    ends = sorted(records_by_end)
    return {end: exporter.encode_records(*records_by_end[end], export_time=end) for end in ends}, total_bytes


def write_interval_files(cluster: Cluster, messages: dict[int, bytes]) -> list[str]:
    files: dict[str, bytes] = {}
    for end, message in messages.items():
        name = f"{(end - START) // INTERVAL:02}.ipfix"
        files[name] = files.get(name, b"") + message
    return [cluster.write_file(*file) for file in files.items()]


@pytest.mark.parametrize(
    ("duration", "active_timeout", "has_earlier_files"),
    [(910, 60, False), (1000, 300, False), (2000, 900, True)],
    ids=["backfill-1-minute", "backfill-5-minutes", "after-files-15-minutes"],
)
@pytest.mark.parametrize("repeats_starts", [True, False], ids=["repeated-starts", "control"])
def test_files_that_overlap_first_live_records_count_once(
    cluster: Cluster, repeats_starts: bool, duration: int, active_timeout: int, has_earlier_files: bool
) -> None:
    """A socket has the export from minute 30. All files of the hour are then sent in order, and may be refused."""
    messages, total_bytes = encode_messages(repeats_starts, duration, active_timeout)
    names = write_interval_files(cluster, messages)
    cluster.start_nodes()
    if has_earlier_files:
        cluster.run_tap(*(name for name in names if name < "06"))
    cluster.export_datagrams([message for end, message in messages.items() if end >= CHANGE_TIME])
    result = cluster.run_tap(*names, check=False)
    cluster.publish_hours()
    coverages = {coverage for _, coverage, _ in list_samples(cluster)}
    excess_bytes = cluster.get_total_bytes() - total_bytes
    is_refused = result.returncode != 0 and excess_bytes <= 0
    assert is_refused or not excess_bytes, f"{excess_bytes} bytes more than {total_bytes}; coverages: {coverages}"
