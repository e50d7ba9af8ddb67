"""Cases beyond the limits of the fixes for file input. Each asserts the right behaviour, and is in bug-cases.tsv."""

import pytest

from flow_encoding import (
    HOUR,
    START,
    Exporter,
    build_flow,
    build_key,
    build_nfdump_row,
    build_record,
    build_records,
    encode_csv,
    encode_nfdump,
)
from known_support import assert_exact, expire_first_hours, is_refusal, list_interval_bytes
from test_open_files import send_file_before_upgrade


def test_large_correction_of_expired_file_of_previous_release_counts_once(cluster):
    """F10: the former byte counts are large, far from the new ones, and in no whole ratio to them."""
    send_file_before_upgrade(cluster, "SPLITPATH_0_3_BINARY", build_records(range(120), 1_000_000))
    expire_first_hours(cluster)
    result = cluster.send_file("corrected.csv", encode_csv(build_records(range(119), 1_300_000)), check=False)
    assert is_refusal(result)


def test_record_that_equals_piece_in_large_file_counts(cluster):
    """K11: release 0.2.0 saved the longer record in a file of which the ledger has no digests."""
    records = [build_record(START, 1, build_key(index)) for index in range(270_000)]
    send_file_before_upgrade(cluster, "SPLITPATH_0_2_BINARY", [*records, build_record(START, 6000, duration=600)])
    content = encode_csv([build_record(START, 3000, duration=300)])
    if is_refusal(cluster.send_file("new.csv", content, check=False)):
        cluster.send_file("new.csv", content, "--allow-duplicates")
    cluster.publish_hours()
    assert_exact(cluster, 279_000)


def test_new_file_is_accepted_beside_expired_live_input(cluster):
    """K69: the ledger has only the times of live input."""
    cluster.start_nodes()
    cluster.run_tap("--stdin", "--until", START + HOUR, stdin=encode_csv(build_records(range(120), 1000)).decode())
    expire_first_hours(cluster)
    assert not is_refusal(cluster.send_file("late.csv", encode_csv([build_record(START + 500, 7)]), check=False))


@pytest.mark.parametrize("has_totals", [True, False], ids=["totals", "deltas"])
def test_nfdump_flows_with_close_starts_are_separate(cluster, has_totals):
    """N124, N255: the second of two flows of one key starts 0.05 s later, lasts longer, and has more bytes."""
    cluster.start_nodes()
    rows = [build_nfdump_row(START, START + 600, 2000), build_nfdump_row(START, START + 900, 3000)]
    rows[1]["first"] = rows[1]["first"].replace(".000", ".050")
    cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC", *["--running-totals"] * has_totals)
    cluster.publish_hours()
    assert list_interval_bytes(cluster, 3) == pytest.approx([2000, 2000, 1000], abs=2)


def test_nfdump_file_with_mostly_idle_flows_is_converted(cluster):
    """N126: the second of two consecutive files has 9 idle flows and 5 running totals."""
    totals = [build_nfdump_row(START, START + 60 * minute, 1000 * minute) for minute in range(1, 11)]
    idle_rows = [build_nfdump_row(START + 10, START + 10, 60, build_key(index)) for index in range(9)]
    cluster.write_file("1.json", encode_nfdump(totals[:5]))
    cluster.write_file("2.json", encode_nfdump(idle_rows + totals[5:]))
    command = ["convert", "--output-dir", "traces", "--time-zone", "UTC", "--running-totals", "1.json", "2.json"]
    assert cluster.run_command(*command, check=False).returncode == 0


def test_late_file_gets_rate_that_other_domain_announced_last(cluster):
    """N128: file 0 ends with a change of the rate, and file 1 is sent after file 2."""
    cluster.start_nodes()
    exporter, announcer = Exporter(), Exporter(domain=2)

    def encode_rate(interval, offset):
        fields = [(144, 4, 1), (34, 4, interval)]
        return announcer.encode_records(fields, template_id=300, scope_count=1, export_time=START + offset)

    def encode_flow(offset):
        return exporter.encode_records(build_flow(1, build_key(offset), START + offset, 0), export_time=START + offset)

    first = encode_rate(10, 0) + encode_flow(10) + encode_rate(100, 20)
    late = encode_flow(30)
    for name, content in [("0", first), ("2", encode_rate(1000, 40) + encode_flow(50)), ("1", late)]:
        cluster.send_file(f"{name}.ipfix", content)
    cluster.publish_hours()
    assert_exact(cluster, 1110)


@pytest.mark.parametrize("first_minute", [0, 18], ids=["merged", "overlapping"])
def test_repeated_firewall_updates_count_once(cluster, first_minute):
    """N254: the third file repeats the updates from `first_minute` on."""
    cluster.start_nodes()
    columns = {"out_bytes": 0, "connect_id": 7, "event_id": 5}
    rows = [build_nfdump_row(START, START + 60 * minute, 1000, **columns) for minute in range(1, 31)]
    for index, part in enumerate([rows[:10], rows[10:20], rows[first_minute:]]):
        cluster.send_file(f"{index}.json", encode_nfdump(part), "--time-zone", "UTC", check=False)
    cluster.publish_hours()
    assert_exact(cluster, 30_000)
