"""A live tap with its spool gets marks for the records that the cluster has lost, and no others."""

import shutil
import signal

import pytest

from flow_encoding import HOUR, START, Exporter, build_flow, build_key, build_records, encode_csv
from known_support import assert_exact, assert_exact_or_marked, restore_backup
from test_known_recovery import LAST_BATCH_NAME, save_one_datagram

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_in_backup", [True, False], ids=["control", "after-backup"])
def test_restore_marks_late_record_that_spool_has_deleted(cluster, is_in_backup):
    """K4."""
    cluster.start_nodes()
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours()
    if not is_in_backup:
        cluster.run_command("backup", "backup.tar.gz")
    flow = build_flow(500_000, build_key(999), START + 600)
    cluster.export_datagrams([Exporter().encode_records(flow, export_time=START + 5 * HOUR)])
    cluster.wait_until(lambda: cluster.get_total_bytes() == 620_000, "the correction", timeout=60)
    if is_in_backup:
        cluster.run_command("backup", "backup.tar.gz")
    segment_paths = list(cluster.directory.glob("spool-a/*.spool"))
    tap = cluster.start_listener()
    cluster.wait_until(lambda: not any(path.exists() for path in segment_paths), "the deletion of the first run")
    tap.stop_process()

    restore_backup(cluster)
    cluster.export_datagrams([])
    cluster.publish_hours(START + 4 * HOUR)

    assert_exact_or_marked(cluster, 620_000)
    assert cluster.has_diagnostic("Data loss: late records") != is_in_backup


@pytest.mark.parametrize("is_replaced", [False, True], ids=["control", "other-disk-replaced"])
def test_resent_damaged_batch_is_not_reported_as_lost(cluster, is_replaced):
    """N162. The last batch is damaged on one holder, as by a torn write. The other may have a new disk."""
    cluster.start_nodes("a", "b", node_count=5)
    tap = save_one_datagram(cluster, "node-1", is_late=False)
    tap.process.kill()
    for index in range(1, 6):
        cluster.stop_node(index, signal.SIGKILL)
    name = LAST_BATCH_NAME.encode()
    paths = [path for path in cluster.data_directory.glob("node-?/storage/log/*.segment") if name in path.read_bytes()]
    for path in paths[1:]:
        path.write_bytes(path.read_bytes().replace(name, name.upper()))
    if is_replaced:
        shutil.rmtree(paths[0].parents[2])
    cluster.start_nodes()
    tap = cluster.start_listener(port=tap.port)
    cluster.wait_until_saved(tap, timeout=90)
    tap.stop_process()
    cluster.publish_hours()
    assert_exact(cluster, 500_000)
    assert not cluster.has_diagnostic("were lost with their nodes")
