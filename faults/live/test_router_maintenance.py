"""Maintenance of a router leaves no measured interval that lacks traffic."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import DAY, HOUR, START, Exporter, build_data_set, build_flow, build_key
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    MESSAGE_PERIOD,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    build_flows,
    connect_exporter,
    encode_messages,
    get_export_time,
)

CHANGE_INDEX = 120


def encode_interface_table(exporter, index, names):
    records = [[(10, 4, interface), (82, 32, name)] for interface, name in names.items()]
    return exporter.encode_records(*records, template_id=300, scope_count=1, export_time=get_export_time(index))


@pytest.mark.parametrize("new_index", [12, 37], ids=["control", "new-index"])
def test_mapped_interface_with_new_index_is_marked(cluster, new_index):
    """The link has two interfaces. One is deleted and created again at minute 20, and gets the next free index."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        names = {11: b"Hu0/0/0/0.100", 12 if index < CHANGE_INDEX else new_index: b"Hu0/0/0/1.100"}
        if index % 6 == 0:
            datagrams.append(encode_interface_table(exporter, index, names))
        for interface in names:
            fields = [(10, 4, interface), (14, 4, 1)]
            datagrams += encode_messages(exporter, [index], fields=fields, first_key=interface << 16)
    cluster.export_datagrams(datagrams, "--interface", 11, "--interface", 12)
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)


