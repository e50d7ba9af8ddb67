"""The equal rows of one file all count, also if a live tap interrupts its command."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import HOUR, START, Exporter, build_flow, build_key, build_records, encode_csv
from known_support import assert_exact_and_unmarked


@pytest.mark.parametrize("concurrent_count", [0, 1], ids=["control", "concurrent-record"])
def test_file_with_equal_rows_is_accepted_beside_live_tap(cluster, concurrent_count):
    """The live tap has saved one of the file's records. During the command it receives one that the file lacks."""
    cluster.start_nodes()
    tap, sender, exporter = cluster.start_listener(), cluster.open_sender(), Exporter()
    flows = [build_flow(1000, build_key(index), START + 30 * 119, 0) for index in (119, 500)]
    shared, unrelated = (exporter.encode_records(flow, export_time=START + HOUR) for flow in flows)
    send_datagrams(sender, [shared], tap)
    cluster.wait_until_saved(tap)
    file_name = cluster.write_file("flows.csv", encode_csv(build_records([*range(120), 0], 1000)))
    log_filter = "warn,splitpath_tap::sender=debug"
    command = cluster.start_process("tap", "--name", "a", "--rate", 15, file_name, SPLITPATH_LOG=log_filter)
    cluster.wait_until(lambda: cluster.tap_log_path.read_text().count("saved a batch") >= 2, "the file's batches")
    send_datagrams(sender, [unrelated] * concurrent_count, tap)
    assert command.wait(60) == 0, cluster.tap_log_path.read_text()[-400:]
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert_exact_and_unmarked(cluster, 121_000 + 1000 * concurrent_count)
