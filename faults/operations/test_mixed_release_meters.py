"""N34, N35: during a rolling upgrade, packets that a router meters at ingress and egress count once."""

import os
import shutil
import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import START, Exporter, build_flow, build_key

FLOW_COUNT = 50
FLOW_BYTES = 1000
# The egress meter exports each flow this many seconds after the ingress meter.
EGRESS_LAG = 20
# The message at this index is an egress copy, and the ingress copies of EGRESS_LAG later flows precede it.
SWITCH_INDEX = 52
VARIABLES = {"0.4.0": "SPLITPATH_0_4_BINARY", "current": "SPLITPATH_BINARY"}


def get_binary(release):
    return os.environ.get(VARIABLES[release]) or pytest.skip(f"{VARIABLES[release]} is not set")


def build_messages():
    exporter, messages = Exporter(), []
    for second in range(FLOW_COUNT + EGRESS_LAG):
        for meter, index in ((1, second - EGRESS_LAG), (0, second)):
            if 0 <= index < FLOW_COUNT:
                flow = build_flow(FLOW_BYTES, build_key(index), START + index + 0.1 + meter * 0.004)
                fields = [*flow, (10, 4, 11), (14, 4, 12), (61, 1, meter)]
                messages.append(exporter.encode_records(fields, export_time=START + second + 20))
    return messages[:SWITCH_INDEX], messages[SWITCH_INDEX:]


def start_cluster(cluster, releases):
    """Creates the cluster with the older one of `releases`, and restarts its nodes with the current one."""
    cluster.binary = get_binary(min(releases))
    cluster.start_nodes()
    cluster.stop_nodes()
    cluster.binary = get_binary("current")
    cluster.start_nodes()


@pytest.mark.parametrize("releases", [("0.4.0", "current"), ("current", "0.4.0")], ids=["control", "rollback"])
def test_files_count_one_meter(cluster, releases):
    start_cluster(cluster, releases)
    for release, messages in zip(releases, build_messages(), strict=True):
        cluster.binary = get_binary(release)
        cluster.send_file(f"{release}.ipfix", b"".join(messages), "--interface", 11)
        shutil.rmtree(cluster.directory / "spool-a", ignore_errors=True)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == FLOW_COUNT * FLOW_BYTES


@pytest.mark.parametrize(
    "releases",
    [("0.4.0", "current"), ("current", "0.4.0")],
    ids=["control", "standby-of-0.4.0"],
)
def test_takeover_counts_one_meter(cluster, releases):
    """`releases` are those of the active tap and of the standby. Both receive every datagram while they run."""
    start_cluster(cluster, releases)
    earlier_messages, later_messages = build_messages()
    cluster.binary = get_binary(releases[0])
    active = cluster.start_listener("--standby", "--interface", 11)
    cluster.wait_until_saved(active)
    cluster.binary = get_binary(releases[1])
    standby = cluster.start_listener("--standby", "--interface", 11, spool_directory="spool-standby")
    time.sleep(3)
    sender = cluster.open_sender()
    send_datagrams(sender, earlier_messages, active, standby)
    cluster.wait_until_saved(active)
    active.stop_process()
    send_datagrams(sender, later_messages, standby)
    cluster.wait_until_saved(standby)
    standby.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == FLOW_COUNT * FLOW_BYTES
