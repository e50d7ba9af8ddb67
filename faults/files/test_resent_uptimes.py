"""Files that are sent again get the boot time that an earlier file of their series has announced."""

import pytest

from cluster_driver import Cluster
from flow_encoding import BOOT_TIME, INTERVAL, START, Exporter, build_key, build_key_fields, build_uptime_fields
from interval_checker import list_samples

IDLE_TIMEOUT = 30


@pytest.mark.parametrize("options_period", [6, 1], ids=["every-30-minutes", "control"])
def test_resent_files_restore_withdrawn_interval(cluster: Cluster, options_period: int) -> None:
    """Every `options_period` files have the boot time. Each record is exported IDLE_TIMEOUT after its end."""
    exporter, names = Exporter(sequence=1000), []
    for index in range(12):
        start, content = START + index * INTERVAL, b""
        if index % options_period == 0:
            options = [(144, 4, 1), (160, 8, BOOT_TIME * 1000)]
            content += exporter.encode_records(options, template_id=300, scope_count=1, export_time=start)
        for export_time in range(start, start + INTERVAL, 10):
            end = export_time - IDLE_TIMEOUT
            record = [*build_key_fields(build_key(export_time - START)), *build_uptime_fields(end - 5, end)]
            record += [(1, 8, 1000 * (export_time - START + 1)), (2, 8, 1)]
            content += exporter.encode_records(record, export_time=export_time)
        names.append(cluster.write_file(f"{index:02}.ipfix", content))
    cluster.start_nodes()
    cluster.run_tap(*names)
    cluster.publish_hours()
    expected = list_samples(cluster)
    time_range = ["--from", START + 3 * INTERVAL, "--to", START + 4 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap(*names[3:5])
    cluster.publish_hours()
    errors = [(got, old) for got, old in zip(list_samples(cluster), expected, strict=True) if got != old]
    assert not errors, f"got and expected: {errors}; is_estimate: {cluster.has_estimate()}"


def test_files_before_first_boot_time_keep_their_times(cluster: Cluster) -> None:
    """They were dated by their export. The boot time of a later file would move their saved records."""
    exporter, names = Exporter(sequence=1000), []
    for index in range(12):
        start, content = START + index * INTERVAL, b""
        if index == 8:
            options = [(144, 4, 1), (160, 8, BOOT_TIME * 1000)]
            content += exporter.encode_records(options, template_id=300, scope_count=1, export_time=start)
        for export_time in range(start, start + INTERVAL, 10):
            end = export_time - IDLE_TIMEOUT
            record = [*build_key_fields(build_key(export_time - START)), *build_uptime_fields(end - 5, end)]
            content += exporter.encode_records([*record, (1, 8, 1000), (2, 8, 1)], export_time=export_time)
        names.append(cluster.write_file(f"{index:02}.ipfix", content))
    cluster.start_nodes()
    cluster.run_tap(*names)
    time_range = ["--from", START + 3 * INTERVAL, "--to", START + 4 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap(*names[2:5])
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 360_000
