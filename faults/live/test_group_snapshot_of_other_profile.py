"""PT4, PT18: a link never resumes from the decoder state of a link with another profile."""

import signal
import time
from contextlib import suppress

import pytest

from cluster_driver import poll_until, send_datagrams
from flow_encoding import START, Exporter, build_flow, build_key
from interval_checker import list_samples

TOTALS_ROUTER, DELTA_ROUTER = "127.0.1.1", "127.0.1.2"
OPTIONS_WITHOUT_C = ["--interface", f"{TOTALS_ROUTER}/11", "--interface", f"{TOTALS_ROUTER}/12=b"]
OPTIONS = [*OPTIONS_WITHOUT_C, "--interface", f"{DELTA_ROUTER}/13=c"]
FLOW_COUNT = 20
UPDATE_BYTES = 100_000
UPDATE_PERIOD = 60
# About 20 MB.
BACKLOG_MESSAGE_COUNT = 3500
# The snapshots of a link group have the hash of the empty link name.
GROUP_SNAPSHOT_PATTERN = "*.2d06800538d394c2.state"


def get_inode(path):
    """Returns `None` if `path` does not exist."""
    with suppress(FileNotFoundError):
        return path.stat().st_ino
    return None


def encode_totals(exporter, minutes):
    """Yields one message for each minute, with the running totals of FLOW_COUNT flows on each of the links a and b."""
    for minute in minutes:
        duration = (minute + 1) * UPDATE_PERIOD
        records = [
            [*build_flow((minute + 1) * UPDATE_BYTES, build_key(index), START, duration), (10, 4, 11 + index % 2)]
            for index in range(2 * FLOW_COUNT)
        ]
        yield exporter.encode_records(*([*record, (14, 4, 1)] for record in records), export_time=START + duration + 1)


def encode_deltas(exporter, numbers):
    for number in numbers:
        flows = (build_flow(1000, build_key(1000 + 100 * number + i), START + number // 2, 1) for i in range(99))
        records = [[*flow, (10, 4, 13), (14, 4, 1)] for flow in flows]
        yield exporter.encode_records(*records, export_time=START + number // 2 + 2)


@pytest.mark.slow
@pytest.mark.parametrize("case", ["control", "killed_during_backlog"])
def test_returning_link_keeps_state_of_other_links(cluster, case):
    cluster.start_nodes("a", "b", "c")
    for link in "ab":
        cluster.declare_exporter(link, addresses=[TOTALS_ROUTER], domains=[1], active_timeout="60s", counters="totals")
    cluster.declare_exporter("c", addresses=[DELTA_ROUTER], domains=[1], active_timeout="60s")
    totals_exporter, totals_sender = Exporter(), cluster.open_sender(TOTALS_ROUTER)
    delta_exporter, delta_sender = Exporter(), cluster.open_sender(DELTA_ROUTER)

    # Run 1 leaves a backlog.
    tap = cluster.start_listener(*OPTIONS)
    cluster.wait_until_saved(tap)
    send_datagrams(totals_sender, encode_totals(totals_exporter, range(1)), tap)
    send_datagrams(delta_sender, encode_deltas(delta_exporter, range(10)), tap)
    cluster.wait_until_saved(tap)
    cluster.stop_nodes()
    send_datagrams(delta_sender, encode_deltas(delta_exporter, range(10, BACKLOG_MESSAGE_COUNT)), tap, rate=5000)
    time.sleep(2)
    tap.stop_process(signal.SIGKILL)

    # Run 2 lacks the link c, whose backlog stays in the spool.
    cluster.start_nodes()
    tap = cluster.start_listener(*OPTIONS_WITHOUT_C, port=tap.port)
    cluster.wait_until_saved(tap)
    # The links a and b must replay this input at their next start, so that c forms the link group.
    cluster.stop_nodes()
    numbers = range(BACKLOG_MESSAGE_COUNT, 2 * BACKLOG_MESSAGE_COUNT)
    send_datagrams(delta_sender, encode_deltas(delta_exporter, numbers), tap, rate=5000)
    time.sleep(2)
    cluster.start_nodes()
    cluster.wait_until_saved(tap)
    tap.stop_process()
    spool_path = cluster.directory / "spool-a"
    snapshot_path = min(spool_path.glob(GROUP_SNAPSHOT_PATTERN), default=spool_path / "missing")
    inode = get_inode(snapshot_path)

    # Run 3 has it again.
    port = tap.port
    tap = cluster.start_tap("--listen-udp", f"127.0.0.1:{port}", *OPTIONS)
    poll_until(lambda: get_inode(snapshot_path) != inode, 15, interval=0.001)
    is_replaced = get_inode(snapshot_path) not in (inode, None)
    if case == "control" or not is_replaced:
        cluster.wait_for_watermark("c", time.time() - tap.max_delay, 40)
    tap.stop_process(signal.SIGKILL)

    tap = cluster.start_listener(*OPTIONS, port=port)
    send_datagrams(totals_sender, encode_totals(totals_exporter, range(1, 62)), tap)
    cluster.wait_until_saved(tap)
    cluster.wait_for_watermark("c", time.time() - tap.max_delay, 40)
    tap.stop_process()
    cluster.publish_hours()
    for link in "ab":
        samples = list_samples(cluster, link)
        expected_bytes = 5 * FLOW_COUNT * UPDATE_BYTES
        assert [sample for sample in samples if sample[1:] != ("measured", expected_bytes)] == []
