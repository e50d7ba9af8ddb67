"""Cases of the known issues of file input. Each asserts the right behaviour, and is listed in bug-cases.tsv."""

import os
import time

import pytest

from cluster_driver import poll_until
from flow_encoding import (
    DAY,
    HOUR,
    START,
    Exporter,
    build_flow,
    build_key,
    build_key_fields,
    build_nfdump_row,
    build_record,
    build_records,
    build_time_fields,
    encode_csv,
    encode_nfdump,
)
from interval_checker import assert_measured_intervals_exact
from known_support import (
    assert_exact,
    assert_exact_and_unmarked,
    expire_first_hours,
    get_range_bytes,
    is_marked,
    is_refusal,
)


def send_file_before_upgrade(cluster, variable_name, records):
    """Saves `records` with the release in the environment variable `variable_name`, and then upgrades the cluster."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get(variable_name) or pytest.skip(f"{variable_name} is unset")
    cluster.start_nodes()
    cluster.send_file("original.csv", encode_csv(records))
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    command = ["nodes", "finish-upgrade"]
    cluster.wait_until(lambda: not cluster.run_command(*command, check=False).returncode, "finish-upgrade")


def test_correction_of_two_keys_counts_once(cluster):
    """K1: a file repeats the keys and times of 2 saved records with corrected byte counters."""
    cluster.start_nodes()
    cluster.send_file("original.csv", encode_csv(build_records(range(120), 1000)))
    result = cluster.send_file("corrected.csv", encode_csv(build_records([10, 50], 1001)), check=False)
    cluster.publish_hours()
    assert_exact(cluster, 120_000 if is_refusal(result) else 120_002)


def test_correction_of_expired_file_of_previous_release_counts_once(cluster):
    """F10: release 0.3.0 saved the original, so the ledger has only digests of its records."""
    send_file_before_upgrade(cluster, "SPLITPATH_0_3_BINARY", build_records(range(120), 1000))
    expire_first_hours(cluster)
    result = cluster.send_file("corrected.csv", encode_csv(build_records(range(119), 2000)), check=False)
    cluster.wait_until_published()
    assert_exact(cluster, 120_000 if is_refusal(result) else 239_000)


@pytest.mark.parametrize("offset", [7, 0], ids=["same-keys", "same-times"])
def test_new_records_beside_expired_file_of_previous_release_count(cluster, offset):
    """F10: the late records share either their keys or their times with the saved ones."""
    send_file_before_upgrade(cluster, "SPLITPATH_0_3_BINARY", build_records(range(120), 1000))
    expire_first_hours(cluster)
    records = build_records(range(119), 2000, START + offset, dst_port=443 if offset else 80)
    result = cluster.send_file("late.csv", encode_csv(records), check=False)
    assert is_refusal(result) and "--allow-duplicates" in result.stderr
    cluster.send_file("late.csv", encode_csv(records), "--allow-duplicates")
    cluster.wait_until(lambda: get_range_bytes(cluster) == 358_000, "the late records")


def test_file_that_changes_only_evidence_is_applied_or_refused(cluster):
    """K10: the second file adds a server name to both halves of a saved flow."""
    cluster.start_nodes()
    records = [build_record(START, 1000, key) for key in (build_key(1), build_key(1).swap_endpoints())]
    cluster.send_file("original.csv", encode_csv(records))
    content = encode_csv([record | {"server_name": "video.example"} for record in records])
    result = cluster.send_file("corrected.csv", content, check=False)
    cluster.publish_hours()
    assert is_refusal(result) or cluster.get_label_bytes() == {"video": 2000}


@pytest.mark.parametrize("packet_count", [5, 6], ids=["control", "other-packets"])
def test_file_that_changes_packets_is_refused_past_retention(cluster, packet_count):
    """K10: the second file has the saved records in reverse order, with `packet_count` packets."""
    cluster.start_nodes()
    cluster.send_file("original.csv", encode_csv(build_records(range(120), 1000, packets=5)))
    expire_first_hours(cluster)
    content = encode_csv(build_records(reversed(range(120)), 1000, packets=packet_count))
    assert is_refusal(cluster.send_file("corrected.csv", content, check=False)) == (packet_count != 5)
    cluster.wait_until_published()
    assert_exact(cluster, 120_000)


def test_record_that_equals_piece_of_much_longer_record_counts(cluster):
    """K11: release 0.2.0 saved a record of 10 intervals. A new one has its key, rate and first interval."""
    duration = 3000
    records = [*build_records(range(120), 1), build_record(START + 300, 1000 * duration, duration=duration)]
    send_file_before_upgrade(cluster, "SPLITPATH_0_2_BINARY", records)
    result = cluster.send_file("new.csv", encode_csv([build_record(START + 300, 300_000, duration=300)]), check=False)
    cluster.publish_hours()
    assert_exact(cluster, 120 + 1000 * duration + (0 if is_refusal(result) else 300_000))


def test_expired_ipfix_file_stops_no_other_file_of_command(cluster):
    """K69: both files have only new records. The first is for a time past retention that had live input."""
    cluster.start_nodes()
    cluster.run_tap("--stdin", "--until", START + HOUR, stdin=encode_csv(build_records(range(120), 1000)).decode())
    cluster.publish_hours()
    expire_first_hours(cluster)
    exporter, current_hour = Exporter(), START + 10 * HOUR
    cluster.write_file("late.ipfix", exporter.encode_records(build_flow(7)))
    cluster.write_file("current.ipfix", b"".join(exporter.encode_stream(1, 900, current_hour)))
    result = cluster.run_tap("late.ipfix", "current.ipfix", check=False)
    cluster.publish_hours(current_hour + HOUR)
    assert cluster.get_hourly_bytes().get(current_hour) == 900, result.stderr


def test_file_that_needs_totals_of_skipped_file_is_refused(cluster):
    """K69: the second file continues running totals of the refused first one. The third is independent."""
    cluster.start_nodes()
    cluster.run_tap("--stdin", "--until", START + HOUR, stdin=encode_csv(build_records(range(120), 1000)).decode())
    cluster.publish_hours()
    expire_first_hours(cluster)
    exporter, start = Exporter(), START + 10 * HOUR

    def encode_total(minute):
        fields = [*build_key_fields(), *build_time_fields(start, start + 60 * minute), (85, 8, 1000 * minute)]
        return exporter.encode_records(fields, template_id=257, export_time=start + 60 * minute)

    cluster.write_file("1.ipfix", exporter.encode_records(build_flow(7)) + encode_total(1))
    cluster.write_file("2.ipfix", encode_total(2))
    cluster.write_file("3.csv", encode_csv(build_records([1], 900, start)))
    result = cluster.run_tap("1.ipfix", "2.ipfix", "3.csv", check=False)
    assert "2.ipfix: the file is refused, because it needs" in result.stderr
    cluster.publish_hours(start + HOUR)
    assert cluster.get_hourly_bytes().get(start) == 900, result.stderr


def test_nfdump_totals_of_flows_with_close_starts_count_once(cluster):
    """N124: two flows of one key start 0.5 s apart, and have 1,000 and 3,000 bytes per minute."""
    cluster.start_nodes()
    rows = []
    for minute in range(1, 60):
        rows += [build_nfdump_row(START, START + 60 * minute, rate * minute) for rate in (1000, 3000)]
        rows[-1]["first"] = rows[-1]["first"].replace("00.000", "00.500")
    cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC", "--running-totals")
    cluster.publish_hours()
    assert_exact(cluster, 59 * 4000)


def test_nfdump_files_with_totals_and_idle_flow_are_converted(cluster):
    """N126: the second of two consecutive files begins with a flow that is exported 300 s after its last packet."""
    rows = [build_nfdump_row(START, START + 60 * minute, 1000 * minute) for minute in range(1, 11)]
    idle_time = START + 10
    cluster.write_file("1.json", encode_nfdump(rows[:5]))
    cluster.write_file("2.json", encode_nfdump([build_nfdump_row(idle_time, idle_time, 60, build_key(3)), *rows[5:]]))
    options = ["--output-dir", "traces", "--time-zone", "UTC", "--running-totals"]
    result = cluster.run_command("convert", *options, "1.json", "2.json", check=False)
    assert result.returncode == 0, result.stderr


def test_late_file_gets_its_own_sampling_rate_from_other_domain(cluster):
    """N128: another domain announces the exporting process's rate in files 0 and 2. File 1 is sent last."""
    cluster.start_nodes()
    exporter = Exporter()
    announcer = Exporter(domain=2)
    for file_index, interval in enumerate([100, 100, 1000]):
        start, messages = START + 600 * file_index, []
        if file_index != 1:
            options = [(144, 4, 1), (34, 4, interval)]
            messages.append(announcer.encode_records(options, template_id=300, scope_count=1, export_time=start))
        for index in range(20):
            flow = build_flow(100_000 // interval, build_key(20 * file_index + index), start + 30 * index, 1)
            messages.append(exporter.encode_records(flow, export_time=start + 30 * index + 2))
        cluster.write_file(f"{file_index}.ipfix", b"".join(messages))
    cluster.run_tap("0.ipfix")
    cluster.run_tap("2.ipfix")
    cluster.run_tap("1.ipfix", check=False)
    assert_measured_intervals_exact(cluster, 1_000_000)


def test_json_writer_that_pauses_at_line_end_leaves_no_mark(cluster):
    """N176: the writer of a watched file pauses after a complete line inside an object."""
    record_count = 20_000
    starts = (START + index * HOUR // record_count for index in range(record_count))
    content = encode_nfdump([build_nfdump_row(start, start, 1000, build_key(i)) for i, start in enumerate(starts)])
    pause_offset = content.index(b"\n", content.index(b"in_bytes", 1 << 19)) + 1
    cluster.start_nodes()
    tap = cluster.start_tap("--watch", "watched", "--time-zone", "UTC")
    path = cluster.watched_directory / "flows.json"
    with path.open("wb", buffering=0) as file:
        file.write(content[:pause_offset])
        poll_until(lambda: not path.exists(), 10)
        time.sleep(0.2)
        file.write(content[pause_offset:])
    cluster.wait_until((cluster.watched_directory / "sent" / path.name).exists, "the move to sent/")
    time.sleep(5)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert_exact_and_unmarked(cluster, 1000 * record_count)


def test_sequence_gap_of_over_one_year_marks_its_middle(cluster):
    """K25: an IPFIX file lacks 1,000 records within 370 days. Another source has records in the middle of the gap."""
    cluster.start_nodes()
    gap_duration = 370 * DAY
    exporter, middle = Exporter(), START - gap_duration // 2
    messages = exporter.encode_stream(12, start=START - gap_duration)
    exporter.sequence += 1000
    cluster.send_file("middle.csv", encode_csv(build_records(range(120), 1000, middle)))
    cluster.send_file("series.ipfix", b"".join(messages + exporter.encode_stream(12)))
    cluster.publish_hours()
    assert is_marked(cluster, start=middle, end=middle + HOUR)
