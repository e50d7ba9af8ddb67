"""A file is decoded with the template and the meter of its own time, refused or marked."""

import pytest

from flow_encoding import START, Exporter, build_data_set, build_flow, build_key
from interval_checker import MESSAGE_COUNT, MESSAGE_PERIOD, assert_measured_intervals_exact, get_export_time
from test_sampled_file_order import FILE_MESSAGE_COUNT, MESSAGE_BYTES, withdraw_intervals


def encode_files(change):
    """Returns 12 files with a template in files 0 and 6. From file 6 on, the `change` "template" swaps the two counter
    fields, and "meter" replaces the ingress meter of outbound traffic by the egress meter."""
    exporter, files = Exporter(), [b""] * 12
    for index in range(MESSAGE_COUNT):
        current_change = change if index >= MESSAGE_COUNT // 2 else None
        flow = build_flow(MESSAGE_BYTES // 2, build_key(index), START + index * MESSAGE_PERIOD, 1)
        if current_change == "template":
            flow[-2:] = reversed(flow[-2:])
        inbound = [*flow, (10, 4, 11), (14, 4, 5), (61, 1, 0)]
        outbound = [*flow, (10, 4, 5), (14, 4, 11), (61, 1, int(current_change == "meter"))]
        sets = [exporter.build_template_set(256, inbound)] if index in (0, MESSAGE_COUNT // 2) else []
        sets.append(build_data_set(256, inbound, outbound))
        files[index // FILE_MESSAGE_COUNT] += exporter.encode_sets(*sets, export_time=get_export_time(index))
    return files


def send_files(cluster, files, indexes):
    for index in indexes:
        cluster.send_file(f"{index}.ipfix", files[index], "--interface", "11", check=False)


@pytest.mark.parametrize("change", ["control", "template", "meter"])
def test_withdrawn_file_before_change_is_restored_or_marked(cluster, change):
    cluster.start_nodes()
    files = encode_files(change)
    send_files(cluster, files, range(12))
    withdraw_intervals(cluster, range(3, 4))
    send_files(cluster, files, [3])
    assert_measured_intervals_exact(cluster, FILE_MESSAGE_COUNT * MESSAGE_BYTES)


@pytest.mark.parametrize(
    ("change", "late_index"), [("control", 3), ("template", 6), ("meter", 3)], ids=["control", "template", "meter"]
)
def test_late_file_near_change_is_exact_or_marked(cluster, change, late_index):
    cluster.start_nodes()
    send_files(cluster, encode_files(change), sorted(range(12), key=lambda index: index == late_index))
    assert_measured_intervals_exact(cluster, FILE_MESSAGE_COUNT * MESSAGE_BYTES)
