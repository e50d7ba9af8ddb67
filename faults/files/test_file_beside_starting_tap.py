"""A file is compared with earlier live input, also before a restarted live tap has saved a batch."""

import time

import pytest

from cluster_driver import REFUSAL_PATTERN
from flow_encoding import HOUR, START, Exporter, build_flow, build_key, build_key_fields, build_time_fields, format_time

# An idle live tap saves its first batch 1 s after it has opened its stream. No command shows the opening.
START_DELAYS = (0, 0.2, 0.4)
TOTAL_BYTES = 30_000_000


def encode_halves():
    """Returns the messages of the first and of the last 25 minutes of ten flows with 60,000 bytes per minute."""
    exporter, messages = Exporter(), []
    for minute in range(1, 51):
        for index in range(10):
            start = START + index
            times = build_time_fields(start, start + 60 * minute)
            fields = [*build_key_fields(build_key(index)), *times, (85, 8, 60_000 * minute), (86, 8, 100 * minute)]
            messages.append(exporter.encode_records([*fields, (136, 1, 2)], export_time=start + 60 * minute))
    return messages[:250], messages[250:]


def send_file_after_restarts(cluster, content, is_restarted):
    """Sends `content` once for each of START_DELAYS. With `is_restarted`, a live tap starts that long before."""
    for delay in START_DELAYS:
        tap = cluster.start_listener() if is_restarted else None
        time.sleep(delay)
        cluster.send_file("flows.ipfix", content, check=False)
        if tap:
            tap.stop_process()
    cluster.publish_hours()


@pytest.mark.parametrize("is_restarted", [False, True], ids=["control", "restarted"])
def test_running_totals_count_once(cluster, is_restarted):
    """The live tap has counted the first half of ten flows. A file has the second half, from the tap's downtime."""
    first, second = encode_halves()
    cluster.start_nodes()
    cluster.export_datagrams(first)
    send_file_after_restarts(cluster, b"".join(second), is_restarted)
    is_refused = cluster.get_total_bytes() == TOTAL_BYTES // 2 and cluster.has_diagnostic(REFUSAL_PATTERN)
    marks = f"is_complete={cluster.is_complete(end=START + 900)} for 15 minutes, is_estimate={cluster.has_estimate()}"
    assert is_refused or cluster.get_total_bytes() == TOTAL_BYTES, marks


@pytest.mark.parametrize("is_restarted", [False, True], ids=["control", "restarted"])
def test_expired_live_input_counts_once(cluster, is_restarted):
    """The file repeats live input that has left retention."""
    cluster.start_nodes()
    cluster.stop_nodes()
    for path in cluster.data_directory.glob("node-?.toml"):
        path.write_text(path.read_text().replace("[engine]", "[engine]\nretention_ms = 1\ncheckpoint_interval_ms = 1"))
    for index in (1, 2, 3):
        cluster.start_node(index)
    cluster.wait_until(cluster.has_leader, "a leader")
    exporter = Exporter()
    messages = [exporter.encode_records(build_flow(1000, build_key(index))) for index in range(100)]
    cluster.export_datagrams(messages)
    for hour_count in (2, 3):
        cluster.publish_hours(START + hour_count * HOUR)
    hour_end = format_time(START + HOUR)
    cluster.wait_until(lambda: (cluster.query_json("status")["retained_from"] or "") > hour_end, "the floor")
    send_file_after_restarts(cluster, b"".join(messages), is_restarted)
    assert cluster.get_total_bytes() == 100_000, (
        f"is_complete={cluster.is_complete(start=START + 300, end=START + 600)}"
    )
