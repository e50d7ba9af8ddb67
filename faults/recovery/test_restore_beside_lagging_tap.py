"""A restore marks the lost backlog of a live tap that was behind the published hours in the backup."""

import pytest

from flow_encoding import HOUR, START, Exporter, build_records, encode_csv
from known_support import describe_range, restore_backup

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_retired", [False, True], ids=["control", "retired-and-restored"])
def test_lost_backlog_is_marked(cluster, is_retired):
    """Tap a saves some records of each interval before the backup, and the others after it. It keeps its spool."""
    cluster.start_nodes("a", "b")
    exporter = Exporter()
    cluster.export_datagrams(exporter.encode_stream(60, 1000))
    if is_retired:
        cluster.run_command("taps", "retire", "a")
    cluster.send_file("b.csv", encode_csv(build_records([0], 1)), "--until", START + 3 * HOUR + 30, name="b")
    cluster.wait_until_published()
    if is_retired:
        cluster.run_command("taps", "restore", "a", "--from", START)
    cluster.run_command("backup", "backup.tar.gz")

    cluster.export_datagrams(exporter.encode_stream(50, 2000, START + 1))
    segment_paths = list(cluster.directory.glob("spool-a/*.spool"))
    tap = cluster.start_listener()
    cluster.wait_until(lambda: not any(path.exists() for path in segment_paths), "the deletion of the saved input")
    tap.stop_process()

    restore_backup(cluster)
    cluster.export_datagrams([])
    cluster.publish_hours(START + 4 * HOUR)
    statement = cluster.get_statement()
    assert statement["total_bytes"] == 160_000 or not statement["range"]["measured_sample_count"], describe_range(
        cluster
    )
