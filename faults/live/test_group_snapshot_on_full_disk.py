"""PT4: the templates of a tap with several links survive a restart that follows a full spool disk."""

import signal
import threading
import time
from contextlib import contextmanager, nullcontext, suppress

import pytest

from cluster_driver import send_datagrams
from flow_encoding import START, Exporter, build_data_set, build_flow, build_key
from test_spool_disk import fill_file_system, mount_spool_disk

LINKS = ("a", "b", "c")
RECORD_COUNT = 99
RECORD_BYTES = 1000
SAVED_MESSAGE_COUNT = 100
# About 10 MB, so that the links join their group in the backlog.
BACKLOG_END = 1900
MESSAGE_COUNT = 2000
OPTIONS = ["--spool-limit-mib", 32, "--template-timeout", "3s"]
OPTIONS += ["--interface", "11", "--interface", "12=b", "--interface", "13=c"]


def encode_messages(exporter, numbers):
    """Only message 0 has the template."""
    for number in numbers:
        flows = (build_flow(RECORD_BYTES, build_key(100 * number + i), START + number, 1) for i in range(RECORD_COUNT))
        records = [[*flow, (10, 4, 11 + index % len(LINKS)), (14, 4, 1)] for index, flow in enumerate(flows)]
        templates = [exporter.build_template_set(256, records[0])] if number == 0 else []
        yield exporter.encode_sets(*templates, build_data_set(256, *records), export_time=START + number + 2)


@contextmanager
def keep_disk_full(mount_point):
    """Takes all space that becomes free, like another program that keeps writing."""
    path, is_stopped = fill_file_system(mount_point), threading.Event()

    def extend_file():
        with path.open("ab", buffering=0) as file:
            while not is_stopped.wait(0.01):
                with suppress(OSError):
                    file.write(bytes(16 << 20))

    thread = threading.Thread(target=extend_file)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()
        path.unlink()


@pytest.mark.slow
@pytest.mark.parametrize("case", ["control", "full"])
def test_templates_survive_failed_rewrite_of_group_snapshot(cluster, case):
    mount_point = mount_spool_disk(cluster, "-t", "tmpfs", "-o", "size=100m", "tmpfs")
    cluster.start_nodes(*LINKS)
    exporter, sender = Exporter(), cluster.open_sender()
    tap = cluster.start_listener(*OPTIONS, spool_directory="disk/spool")
    send_datagrams(sender, encode_messages(exporter, range(SAVED_MESSAGE_COUNT)), tap, rate=5000)
    cluster.wait_until_saved(tap)
    cluster.stop_nodes()
    send_datagrams(sender, encode_messages(exporter, range(SAVED_MESSAGE_COUNT, BACKLOG_END)), tap, rate=5000)
    # The link group decodes ahead of the saved position, and writes a further snapshot.
    time.sleep(3)
    tap.stop_process(signal.SIGKILL)
    tap = cluster.start_listener(*OPTIONS, spool_directory="disk/spool", port=tap.port)
    cluster.wait_until(lambda: cluster.tap_log_path.read_text().count("receive buffer") > 1, "the tap's start")
    time.sleep(1)
    with keep_disk_full(mount_point) if case == "full" else nullcontext():
        cluster.start_nodes()
        # On a full disk the watermark does not reach the current time, so `wait_until_saved` would time out.
        time.sleep(8)
        cluster.assert_running(tap)
        tap.stop_process(signal.SIGKILL)
    tap = cluster.start_listener(*OPTIONS, spool_directory="disk/spool", port=tap.port)
    send_datagrams(sender, encode_messages(exporter, range(BACKLOG_END, MESSAGE_COUNT)), tap, rate=5000)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    errors = [line for line in cluster.tap_log_path.read_text().splitlines() if "ERROR" in line]
    assert cluster.get_total_bytes() == MESSAGE_COUNT * RECORD_COUNT * RECORD_BYTES, errors
