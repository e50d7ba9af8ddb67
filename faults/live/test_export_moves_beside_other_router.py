"""The mark of a reconfigured export does not depend on other routers with its domain id."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter
from interval_checker import (
    MESSAGE_COUNT,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    build_flows,
    encode_messages,
    get_export_time,
)


def encode_template(exporter, index, clock_offset=0):
    template_set = exporter.build_template_set(256, build_flows(index)[0])
    return exporter.encode_sets(template_set, export_time=get_export_time(index) + clock_offset)


@pytest.mark.parametrize(
    ("other_domain", "clock_offset"),
    [(512, 2), (256, 2), (256, 0)],
    ids=["control", "faster-clock", "equal-clock"],
)
def test_downtime_of_moved_export_is_marked(cluster, other_domain, clock_offset):
    """A router stops in minute 21, and begins at a new address in minute 24. Another router sends only templates."""
    cluster.start_nodes()
    tap = cluster.start_listener()
    old_sender, new_sender, other_sender = (cluster.open_sender(f"127.0.0.{host}") for host in (1, 2, 3))
    old, new = Exporter(domain=256, sequence=100_000), Exporter(domain=256)
    other = Exporter(domain=other_domain, sequence=5000)
    for index in range(MESSAGE_COUNT):
        send_datagrams(other_sender, [encode_template(other, index, clock_offset)], tap)
        if not 126 <= index < 144:
            sender, exporter = (old_sender, old) if index < 126 else (new_sender, new)
            send_datagrams(sender, encode_messages(exporter, [index]), tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("removed_domain", [512, 256], ids=["control", "same-domain"])
def test_added_domain_leaves_no_mark_after_removal_of_other_router(cluster, removed_domain):
    """A router without traffic is removed in minute 10. The link's router adds an idle domain 256 in minute 50."""
    cluster.start_nodes()
    tap, sender, removed_sender = cluster.start_listener(), cluster.open_sender(), cluster.open_sender("127.0.0.2")
    running, added = Exporter(domain=1, sequence=100_000), Exporter(domain=256)
    removed = Exporter(domain=removed_domain, sequence=5000)
    for index in range(MESSAGE_COUNT):
        send_datagrams(sender, encode_messages(running, [index]), tap)
        if index < 60:
            send_datagrams(removed_sender, [encode_template(removed, index)], tap)
        if index >= 300:
            send_datagrams(sender, [encode_template(added, index)], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_exact_and_complete(cluster)
