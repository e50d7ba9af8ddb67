"""Input is partial exactly if it was read with other settings than those of its time (VD3, VD7, VD9)."""

import time

import pytest

from flow_encoding import HOUR, START, Exporter, build_key, build_nfdump_row, encode_nfdump
from interval_checker import (
    INTERVAL_BYTES,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    encode_messages,
)
from mapping_support import INTERVAL_BYTES as INTERFACE_BYTES
from mapping_support import Router, apply_links, assert_exact_or_marked


@pytest.mark.parametrize("is_late", [False, True], ids=["control", "late-declaration"])
def test_unscaled_nfdump_rows_follow_declared_interval(cluster, is_late):
    """VD3. The router samples 1 packet in 100, and nfcapd has scaled no row."""
    cluster.start_nodes()
    if not is_late:
        cluster.declare_exporter(sampling_interval=100)
    rows = [
        build_nfdump_row(start, start + 1, 1000, build_key(start % HOUR)) for start in range(START, START + HOUR, 30)
    ]
    cluster.send_file("rows.json", encode_nfdump(rows), "--time-zone", "UTC")
    if is_late:
        cluster.declare_exporter(sampling_interval=100)
    assert_measured_intervals_exact(cluster, 100 * 10 * 1000)


@pytest.mark.parametrize("is_changed", [False, True], ids=["control", "chmod"])
def test_backlog_keeps_its_mapping_after_chmod(cluster, is_changed):
    """VD7. The file is neither written nor moved after the links have exchanged their interfaces."""
    cluster.start_nodes("a", "b")
    apply_links(cluster, a=[11], b=[12])
    path = cluster.add_watched_file("flows.ipfix", b"".join(Router(cluster).encode_until(60)), age=0)
    # The arrival, the change and the chmod must have distinct times.
    time.sleep(2)
    apply_links(cluster, a=[12], b=[11])
    time.sleep(2)
    if is_changed:
        path.chmod(0o664)
    tap = cluster.start_tap("--watch", "watched")
    cluster.wait_until(lambda: not path.exists(), "the file to be sent")
    tap.stop_process()
    cluster.publish_hours()
    assert_exact_or_marked(cluster, "a", lambda _: INTERFACE_BYTES[11])


@pytest.mark.parametrize("other_interval", [100, 1000], ids=["control", "two-intervals"])
def test_announced_interval_that_one_profile_declares_is_not_marked(cluster, other_interval):
    """VD9. The file has no address, and each record states the interval 100."""
    cluster.start_nodes()
    cluster.declare_exporters(
        {
            "edge1": {"addresses": ["192.0.2.1"], "sampling_interval": 100},
            "edge2": {"addresses": ["192.0.2.2"], "sampling_interval": other_interval},
        }
    )
    cluster.send_file("flows.ipfix", b"".join(encode_messages(Exporter(), fields=[(34, 4, 100)])))
    assert_exact_and_complete(cluster, 100 * INTERVAL_BYTES)
