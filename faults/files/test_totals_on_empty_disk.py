"""Running totals are counted exactly while the disks have room for their state."""

import re
import struct

import pytest

from flow_encoding import START, Exporter, FlowSet, build_data_set, build_key_fields, build_time_fields

FLOW_COUNT = 150_000


def encode_totals(exporter: Exporter, minute: int) -> bytes:
    """Returns FLOW_COUNT flows that began at START, and have 1,000 bytes for each minute up to `minute`."""
    end = START + 60 * minute
    fields = [*build_key_fields(), *build_time_fields(START, end), (85, 8, 1000 * minute), (136, 1, 2)]
    suffix, messages = build_data_set(257, fields[1:]).content, []
    for first in range(1 << 24, (1 << 24) + FLOW_COUNT, 1000):
        content = b"".join(struct.pack(">I", number) + suffix for number in range(first, first + 1000))
        sets = [exporter.build_template_set(257, fields), FlowSet(257, content, 1000)]
        messages.append(exporter.encode_sets(*sets, export_time=end))
    return b"".join(messages)


@pytest.mark.parametrize("tap_count", [1, 24], ids=["control", "24-taps"])
def test_totals_are_exact_with_mostly_unused_disk_budget(cluster, tap_count):
    """The totals take about 7 MiB of a budget of 256 MiB. Only tap "a" sends anything."""
    cluster.start_nodes("a", *(f"idle{index}" for index in range(1, tap_count)))
    cluster.stop_nodes()
    for path in cluster.data_directory.glob("node-?.toml"):
        path.write_text(
            re.sub(r"(?m)^\[storage\]\n", f"[storage]\ndisk_budget_bytes = {256 << 20}\n", path.read_text())
        )
    cluster.start_nodes()
    exporter = Exporter()
    for minute in (1, 2):
        cluster.send_file("flows.ipfix", encode_totals(exporter, minute))
    cluster.publish_hours()
    partial_count = cluster.get_statement("a", end=START + 300)["range"]["partial_sample_count"]
    disks = cluster.query_json("status")["replication"]["disks"]
    assert (cluster.get_total_bytes(), partial_count) == (2000 * FLOW_COUNT, 0), disks
