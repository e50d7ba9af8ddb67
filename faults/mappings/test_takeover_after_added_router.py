"""VE4: a takeover must lose no record of a router that was just added to a link (PT13, PC1)."""

import signal
import time
from ipaddress import IPv4Address

import pytest

from cluster_driver import send_datagrams
from flow_encoding import START, Exporter, build_flow, build_key
from interval_checker import MESSAGE_COUNT, encode_messages, list_samples
from mapping_support import (
    INTERVAL_BYTES,
    MESSAGE_PERIOD,
    MESSAGES_PER_MINUTE,
    POLL_DELAY,
    RECORD_BYTES,
    Router,
    assert_exact_or_marked,
)

ROUTER_A, ROUTER_B, ROUTER_C = "127.0.0.2", "127.0.0.3", "127.0.0.4"
RELAYED_ROUTER = "127.0.0.9"
# With these counts, link b saves a batch about every 10 s, and link c every second.
IDLE_LINKS = [f"idle{index}" for index in range(37)]
DOMAIN_COUNT = 130
ROUTER_B_INTERVAL_BYTES = DOMAIN_COUNT * 20_000
TIMEOUT = 90


class Relay(Router):
    """Exports interface 11 of ROUTER_C, and from minute 20 on also interface 12 of RELAYED_ROUTER."""

    def encode_until(self, minute):
        messages = []
        for number in range(self.message_count, minute * MESSAGES_PER_MINUTE):
            start = START + number * MESSAGE_PERIOD
            interfaces = [(ROUTER_C, 11), (RELAYED_ROUTER, 12)][: 1 + (number >= 20 * MESSAGES_PER_MINUTE)]
            records = [
                [
                    *build_flow(RECORD_BYTES[index], build_key(16 * number + index), start, 1),
                    (10, 4, index),
                    (14, 4, 1),
                    (130, 4, int(IPv4Address(address))),
                ]
                for address, index in interfaces
            ]
            messages.append(self.exporter.encode_records(*records, export_time=start + 2))
        self.message_count += len(messages)
        return messages


def encode_exports():
    """Returns the messages of each domain of ROUTER_B."""
    indexes, fields = range(0, MESSAGE_COUNT, 30), [(10, 4, 11), (14, 4, 1)]
    return [
        encode_messages(Exporter(domain=domain), indexes, indexes, fields, 20_000 + domain * 8000)
        for domain in range(1, DOMAIN_COUNT + 1)
    ]


def apply_links(cluster, *added_interfaces):
    links = {"a": [(ROUTER_A, 11)], "b": [(ROUTER_B, 11), *added_interfaces], "c": [(ROUTER_C, 11)]}
    links |= {link: [(ROUTER_A, index)] for index, link in enumerate(IDLE_LINKS, 100)}
    text = ""
    for link, interfaces in links.items():
        entries = ", ".join(f'{{ exporter = "{address}", index = {index} }}' for address, index in interfaces)
        text += f'[link.{link}]\ntap = "a"\ninterfaces = [{entries}]\n'
    cluster.run_command("links", "apply", cluster.write_file("links.toml", text.encode()))


@pytest.mark.slow
@pytest.mark.parametrize("saved_link", ["b", "c"], ids=["control", "kill-before-save"])
@pytest.mark.parametrize("is_relayed", [False, True], ids=["mapping", "relay"])
def test_takeover_keeps_records_of_added_router(cluster, saved_link, is_relayed):
    """The active tap is killed once `saved_link` has saved the first messages under the new mapping."""
    cluster.start_nodes("a", "b", "c", *IDLE_LINKS)
    apply_links(cluster, *[(RELAYED_ROUTER, 12)] * is_relayed)
    active = cluster.start_listener("--standby")
    cluster.wait_until_saved(active, TIMEOUT)
    standby = cluster.start_listener("--standby", spool_directory="spool-standby")
    cluster.wait_until(lambda: cluster.get_tap_status()["standby_count"] == 1, "a standby")
    router_c, sender_b = (Relay if is_relayed else Router)(cluster, ROUTER_C), cluster.open_sender(ROUTER_B)
    exports = encode_exports()
    send_datagrams(sender_b, [export[index] for index in range(4) for export in exports], active, standby)
    router_c.send_until(20, active, standby)
    cluster.wait_until_saved(active, TIMEOUT)
    if not is_relayed:
        apply_links(cluster, (ROUTER_C, 12))
        time.sleep(POLL_DELAY)
    cluster.wait_for_watermark("b", cluster.get_watermark("b"), TIMEOUT)
    send_datagrams(router_c.sender, router_c.encode_until(22), active, standby)
    cluster.wait_for_watermark(saved_link, time.time() - active.max_delay, TIMEOUT)
    active.stop_process(signal.SIGKILL)
    print(f"link b is {cluster.get_watermark('c') - cluster.get_watermark('b')} s behind link c")
    router_c.send_until(60, standby)
    send_datagrams(sender_b, [export[index] for index in range(4, 12) for export in exports], standby)
    cluster.wait_until_saved(standby, TIMEOUT)
    cluster.wait_for_watermark("b", cluster.get_watermark(), TIMEOUT)
    standby.stop_process()
    cluster.publish_hours(timeout=TIMEOUT)
    assert list_samples(cluster, "b") == [
        (minute, "measured", ROUTER_B_INTERVAL_BYTES + INTERVAL_BYTES[12] * (minute >= 20))
        for minute in range(0, 60, 5)
    ]


