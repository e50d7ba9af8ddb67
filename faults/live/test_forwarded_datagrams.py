"""A standby's copies fill the active tap's sequence gaps, and count once."""

import signal
import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import START, Exporter, build_flow, build_key

TAKEOVER_TIMEOUT = 90


def start_tap_pair(cluster):
    cluster.start_nodes()
    active = cluster.start_listener("--standby")
    cluster.wait_until_saved(active, TAKEOVER_TIMEOUT)
    return active, cluster.start_listener("--standby", spool_directory="standby")


@pytest.mark.parametrize("ending", ["takeover", "restart"])
def test_forwarded_datagrams_count_once(cluster, ending):
    """The standby's copy has another source address. The active tap is killed once it has saved the forwarded ones."""
    active, standby = start_tap_pair(cluster)
    senders, messages = [cluster.open_sender(), cluster.open_sender("127.0.0.2")], Exporter().encode_stream(120)
    send_datagrams(senders[0], messages[:20] + messages[21:50] + messages[60:100], active)
    send_datagrams(senders[1], messages[:100], standby)
    reject_path = cluster.directory / "spool-a" / "rejected.jsonl"
    cluster.wait_until(
        lambda: reject_path.exists() and "has arrived" in reject_path.read_text(), "a filled gap", TAKEOVER_TIMEOUT
    )
    for _ in range(2):
        cluster.wait_until_saved(active)
    if ending == "restart":
        standby.stop_process()
    active.stop_process(signal.SIGKILL)
    tap = standby if ending == "takeover" else cluster.start_listener(port=active.port)
    send_datagrams(senders[ending == "takeover"], messages[100:], tap)
    cluster.wait_until_saved(tap, TAKEOVER_TIMEOUT)
    tap.stop_process()
    cluster.publish_hours()
    assert (cluster.get_total_bytes(), cluster.is_complete()) == (120_000, True)


@pytest.mark.parametrize("case", ["other-numbering", "changed-rate"])
def test_gap_stays_marked_if_copy_could_give_wrong_bytes(cluster, case):
    """Message 50 is lost. The standby has saved records under its number, or the sampling rate changes after it."""
    active, standby = start_tap_pair(cluster)
    sender = cluster.open_sender()
    for tap in (active, standby):
        exporter, messages = Exporter(), []
        for index in range(tap is standby and case == "other-numbering", 100):
            flow = build_flow(1000 + index, build_key(index), START, 1)
            messages.append(exporter.encode_records(flow, export_time=START + 2))
        if case == "changed-rate":
            options = [(149, 4, 1), (34, 4, 1000)]
            messages.append(exporter.encode_records(options, template_id=300, scope_count=1, export_time=START + 3))
        send_datagrams(sender, messages if tap is standby else messages[:50] + messages[51:], tap)
    # A standby forwards a message about 23 s after its arrival.
    time.sleep(30)
    cluster.wait_until_saved(active)
    standby.stop_process()
    active.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == sum(range(1000, 1100)) - 1050
    assert not cluster.is_complete(end=START + 300)
