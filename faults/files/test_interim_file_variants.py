"""Late, resent and converted interim records in large files, with other mappings, and in milliseconds."""

import pytest

from flow_encoding import START, Exporter, build_data_set, build_flow, build_key, build_nfdump_row, encode_nfdump
from interval_checker import assert_exact_and_complete
from known_support import assert_exact, encode_numbered_records, is_marked, withdraw_records


@pytest.mark.parametrize("is_late", [False, True], ids=["control", "late"])
def test_total_that_large_file_has_overtaken_is_marked(cluster, is_late):
    """The ledger lists no records of the first file. In the control, that file has the total of minute 15 too."""
    cluster.start_nodes()
    exporter = Exporter()
    flows = {minute: build_flow(minute**2, start=START, duration=60 * minute) for minute in (10, 15, 20)}
    messages = [exporter.encode_records(flow) for minute, flow in flows.items() if minute != 15 or not is_late]
    messages += encode_numbered_records(exporter, build_flow(1), 270_000, START + 600)
    cluster.send_file("large.ipfix", b"".join(messages), "--running-totals")
    cluster.send_file("late.ipfix", exporter.encode_records(flows[15]), "--running-totals")
    cluster.publish_hours()
    assert_exact(cluster, 270_400)
    assert is_marked(cluster, start=START + 600, end=START + 1200) == is_late


def test_file_without_template_gets_corrected_mapping(cluster):
    """A private element has the true running totals, and element 1 twice as much."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for minute in range(1, 61):
        flow = [((9999, 1), 8, 1000 * minute), *build_flow(2000 * minute, start=START, duration=60 * minute)]
        sets = [exporter.build_template_set(256, flow)] * (minute == 1) + [build_data_set(256, flow)]
        messages.append(exporter.encode_sets(*sets, export_time=START + 60 * minute))
    cluster.send_file("0.ipfix", b"".join(messages[:30]), "--running-totals")
    withdraw_records(cluster)
    options = ["--running-totals", "--field", "ignore=1", "--field", "bytes=9999.1"]
    cluster.run_tap("0.ipfix", *options)
    cluster.send_file("1.ipfix", b"".join(messages[30:]), *options)
    assert_exact_and_complete(cluster, 5000)


def test_nfdump_copy_with_swapped_milliseconds_counts_once(cluster):
    cluster.start_nodes()
    exporter, messages, rows = Exporter(), [], []
    for index in range(120):
        key, start = build_key(index), START + 30 * index
        messages.append(exporter.encode_records(build_flow(1000, key, start + 0.125, 20), export_time=start + 21))
        rows.append(build_nfdump_row(start + 20, start, 1000, key))
    cluster.send_file("flows.ipfix", b"".join(messages))
    cluster.send_file("flows.json", encode_nfdump(rows).replace(b'.000"', b'.125"'), "--time-zone", "UTC", check=False)
    cluster.publish_hours()
    assert_exact(cluster, 120_000)
