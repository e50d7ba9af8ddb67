"""A silence that has ended marks no interval of the link's next kind of input."""

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import HOUR, START, Exporter, build_key, build_nfdump_row, encode_nfdump
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_measured_intervals_exact,
    build_flows,
    get_export_time,
    list_samples,
)

SILENT_INDEXES = range(120, 240)
ADDRESSES = ["127.0.0.1", "127.0.0.2"]
# The two kinds of input, and the domain ids of the two routers.
CASES = {
    "control": (["udp", "udp"], [1, 1]),
    "distinct-domains": (["udp", "ipfix"], [1, 2]),
    "udp-ipfix": (["udp", "ipfix"], [1, 1]),
    "udp-nfdump": (["udp", "nfdump"], [1, 2]),
    "nfdump-udp": (["nfdump", "udp"], [1, 2]),
}


def send_input(cluster: Cluster, kind: str, exporters: list[Exporter], senders: list, indexes: range) -> None:
    """Each router carries half of the link. The second one exports nothing in SILENT_INDEXES."""
    exports = [(index, router) for index in indexes for router in (0, 1) if not router or index not in SILENT_INDEXES]
    messages, rows = [], []
    for index, router in exports:
        flows = build_flows(index)[10 * router : 10 * router + 10]
        messages.append(exporters[router].encode_records(*flows, export_time=get_export_time(index)))
        start, keys = START + 10 * index, [build_key(20 * index + 10 * router + offset) for offset in range(10)]
        rows += [build_nfdump_row(start, start + 1, 1000, key, ip4_router=ADDRESSES[router]) for key in keys]
    if kind == "nfdump":
        cluster.send_file("flows.json", encode_nfdump(rows), "--time-zone", "UTC")
    elif kind == "ipfix":
        for router in (0, 1):
            selected = [message for message, export in zip(messages, exports, strict=True) if export[1] == router]
            cluster.send_file(f"{router}.ipfix", b"".join(selected))
    else:
        tap = cluster.start_listener()
        for message, (_, router) in zip(messages, exports, strict=True):
            send_datagrams(senders[router], [message], tap)
        cluster.wait_until_saved(tap)
        tap.stop_process()


def retire_numbered_export(cluster: Cluster, kinds: list[str]) -> None:
    """Rows cannot prove that they continue the second router's export, so that is silent until it is retired."""
    if kinds == ["udp", "nfdump"]:
        assert [entry["exporter"] for entry in cluster.list_unproven("silence")] == ["127.0.0.2/2"]
        cluster.run_command("exporters", "retire", "--link", "a", "127.0.0.2/2", "--at", START + 40 * 60)
        cluster.wait_until_published()


@pytest.mark.parametrize("case", CASES)
def test_returned_exporter_ends_inherited_silence(cluster: Cluster, case: str) -> None:
    """The kind of input changes at minute 40. From then on, both routers export everything."""
    cluster.start_nodes()
    kinds, domains = CASES[case]
    exporters = [Exporter(domain=domain, sequence=router << 28) for router, domain in enumerate(domains)]
    senders = [cluster.open_sender(address) for address in ADDRESSES]
    send_input(cluster, kinds[0], exporters, senders, range(SILENT_INDEXES.stop))
    send_input(cluster, kinds[1], exporters, senders, range(SILENT_INDEXES.stop, MESSAGE_COUNT))
    cluster.publish_hours()
    retire_numbered_export(cluster, kinds)
    samples = list_samples(cluster)
    assert samples[9:] == [(minute, "measured", INTERVAL_BYTES) for minute in (45, 50, 55)], str(samples)


@pytest.mark.parametrize("case", CASES)
def test_other_exporter_does_not_end_inherited_silence(cluster: Cluster, case: str) -> None:
    """The kind of input changes at minute 35, and the second router returns at minute 40."""
    cluster.start_nodes()
    kinds, domains = CASES[case]
    exporters = [Exporter(domain=domain, sequence=router << 28) for router, domain in enumerate(domains)]
    senders = [cluster.open_sender(address) for address in ADDRESSES]
    send_input(cluster, kinds[0], exporters, senders, range(210))
    exporters[1].sequence += 1200
    send_input(cluster, kinds[1], exporters, senders, range(210, MESSAGE_COUNT))
    assert_measured_intervals_exact(cluster)
    retire_numbered_export(cluster, kinds)
    assert_measured_intervals_exact(cluster)
    assert [coverage for _, coverage, _ in list_samples(cluster)[9:]] == ["measured"] * 3


@pytest.mark.parametrize("change_index", [100, 120, 140], ids=["later", "at-change", "earlier"])
@pytest.mark.parametrize("kinds", ["udp-ipfix", "ipfix-udp", "udp-nfdump", "nfdump-udp"])
def test_silence_that_begins_near_change_is_marked(cluster: Cluster, kinds: str, change_index: int) -> None:
    cluster.start_nodes()
    exporters, senders = [Exporter(domain=1), Exporter(domain=2)], list(map(cluster.open_sender, ADDRESSES))
    parts = [range(change_index), range(change_index, SILENT_INDEXES.stop)]
    for kind, indexes in zip(kinds.split("-"), parts, strict=True):
        send_input(cluster, kind, exporters, senders, indexes)
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("domains", [[1, 2], [1, 1], [0, 1]], ids=["distinct", "equal", "zero"])
@pytest.mark.parametrize("kinds", ["udp-ipfix", "ipfix-udp", "udp-nfdump", "nfdump-udp"])
def test_change_of_input_without_silence_leaves_no_mark(cluster: Cluster, kinds: str, domains: list[int]) -> None:
    cluster.start_nodes()
    exporters = [Exporter(domain=domain, sequence=router << 28) for router, domain in enumerate(domains)]
    senders = [cluster.open_sender(address) for address in ADDRESSES]
    for kind, indexes in zip(kinds.split("-"), [range(360, 500), range(500, 720)], strict=True):
        send_input(cluster, kind, exporters, senders, indexes)
    cluster.publish_hours(START + 2 * HOUR)
    assert cluster.is_complete(start=START + HOUR, end=START + 2 * HOUR)
