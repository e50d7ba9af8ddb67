"""N697: after a withdrawal, IPFIX files that are all sent in order get their own sampling rates."""

import pytest

from flow_encoding import HOUR, START, Exporter, build_data_set, build_flow, build_key
from known_support import restore_backup

FILE_COUNT = 12
FILE_MINUTES = 5
# This file begins with the announcement that raises the rate from 10 to 20.
CHANGE_INDEX = 6


def write_series(cluster):
    """Returns the names of consecutive files for one hour, each with one interval of 50,000 scaled bytes."""
    exporter, names = Exporter(), []
    for index in range(FILE_COUNT):
        rate = 10 if index < CHANGE_INDEX else 20
        messages = []
        if index in (0, CHANGE_INDEX):
            fields = [(149, 4, exporter.domain), (34, 4, rate)]
            export_time = START + 60 * FILE_MINUTES * index
            messages.append(exporter.encode_records(fields, template_id=300, scope_count=1, export_time=export_time))
        for minute in range(index * FILE_MINUTES, (index + 1) * FILE_MINUTES):
            start = START + 60 * minute
            flows = [build_flow(1000 // rate, build_key(10 * minute + offset), start, 1) for offset in range(10)]
            messages.append(exporter.encode_records(*flows, export_time=start + 2))
        names.append(cluster.write_file(f"flows-{index:02}.ipfix", b"".join(messages)))
    return names


def assert_exact_after_replacement(cluster, names):
    time_range = ["--from", START, "--to", START + HOUR]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "ticket 4711", "--confirm")
    cluster.run_tap(*names)
    cluster.publish_hours()
    traffic = cluster.query_json("traffic", *time_range, "--step", "5m")
    interval_bytes = [row["bytes"] for row in traffic["rows"]]
    assert interval_bytes == [50_000] * FILE_COUNT, f"{interval_bytes}, gaps: {traffic['range']['gaps']}"


@pytest.mark.parametrize(
    "missing_index",
    [None, CHANGE_INDEX, CHANGE_INDEX - 2],
    ids=["control", "missing-announcement", "missing-earlier-file"],
)
def test_series_with_missing_file_is_replaced(cluster, missing_index):
    cluster.start_nodes()
    names = write_series(cluster)
    cluster.run_tap(*(name for index, name in enumerate(names[:9]) if index != missing_index))
    assert_exact_after_replacement(cluster, names)


@pytest.mark.parametrize("next_count", [0, 2], ids=["control", "continued-series"])
def test_series_is_replaced_after_restore(cluster, next_count):
    """The restore loses the file with the announcement. The collector's next files arrive before the withdrawal."""
    cluster.start_nodes()
    names = write_series(cluster)
    cluster.run_tap(*names[:CHANGE_INDEX])
    cluster.run_command("backup", "backup.tar.gz")
    cluster.run_tap(names[CHANGE_INDEX])
    restore_backup(cluster)
    for name in names[CHANGE_INDEX + 1 :][:next_count]:
        cluster.run_tap(name)
    assert_exact_after_replacement(cluster, names)


@pytest.mark.parametrize("missing_indexes", [(), (CHANGE_INDEX - 1, CHANGE_INDEX)], ids=["control", "missing-template"])
def test_series_with_changed_template_is_replaced(cluster, missing_indexes):
    """From the file CHANGE_INDEX on, the template has the packets before the bytes. Only that file announces it."""
    cluster.start_nodes()
    exporter, names = Exporter(), []
    for index in range(FILE_COUNT):
        content = b""
        for minute in range(index * FILE_MINUTES, (index + 1) * FILE_MINUTES):
            start = START + 60 * minute
            flows = [build_flow(1000, build_key(10 * minute + offset), start, 1) for offset in range(10)]
            if index >= CHANGE_INDEX:
                flows = [[*fields[:-2], fields[-1], fields[-2]] for fields in flows]
            sets = [exporter.build_template_set(256, flows[0])] if minute in (0, CHANGE_INDEX * FILE_MINUTES) else []
            content += exporter.encode_sets(*sets, build_data_set(256, *flows), export_time=start + 2)
        names.append(cluster.write_file(f"flows-{index:02}.ipfix", content))
    cluster.run_tap(*(name for index, name in enumerate(names[:9]) if index not in missing_indexes))
    assert_exact_after_replacement(cluster, names)
