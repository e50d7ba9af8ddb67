"""Files that were dated by their export count once in a merged copy, after their boot time has arrived."""

import pytest

from cluster_driver import Cluster
from flow_encoding import BOOT_TIME, INTERVAL, START, Exporter, build_key, build_key_fields, build_uptime_fields

IDLE_TIMEOUT = 30
ORDERS = {"first-file-late": [*range(1, 12), 0], "control": [*range(12)]}


@pytest.mark.parametrize("order", ORDERS.values(), ids=ORDERS)
def test_merged_copy_counts_once(cluster: Cluster, order: list[int]) -> None:
    """Every sixth file has the boot time. Each record is exported IDLE_TIMEOUT after its end."""
    exporter, names = Exporter(sequence=1000), []
    for index in range(12):
        start, content = START + index * INTERVAL, b""
        if index % 6 == 0:
            options = [(144, 4, 1), (160, 8, BOOT_TIME * 1000)]
            content += exporter.encode_records(options, template_id=300, scope_count=1, export_time=start)
        for export_time in range(start + 40 * (index == 0) + 7, start + INTERVAL, 10):
            end = export_time - IDLE_TIMEOUT
            record = [*build_key_fields(build_key(export_time - START)), *build_uptime_fields(end - 5, end)]
            content += exporter.encode_records([*record, (1, 8, 1000), (2, 8, 1)], export_time=export_time)
        names.append(cluster.write_file(f"{index:02}.ipfix", content))
    cluster.start_nodes()
    for index in order:
        cluster.run_tap(names[index])
    content = b"".join((cluster.directory / name).read_bytes() for name in names[3:5])
    cluster.run_tap(cluster.write_file("merged.ipfix", content), check=False)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 356_000, f"is_complete: {cluster.is_complete()}"
