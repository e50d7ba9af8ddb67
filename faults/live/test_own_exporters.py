"""A link keeps the state of its own exporters only. Their gaps mark it, and those of the tap's other routers do not."""

import os
import signal

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter
from interval_checker import MESSAGE_COUNT, assert_exact_and_complete, encode_messages, list_samples

ADDRESSES = {"a": "127.0.0.2", "b": "127.0.0.3", "c": "127.0.0.4"}
MAPPINGS = [option for link, address in ADDRESSES.items() for option in ("--interface", f"{address}/11={link}")]
FIELDS = [(10, 4, 11), (14, 4, 1)]
# The export time of this message is in minute 22.
CHANGE_INDEX = 135
TAKEOVER_TIMEOUT = 90


class Routers:
    """One router for each link. They send their template only with their first message."""

    def __init__(self, cluster, domains=(1, 1, 1)):
        self.senders = {link: cluster.open_sender(address) for link, address in ADDRESSES.items()}
        self.exports = {
            link: encode_messages(Exporter(domain=domain), template_indexes=[0], fields=FIELDS, first_key=first_key)
            for link, domain, first_key in zip(ADDRESSES, domains, (0, 10_000, 20_000), strict=True)
        }

    def send_messages(self, indexes, *taps, links=tuple(ADDRESSES)):
        for index in indexes:
            for link in links:
                send_datagrams(self.senders[link], [self.exports[link][index]], *taps)


def wait_until_links_saved(cluster, tap):
    cluster.wait_until_saved(tap, TAKEOVER_TIMEOUT)
    watermark = cluster.get_watermark()
    for link in ADDRESSES:
        cluster.wait_for_watermark(link, watermark, TAKEOVER_TIMEOUT)


def list_partial_minutes(cluster, link):
    return [minute for minute, coverage, _ in list_samples(cluster, link) if coverage != "measured"]


@pytest.mark.parametrize("lossy_link", [None, *ADDRESSES])
@pytest.mark.parametrize("successor", ["restart", "replacement", "standby"])
def test_gap_at_change_of_process_marks_only_its_own_link(cluster, successor, lossy_link):
    """A replacement has the templates only from the saved positions."""
    cluster.start_nodes(*ADDRESSES)
    routers = Routers(cluster)
    options = [*MAPPINGS, "--standby"] if successor == "standby" else MAPPINGS
    taps = [cluster.start_listener(*options)]
    wait_until_links_saved(cluster, taps[0])
    if successor == "standby":
        taps.append(cluster.start_listener(*options, spool_directory="spool-standby"))
        cluster.wait_until(lambda: cluster.get_tap_status()["standby_count"] == 1, "a standby")
    routers.send_messages(range(CHANGE_INDEX), *taps)
    wait_until_links_saved(cluster, taps[0])
    taps[0].stop_process(signal.SIGKILL)
    if successor != "standby":
        spool_directory = "spool-replacement" if successor == "replacement" else ""
        taps.append(cluster.start_listener(*options, port=taps[0].port, spool_directory=spool_directory))
    routers.send_messages([CHANGE_INDEX], taps[1], links=[link for link in ADDRESSES if link != lossy_link])
    routers.send_messages(range(CHANGE_INDEX + 1, MESSAGE_COUNT), taps[1])
    wait_until_links_saved(cluster, taps[1])
    taps[1].stop_process()
    for link in ADDRESSES.keys() - {lossy_link}:
        assert_exact_and_complete(cluster, link=link)
    if lossy_link:
        assert list_partial_minutes(cluster, lossy_link) == [20]


@pytest.mark.parametrize("lost_count", [0, 1], ids=["control", "gap"])
def test_gap_of_new_router_across_move_of_link_is_marked(cluster, lost_count):
    """Link b moves from its own router, which keeps sending, to that of link c."""
    cluster.start_nodes(*ADDRESSES)
    routers = Routers(cluster)
    tap = cluster.start_listener(*MAPPINGS)
    routers.send_messages(range(CHANGE_INDEX), tap)
    wait_until_links_saved(cluster, tap)
    tap.stop_process()
    moved = [f"{ADDRESSES['a']}/11", f"{ADDRESSES['c']}/11=b", f"{ADDRESSES['c']}/12=c"]
    tap = cluster.start_listener(*(option for mapping in moved for option in ("--interface", mapping)), port=tap.port)
    routers.send_messages([CHANGE_INDEX], tap, links=["a", "b", "c"][: 3 - lost_count])
    routers.send_messages(range(CHANGE_INDEX + 1, MESSAGE_COUNT), tap)
    wait_until_links_saved(cluster, tap)
    tap.stop_process()
    assert_exact_and_complete(cluster)
    assert list_partial_minutes(cluster, "b") == [20] * lost_count


def test_end_of_foreign_ranges_at_upgrade_is_no_silence(cluster):
    """Release 0.5.0 has saved the ranges of all routers on each link, and the profile applies to any address."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_5_BINARY") or pytest.skip("SPLITPATH_0_5_BINARY is not set")
    cluster.start_nodes(*ADDRESSES)
    for link in ADDRESSES:
        cluster.declare_exporter(link, domains=[1, 2, 3])
    routers = Routers(cluster, domains=(1, 2, 3))
    tap = cluster.start_listener(*MAPPINGS)
    routers.send_messages(range(CHANGE_INDEX), tap)
    wait_until_links_saved(cluster, tap)
    tap.stop_process()
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes(*ADDRESSES)
    cluster.wait_until(lambda: not cluster.run_command("nodes", "finish-upgrade", check=False).returncode, "version 6")
    tap = cluster.start_listener(*MAPPINGS, port=tap.port)
    routers.send_messages(range(CHANGE_INDEX, MESSAGE_COUNT), tap)
    wait_until_links_saved(cluster, tap)
    tap.stop_process()
    for link in ADDRESSES:
        assert_exact_and_complete(cluster, link=link)
