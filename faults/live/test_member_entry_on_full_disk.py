"""PT5: a tap with several links keeps running while its spool's disk is too full to create a file."""

import os
import shutil
import signal
import subprocess
import time

import pytest

from cluster_driver import poll_until, send_datagrams
from flow_encoding import START, Exporter, build_flow, build_key
from test_spool_disk import MEBIBYTE, fill_file_system, mount_spool_disk

LINKS = ("a", "b", "c")
RECORD_COUNT = 99
RECORD_BYTES = 1000
SAVED_MESSAGE_COUNT = 100
# About 4.5 MB, in segments of 1 MiB. The decoder's state is too large for a snapshot at each segment.
MESSAGE_COUNT = 850
OPTIONS = ["--spool-limit-mib", 16, "--interface", "11", "--interface", "12=b", "--interface", "13=c"]


def encode_messages(exporter, numbers):
    for number in numbers:
        flows = (build_flow(RECORD_BYTES, build_key(100 * number + i), START + number, 1) for i in range(RECORD_COUNT))
        records = [[*flow, (10, 4, 11 + index % len(LINKS)), (14, 4, 1)] for index, flow in enumerate(flows)]
        yield exporter.encode_records(*records, export_time=START + number + 2)


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("mkfs.xfs"), reason="requires mkfs.xfs")
@pytest.mark.parametrize("case", ["control", "full"])
def test_restarted_tap_passes_member_file_on_full_disk(cluster, case):
    """A full XFS refuses to create even an empty file, such as the tombstone of an entry in a member file."""
    image_path = cluster.directory / cluster.write_file("xfs.img", b"")
    os.truncate(image_path, 300 * MEBIBYTE)
    subprocess.run(["mkfs.xfs", "-q", image_path], check=True, capture_output=True)
    mount_point = mount_spool_disk(cluster, "-o", "loop", image_path)
    cluster.start_nodes(*LINKS)
    exporter, sender = Exporter(), cluster.open_sender()
    tap = cluster.start_listener(*OPTIONS, spool_directory="disk/spool")
    send_datagrams(sender, encode_messages(exporter, range(SAVED_MESSAGE_COUNT)), tap, rate=5000)
    cluster.wait_until_saved(tap)
    cluster.stop_nodes()
    send_datagrams(sender, encode_messages(exporter, range(SAVED_MESSAGE_COUNT, MESSAGE_COUNT)), tap, rate=5000)
    # The link group decodes ahead of the saved position, and writes a further snapshot.
    time.sleep(3)
    tap.stop_process(signal.SIGKILL)
    tap = cluster.start_listener(*OPTIONS, spool_directory="disk/spool", port=tap.port)
    cluster.wait_until(lambda: cluster.tap_log_path.read_text().count("receive buffer") > 1, "the tap's start")
    time.sleep(1)
    filler_path = fill_file_system(mount_point) if case == "full" else None
    cluster.start_nodes()
    poll_until(lambda: not tap.is_running(), 12)
    cluster.assert_running(tap)
    if filler_path:
        filler_path.unlink()
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == MESSAGE_COUNT * RECORD_COUNT * RECORD_BYTES
