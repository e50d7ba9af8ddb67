"""Rejected CSV input marks each interval whose records it lacks, and valid rows stay accepted (VD1, VD2, VD8)."""

import pytest

from flow_encoding import DAY, HOUR, START, build_key, build_record, encode_csv
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact

TIMES = range(START - HOUR, START + 2 * HOUR, 30)
INTERVAL_BYTES = 10 * (1000 + 9000)


def build_second_probe_records():
    return [build_record(start, 9000, build_key(DAY + start % DAY), note="x") for start in TIMES]


def send_both_probes(cluster, second_content):
    cluster.start_nodes()
    cluster.send_file("probe1.csv", encode_csv([build_record(start, 1000, build_key(start % DAY)) for start in TIMES]))
    path = cluster.add_watched_file("probe2.csv", second_content)
    tap = cluster.start_tap("--watch", "watched")
    cluster.wait_until(lambda: not path.exists(), "the file to be sent")
    tap.stop_process()


@pytest.mark.parametrize("duration", [1800, 4800], ids=["control", "80-minutes"])
def test_long_run_of_undated_rows_is_marked(cluster, duration):
    """VD1. The second probe writes invalid times for `duration` seconds."""
    records = build_second_probe_records()
    for record in records:
        if START - 600 <= record["start"] < START - 600 + duration:
            record |= {"start": "never", "end": "never"}
    send_both_probes(cluster, encode_csv(records))
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


@pytest.mark.parametrize("damage", ["control", "zeroed_page", "removed_bytes"])
def test_invalid_row_that_spans_many_records_is_marked(cluster, damage):
    """VD2. The loss of 4,096 bytes at minute 10 joins two distant rows into one with the wrong number of fields."""
    content = encode_csv(build_second_probe_records())
    offset = content.index(b",443,", content.index(f"\n{START + 600},".encode()))
    if damage != "control":
        content = content[:offset] + bytes(4096 if damage == "zeroed_page" else 0) + content[offset + 4096 :]
    send_both_probes(cluster, content)
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


def test_zeroed_block_that_keeps_the_number_of_fields_is_marked(cluster):
    """VD2. The block begins and ends in the same column."""
    content = encode_csv(build_second_probe_records())
    start, end = (content.index(b",443,", content.index(f"\n{START + offset},".encode())) + 2 for offset in (600, 2400))
    send_both_probes(cluster, content[:start] + bytes(end - start) + content[end:])
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)


@pytest.mark.parametrize("line", ["", "\n", "# probe 1\n"], ids=["control", "blank-line", "comment"])
def test_file_whose_rows_all_end_in_separator_is_accepted(cluster, line):
    """VD8. `line` follows the header."""
    cluster.start_nodes()
    starts = range(START, START + HOUR, 30)
    rows = "".join(f"{start},{start},tcp,10.0.0.1,198.51.100.1,{start % HOUR + 1024},500,443,\n" for start in starts)
    cluster.send_file("flows.csv", f"start,end,protocol,src_ip,dst_ip,src_port,bytes,dst_port\n{line}{rows}".encode())
    assert_exact_and_complete(cluster, 5000)