@pytest.mark.parametrize("new_domain", [1, 17], ids=["control", "other-domain"])
def test_renamed_interface_is_marked_after_change_of_domain(cluster, new_domain):
    """After a reboot at minute 20, index 11 is another customer's interface, with three times the traffic."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(domain=1, sequence=100_000), []
    for index in range(MESSAGE_COUNT):
        if index == CHANGE_INDEX:
            exporter = Exporter(domain=new_domain)
        if index % 6 == 0:
            name = b"Hu0/0/0/0.100" if index < CHANGE_INDEX else b"Hu0/0/0/7.300"
            datagrams.append(encode_interface_table(exporter, index, {11: name}))
        for part in range(1 if index < CHANGE_INDEX else 3):
            datagrams += encode_messages(exporter, [index], fields=[(10, 4, 11), (14, 4, 1)], first_key=part << 16)
    cluster.export_datagrams(datagrams, "--interface", 11)
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize(
    ("version", "domain", "address"),
    [(9, 256, "127.0.0.1"), (10, 256, "127.0.0.1"), (9, 512, "127.0.0.1"), (9, 256, "127.0.0.2")],
    ids=["control", "other-version", "other-domain", "other-address"],
)
def test_export_downtime_is_marked_after_reconfiguration(cluster, version, domain, address):
    """The router exports nothing from minute 21 to minute 24, and then begins again with the sequence number 0."""
    cluster.start_nodes()
    tap = cluster.start_listener()
    send_datagrams(cluster.open_sender(), encode_messages(Exporter(9, domain=256, sequence=100_000), range(126)), tap)
    datagrams = encode_messages(Exporter(version, domain=domain), range(144, MESSAGE_COUNT))
    send_datagrams(cluster.open_sender(address), datagrams, tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize(
    ("version", "clock_offset"),
    [(10, 0), (10, -8 * HOUR), (9, -8 * HOUR), (9, -6000 * DAY)],
    ids=["control", "ipfix-hours", "v9-hours", "v9-years"],
)
def test_time_before_router_clock_is_set_is_marked(cluster, version, clock_offset):
    """The router is down from minute 16 to minute 21. Its clock is then behind, until NTP sets it in minute 31."""
    cluster.start_nodes()
    datagrams = encode_messages(Exporter(version, sequence=10_000_000), range(100))
    exporter = Exporter(version)
    for index in range(130, MESSAGE_COUNT):
        offset = clock_offset if index < 190 else 0
        exporter.boot_time = START + 1200 + offset
        for part in range(2):
            flow = build_flow(10_000, build_key(part << 16 | index), START + index * MESSAGE_PERIOD + offset, 1)
            datagrams.append(exporter.encode_records(flow, export_time=get_export_time(index) + offset))
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("clock_offset", [0, -2], ids=["control", "slower-clock"])
def test_added_domain_beside_running_export_leaves_no_mark(cluster, clock_offset):
    """Domain 2 has carried almost nothing until minute 10. Domain 3 begins in minute 40, while domain 1 continues."""
    cluster.start_nodes()
    running, idle, added = (Exporter(domain=domain, sequence=5000 * (domain < 3)) for domain in (1, 2, 3))
    datagrams = []
    for index in range(MESSAGE_COUNT):
        datagrams += encode_messages(running, [index])
        if index < 60:
            datagrams.append(encode_interface_table(idle, index, {11: b"Hu0/0/0/0.100"}))
        if index >= 240:
            template_set = added.build_template_set(256, build_flows(index)[0])
            datagrams.append(added.encode_sets(template_set, export_time=get_export_time(index) + clock_offset))
    cluster.export_datagrams(datagrams)
    assert_exact_and_complete(cluster)


def test_export_downtime_is_marked_beside_other_router(cluster):
    """A router changes to IPFIX from minute 21 to minute 24. Another has that domain id and only templates."""
    cluster.start_nodes()
    tap, sender, other_sender = cluster.start_listener(), cluster.open_sender(), cluster.open_sender("127.0.0.2")
    other, old, new = (
        Exporter(domain=256, sequence=5000),
        Exporter(9, domain=256, sequence=100_000),
        Exporter(domain=256),
    )
    for index in range(MESSAGE_COUNT):
        template_set = other.build_template_set(256, build_flows(index)[0])
        send_datagrams(other_sender, [other.encode_sets(template_set, export_time=get_export_time(index))], tap)
        if not 126 <= index < 144:
            send_datagrams(sender, encode_messages(old if index < 126 else new, [index]), tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("version", [9, 10])
def test_replay_of_earlier_time_with_idle_period_leaves_no_mark(cluster, version):
    """A second process sends the first half of the hour after the second half. It was idle for 3 minutes."""
    cluster.start_nodes()
    tap = cluster.start_listener()
    datagrams = encode_messages(Exporter(version, sequence=10_000_000), range(180, MESSAGE_COUNT))
    send_datagrams(cluster.open_sender(), datagrams, tap)
    indexes = [index for index in range(180) if not 66 <= index < 84]
    send_datagrams(cluster.open_sender(), encode_messages(Exporter(version, sequence=5000), indexes), tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    # The numbers cannot show that the second process has sent all its messages.
    assert [entry["cause"] for entry in cluster.list_unproven()] == ["gap"]
    cluster.run_command("exporters", "retire", "--link", "a", "127.0.0.1/1", "--at", get_export_time(179))
    cluster.wait_until_published()
    assert cluster.is_complete(), cluster.get_defects()


@pytest.mark.parametrize("domain_count", [100, 140], ids=["control", "over-128-domains"])
@pytest.mark.slow
def test_renamed_interface_is_marked_beside_many_domains(cluster, domain_count):
    """The interface table comes from a domain without records, as from a route processor."""
    cluster.start_nodes()
    table_exporter, *exporters = (Exporter(domain=domain, sequence=5000) for domain in range(domain_count))
    tap, sender = cluster.start_listener("--interface", 11), cluster.open_sender()
    for index in range(0, MESSAGE_COUNT, 30):
        name = b"Hu0/0/0/0.100" if index < CHANGE_INDEX else b"Hu0/0/0/7.300"
        datagrams = [encode_interface_table(table_exporter, index, {11: name})]
        for exporter in exporters:
            flow = build_flow(1000, build_key(exporter.domain), START + index * MESSAGE_PERIOD, 1)
            fields = [*flow, (10, 4, 1), (14, 4, 11 if exporter.domain % 2 else 2)]
            datagrams.append(exporter.encode_records(fields, export_time=get_export_time(index)))
        send_datagrams(sender, datagrams, tap)
        cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert not cluster.is_complete()


@pytest.mark.parametrize("version", [9, 10])
@pytest.mark.parametrize("lost_count", [0, 1], ids=["control", "first-template-lost"])
def test_records_decoded_with_template_from_before_restart_are_marked(cluster, lost_count, version):
    """The export restarts in minute 11 with the counters in another order. Its template period is 30 minutes."""
    cluster.start_nodes()
    tap, sender = cluster.start_listener(), cluster.open_sender()
    send_datagrams(sender, encode_messages(Exporter(version, sequence=10_000_000), range(60)), tap)
    exporter, datagrams = Exporter(version), []
    for index in range(70, MESSAGE_COUNT):
        flows = [[*fields, packet_field, byte_field] for *fields, byte_field, packet_field in build_flows(index)]
        sets = [exporter.build_template_set(256, flows[0])] * (index in (70, 250))
        datagrams.append(exporter.encode_sets(*sets, build_data_set(256, *flows), export_time=get_export_time(index)))
    for part in (datagrams[lost_count:180], datagrams[180:]):
        send_datagrams(sender, part, tap)
        cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize(
    ("version", "domain"), [(9, 256), (10, 256), (9, 512)], ids=["control", "other-version", "other-domain"]
)
def test_export_downtime_is_marked_beside_other_domain(cluster, version, domain):
    """N447: the export is down from minute 21 to minute 24. Domain 1 of its address continues to send options."""
    cluster.start_nodes()
    other, old = Exporter(9, domain=1, sequence=5000), Exporter(9, domain=256, sequence=100_000)
    new, datagrams = Exporter(version, domain=domain), []
    for index in range(MESSAGE_COUNT):
        datagrams.append(encode_interface_table(other, index, {11: b"Hu0/0/0/0.100"}))
        if not 126 <= index < 144:
            datagrams += encode_messages(old if index < 126 else new, [index])
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("restart_index", [144, 130], ids=["control", "40-seconds"])
@pytest.mark.parametrize("protocol", ["udp", "tcp"])
def test_short_export_downtime_is_marked_with_new_address_or_over_tcp(cluster, protocol, restart_index):
    """N447: the export stops at minute 21. It restarts at another address over UDP, or in another domain over TCP."""
    cluster.start_nodes()
    tap = cluster.start_listener(protocol=protocol)
    indexes = range(restart_index, MESSAGE_COUNT)
    sessions = {
        "127.0.0.1": encode_messages(Exporter(domain=256, sequence=100_000), range(126)),
        "127.0.0.2": encode_messages(Exporter(domain=256 if protocol == "udp" else 512), indexes, indexes[::6]),
    }
    for address, messages in sessions.items():
        if protocol == "udp":
            send_datagrams(cluster.open_sender(address), messages, tap)
        else:
            # The first connection stays open, because a close by the exporter means that nothing is lost.
            connect_exporter(cluster, tap).sendall(b"".join(messages))
        cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster)