@pytest.mark.slow
def test_replacement_marks_unsaved_records_of_added_router(cluster):
    """The tap's spool is lost once link c has saved the first messages under the new mapping."""
    cluster.start_nodes("a", "b", "c", *IDLE_LINKS)
    apply_links(cluster)
    tap = cluster.start_listener()
    router_c, sender_b = Router(cluster, ROUTER_C), cluster.open_sender(ROUTER_B)
    exports = encode_exports()
    send_datagrams(sender_b, [export[index] for index in range(4) for export in exports], tap)
    router_c.send_until(20, tap)
    cluster.wait_until_saved(tap, TIMEOUT)
    apply_links(cluster, (ROUTER_C, 12))
    time.sleep(POLL_DELAY)
    cluster.wait_for_watermark("b", cluster.get_watermark("b"), TIMEOUT)
    send_datagrams(router_c.sender, router_c.encode_until(22), tap)
    cluster.wait_for_watermark("c", time.time() - tap.max_delay, TIMEOUT)
    tap.stop_process(signal.SIGKILL)
    print(f"link b is {cluster.get_watermark('c') - cluster.get_watermark('b')} s behind link c")
    tap = cluster.start_listener(port=tap.port, spool_directory="spool-new")
    router_c.send_until(60, tap)
    send_datagrams(sender_b, [export[index] for index in range(4, 12) for export in exports], tap)
    cluster.wait_until_saved(tap, TIMEOUT)
    cluster.wait_for_watermark("b", cluster.get_watermark(), TIMEOUT)
    tap.stop_process()
    cluster.publish_hours(timeout=TIMEOUT)
    assert_exact_or_marked(cluster, "b", lambda minute: ROUTER_B_INTERVAL_BYTES + INTERVAL_BYTES[12] * (minute >= 20))


@pytest.mark.slow
def test_late_standby_marks_unsaved_records_of_added_router(cluster):
    """The standby begins to listen after the first messages under the new mapping, which only link c saves."""
    cluster.start_nodes("a", "b", "c", *IDLE_LINKS)
    apply_links(cluster)
    active = cluster.start_listener("--standby")
    router_c, sender_b = Router(cluster, ROUTER_C), cluster.open_sender(ROUTER_B)
    exports = encode_exports()
    send_datagrams(sender_b, [export[index] for index in range(4) for export in exports], active)
    router_c.send_until(20, active)
    cluster.wait_until_saved(active, TIMEOUT)
    apply_links(cluster, (ROUTER_C, 12))
    time.sleep(POLL_DELAY)
    cluster.wait_for_watermark("b", cluster.get_watermark("b"), TIMEOUT)
    send_datagrams(router_c.sender, router_c.encode_until(22), active)
    standby = cluster.start_listener("--standby", spool_directory="spool-standby")
    send_datagrams(router_c.sender, router_c.encode_until(23), active, standby)
    cluster.wait_for_watermark("c", time.time() - active.max_delay, TIMEOUT)
    active.stop_process(signal.SIGKILL)
    print(f"link b is {cluster.get_watermark('c') - cluster.get_watermark('b')} s behind link c")
    router_c.send_until(60, standby)
    send_datagrams(sender_b, [export[index] for index in range(4, 12) for export in exports], standby)
    cluster.wait_until_saved(standby, TIMEOUT)
    cluster.wait_for_watermark("b", cluster.get_watermark(), TIMEOUT)
    standby.stop_process()
    cluster.publish_hours(timeout=TIMEOUT)
    assert_exact_or_marked(cluster, "b", lambda minute: ROUTER_B_INTERVAL_BYTES + INTERVAL_BYTES[12] * (minute >= 20))
