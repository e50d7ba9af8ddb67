"""PT4: running totals survive a SIGKILL while a tap with several links deletes the snapshots of a saved segment."""

import os
import signal
import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import START, Exporter, build_flow, build_key
from interval_checker import list_samples

OPTIONS = ["--interface", "11", "--interface", "12=b"]
FLOW_COUNT = 20
UPDATE_BYTES = 100_000
UPDATE_PERIOD = 60
# Their flows make the state several MB large, so that the deletion of its file takes about a millisecond.
FILTERED_MESSAGE_COUNT = 1500
# The snapshots of a link group have the hash of the empty link name.
GROUP_SNAPSHOT_PATTERN = "*.2d06800538d394c2.state"


def encode_totals(exporter, minutes):
    """Yields one message for each minute, with the running totals of FLOW_COUNT flows on each link."""
    for minute in minutes:
        duration = (minute + 1) * UPDATE_PERIOD
        flows = (build_flow((minute + 1) * UPDATE_BYTES, build_key(i), START, duration) for i in range(2 * FLOW_COUNT))
        records = [[*flow, (10, 4, 11 + index % 2), (14, 4, 1)] for index, flow in enumerate(flows)]
        yield exporter.encode_records(*records, export_time=START + duration + 1)


def encode_filtered_flows(exporter):
    for number in range(FILTERED_MESSAGE_COUNT):
        flows = (build_flow(1000, build_key(1000 + 100 * number + i), START + 1199, 1) for i in range(99))
        yield exporter.encode_records(*([*flow, (10, 4, 2), (14, 4, 1)] for flow in flows), export_time=START + 1201)


@pytest.mark.slow
@pytest.mark.parametrize("case", ["control", "during_deletion"])
def test_totals_survive_kill_during_release_of_segment(cluster, case):
    """The kill must follow the deletion of the group's snapshot within about 1 ms, so a busy host can miss it."""
    cluster.start_nodes("a", "b")
    for link in "ab":
        cluster.declare_exporter(link, domains=[1], active_timeout="60s", counters="totals")
    exporter, sender = Exporter(), cluster.open_sender()
    tap = cluster.start_listener(*OPTIONS, "--spool-limit-mib", 32)
    cluster.wait_until_saved(tap)
    send_datagrams(sender, encode_totals(exporter, range(20)), tap)
    send_datagrams(sender, encode_filtered_flows(exporter), tap, rate=5000)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    port = tap.port
    snapshot_path = max((cluster.directory / "spool-a").glob(GROUP_SNAPSHOT_PATTERN))

    tap = cluster.start_tap("--listen-udp", f"127.0.0.1:{port}", *OPTIONS)
    deadline = time.monotonic() + 30
    while os.access(snapshot_path, os.F_OK):
        assert time.monotonic() < deadline, f"the tap has not deleted {snapshot_path.name}"
    if case == "control":
        cluster.wait_until_saved(tap)
    os.kill(tap.process.pid, signal.SIGKILL)
    tap.process.wait()

    tap = cluster.start_listener(*OPTIONS, port=port)
    send_datagrams(sender, encode_totals(exporter, range(20, 62)), tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    expected = ("measured", 5 * FLOW_COUNT * UPDATE_BYTES)
    assert [(link, *sample) for link in "ab" for sample in list_samples(cluster, link) if sample[1:] != expected] == []
