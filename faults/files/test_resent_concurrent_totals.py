"""Two concurrent running totals of one 5-tuple are restored if all files are sent again."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, INTERVAL, START, Exporter, build_key, build_key_fields, build_time_fields
from interval_checker import list_samples

ACTIVE_TIMEOUT = 60
# The collector rotates this many seconds after each interval's start.
ROTATION_OFFSET = 30


@pytest.mark.parametrize("second_key_index", [0, 1], ids=["two-classes-of-service", "control"])
def test_all_files_restore_concurrent_totals(cluster: Cluster, second_key_index: int) -> None:
    flows = [(build_key(0), 0, 10), (build_key(second_key_index), 32, 50)]
    exports = [(end, flow) for flow in flows for end in range(flow[2] + ACTIVE_TIMEOUT, HOUR, ACTIVE_TIMEOUT)]
    exporter, files = Exporter(sequence=1000), [b""] * 12
    for end, (key, type_of_service, start) in sorted(exports):
        record = [*build_key_fields(key), *build_time_fields(START + start, START + end), (5, 1, type_of_service)]
        record += [(85, 8, (end - start) * (1000 + type_of_service)), (86, 8, end - start)]
        files[(end - ROTATION_OFFSET) // INTERVAL] += exporter.encode_records(record, export_time=START + end)
    names = [cluster.write_file(f"{index:02}.ipfix", content) for index, content in enumerate(files)]
    cluster.start_nodes()
    cluster.run_tap(*names)
    cluster.publish_hours()
    expected = list_samples(cluster)
    time_range = ["--from", START + 5 * INTERVAL, "--to", START + 7 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap(*names)
    cluster.publish_hours()
    assert list_samples(cluster) == expected
