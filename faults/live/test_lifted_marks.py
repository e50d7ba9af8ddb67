"""An interval without a mark has exact bytes, and one that lacks nothing has no mark."""

import signal
from collections import Counter

import pytest

from cluster_driver import send_datagrams
from flow_encoding import (
    REQUEST,
    START,
    Exporter,
    Key,
    build_asa_event,
    build_data_set,
    build_flow,
    build_key,
    build_key_fields,
    build_time_fields,
    pack_address,
)
from interval_checker import (
    MESSAGE_COUNT,
    MESSAGE_PERIOD,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    build_flows,
    encode_messages,
    get_export_time,
)
from test_meter_copies import EGRESS, INGRESS, build_path
from test_sampling_changes import MESSAGE_BYTES, encode_rate, encode_sample
from test_takeover_addresses import TAKEOVER_TIMEOUT


@pytest.mark.parametrize("removal_index", [MESSAGE_COUNT, 135], ids=["control", "meter-removed"])
def test_first_copies_after_removal_of_meter_are_counted_or_marked(cluster, removal_index):
    """One flow ends in each second. The ingress monitor is removed at minute 22.5."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        seconds = range(index * MESSAGE_PERIOD, (index + 1) * MESSAGE_PERIOD)
        for point in [INGRESS, EGRESS] if index < removal_index else [EGRESS]:
            flows = [build_flow(1000, build_key(second), START + second, 0.5) + build_path(point) for second in seconds]
            datagrams.append(exporter.encode_records(*flows, export_time=START + seconds.stop))
    cluster.export_datagrams(datagrams, "--interface", "11")
    assert_measured_intervals_exact(cluster, 300_000)


@pytest.mark.parametrize("first_sequence", [0, 5000], ids=["control", "running-firewall"])
def test_first_update_is_spread_over_refresh_interval(cluster, first_sequence):
    """The firewall sends updates every 15 minutes. The tap begins 12 minutes after a connection of 1,000 bytes/min."""
    cluster.start_nodes()
    exporter = Exporter(9, sequence=first_sequence)
    events = {minute: build_asa_event(7, REQUEST, 5, START + 60 * minute, (15_000, 0)) for minute in (15, 30, 45, 60)}
    datagrams = [exporter.encode_sets(exporter.build_template_set(256, events[15]), export_time=START + 720)]
    datagrams += [exporter.encode_records(event, export_time=START + 60 * minute) for minute, event in events.items()]
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster, 5000)


@pytest.mark.parametrize("kind", ["delta", "update", "total"])
@pytest.mark.parametrize("is_late", [False, True], ids=["control", "late"])
def test_overtaken_interim_record_is_exact_or_marked(cluster, kind, is_late):
    """Each record repeats the flow's start. That of minute 20 has a burst, and arrives after that of minute 21."""
    cluster.start_nodes()
    exporter, datagrams, expected_bytes = Exporter(9), [], Counter()
    for minute in range(1, 61):
        end, byte_count = START + 60 * minute, 50_000 if minute == 20 else 1000
        expected_bytes[(minute - 1) // 5 * 5] += byte_count
        counter = (85, 8, expected_bytes.total()) if kind == "total" else (1, 8, byte_count)
        fields = [*build_key_fields(), *build_time_fields(START, end), counter, (136, 1, 2)]
        if kind == "update":
            fields = build_asa_event(7, REQUEST, 5, end, (byte_count, 0))
        datagrams.append(exporter.encode_records(fields, export_time=end))
    if is_late:
        datagrams[19:21] = datagrams[20], datagrams[19]
    tap, sender = cluster.start_listener(), cluster.open_sender()
    for part in (datagrams[:20], datagrams[20:]):
        send_datagrams(sender, part, tap)
        cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster, expected_bytes)


@pytest.mark.parametrize("is_reordered", [False, True], ids=["control", "reordered"])
def test_rate_change_after_reordering_is_no_loss(cluster, is_reordered):
    """At minute 1, a record and an interface's name overtake one datagram. The rate changes at minute 30."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        interval = 1000 if index < 180 else 100
        if index in (0, 180):
            datagrams.append(encode_rate(exporter, index, 1, interval))
        datagrams.append(encode_sample(exporter, index, 1, interval))
        if index == 6:
            fields = [(10, 4, 11), (82, 8, b"xe-0/0/1")]
            name = exporter.encode_records(fields, template_id=301, scope_count=1, export_time=get_export_time(index))
            datagrams.append(name)
            if is_reordered:
                datagrams.append(datagrams.pop(-3))
    cluster.export_datagrams(datagrams)
    assert_exact_and_complete(cluster, 30 * MESSAGE_BYTES)


@pytest.mark.parametrize("has_takeover", [False, True], ids=["one-tap", "takeover"])
@pytest.mark.parametrize("stated_address", ["127.0.0.9", "127.0.0.2"], ids=["control", "second-sender"])
def test_totals_with_exporter_address_continue_at_new_sender(cluster, stated_address, has_takeover):
    """Element 130 is constant. From minute 30, datagrams come from 127.0.0.2 instead of a relay at 127.0.0.1."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(sequence=5000), []
    for minute in range(1, 61):
        end = START + 60 * minute
        fields = [*build_key_fields(), *build_time_fields(START, end), (85, 8, 1000 * minute)]
        datagrams.append(exporter.encode_records([*fields, (130, 4, pack_address(stated_address))], export_time=end))
    relay, router = cluster.open_sender(), cluster.open_sender("127.0.0.2")
    tap = cluster.start_listener(*["--standby"] * has_takeover)
    cluster.wait_until_saved(tap, TAKEOVER_TIMEOUT)
    successor = cluster.start_listener("--standby", spool_directory="spool-standby") if has_takeover else tap
    for datagram in datagrams[:30]:
        send_datagrams(relay, [datagram], tap)
        send_datagrams(router, [datagram] * has_takeover, successor)
    cluster.wait_until_saved(tap)
    if has_takeover:
        tap.stop_process()
    send_datagrams(router, datagrams[30:], successor)
    cluster.wait_until_saved(successor, TAKEOVER_TIMEOUT)
    successor.stop_process()
    assert_exact_and_complete(cluster, 5000)


@pytest.mark.parametrize("changes_port", [False, True], ids=["control", "new-port"])
def test_added_router_is_no_loss_if_first_continues_on_new_port(cluster, changes_port):
    """A second router with the same domain id sends its template at minute 30."""
    cluster.start_nodes()
    datagrams, added = encode_messages(Exporter()), Exporter(sequence=900_000)
    template = added.encode_sets(added.build_template_set(256, build_flow(1)), export_time=get_export_time(179))
    tap, sender = cluster.start_listener(), cluster.open_sender()
    send_datagrams(sender, datagrams[:180], tap)
    send_datagrams(cluster.open_sender("127.0.0.2"), [template], tap)
    send_datagrams(cluster.open_sender() if changes_port else sender, datagrams[180:], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("fields", [[], [(5, 1, 0)]], ids=["control", "redefined"])
def test_port_change_with_redefined_template_is_no_loss(cluster, fields):
    cluster.start_nodes()
    exporter, tap = Exporter(), cluster.start_listener()
    send_datagrams(cluster.open_sender(), encode_messages(exporter, range(180)), tap)
    send_datagrams(cluster.open_sender(), encode_messages(exporter, range(180, MESSAGE_COUNT), fields=fields), tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("fields", [[], [(5, 1, 0)]], ids=["control", "redefined"])
def test_loss_at_port_change_with_redefined_template_is_marked(cluster, fields):
    cluster.start_nodes()
    exporter, tap = Exporter(), cluster.start_listener()
    send_datagrams(cluster.open_sender(), encode_messages(exporter, range(192))[:-3], tap)
    send_datagrams(cluster.open_sender(), encode_messages(exporter, range(192, MESSAGE_COUNT), fields=fields), tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("protocol", [17, 4], ids=["control", "forwarded-tunnel"])
def test_translated_copies_are_marked_after_forwarded_tunnel_packet(cluster, protocol):
    """Once, the NAT64 router forwards one IPv6 packet of `protocol` unchanged."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    forwarded = build_flow(100, Key("2001:db8::7", "2001:db8:1::7", 0, 0, protocol), START - 20, 1)
    for index in range(MESSAGE_COUNT):
        for point in [INGRESS, EGRESS] * (index == 1):
            datagrams.append(exporter.encode_records(forwarded + build_path(point), export_time=get_export_time(1)))
        for point, addresses in enumerate([("2001:db8::1", "64:ff9b::c633:6401"), ("203.0.113.1", "198.51.100.1")]):
            flow = build_flow(20_000, Key(*addresses, 1024 + index), START + index * MESSAGE_PERIOD, 1)
            flow += build_path(point)
            datagrams.append(exporter.encode_records(flow, template_id=256 + point, export_time=get_export_time(index)))
    cluster.export_datagrams(datagrams, "--interface", "11")
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("case", ["control", "other-address-in-records", "renumbered", "default-rate"])
def test_rate_with_exporter_scope_applies_to_its_router(cluster, case):
    """`renumbered`: the only router gets another address at minute 10, and another rate at minute 30. `default-rate`:
    a mediator announces the rate for its process, and the same one for another router."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        interval, export_time = 1000 if index < 180 else 100, get_export_time(index)
        address = "192.0.2.8" if case == "renumbered" and index >= 60 else "192.0.2.9"
        scopes = [(144, 4, 1)] * (case == "default-rate") + [(130, 4, pack_address(address))]
        for scope in scopes * (index % 30 == 0):
            fields = [scope, (34, 4, interval)]
            datagrams.append(
                exporter.encode_records(fields, template_id=300 + scope[0], scope_count=1, export_time=export_time)
            )
        flow = build_flow(MESSAGE_BYTES // interval, build_key(index), START + index * MESSAGE_PERIOD, 1)
        if case in ("other-address-in-records", "default-rate"):
            flow.append((130, 4, pack_address("192.0.2.7")))
        datagrams.append(exporter.encode_records(flow, export_time=export_time))
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster, 30 * MESSAGE_BYTES)


@pytest.mark.parametrize("is_late", [False, True], ids=["control", "late"])
def test_late_redefinition_of_template_is_marked(cluster, is_late):
    """From minute 19.5, bytes and packets have exchanged their positions."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        flows = [flow if index < 117 else [*flow[:-2], flow[-1], flow[-2]] for flow in build_flows(index)]
        sets = [exporter.build_template_set(256, flows[0])] * (index in (0, 117))
        datagrams.append(exporter.encode_sets(*sets, build_data_set(256, *flows), export_time=get_export_time(index)))
    if is_late:
        datagrams.insert(124, datagrams.pop(117))
    tap, sender = cluster.start_listener(), cluster.open_sender()
    for part in (datagrams[:124], datagrams[124:]):
        send_datagrams(sender, part, tap)
        cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("event", ["control", "crash", "takeover", "new-spool", "withdrawal", "file"])
def test_held_copies_are_counted_once_or_marked(cluster, event):
    """The ingress monitor is removed at minute 20, and `event` follows at minute 28."""
    cluster.start_nodes()
    exporter, sender = Exporter(), cluster.open_sender()
    first, second = (
        [
            exporter.encode_records(*build_flows(index, *build_path(point)), export_time=get_export_time(index))
            for index in indexes
            for point in ([EGRESS] if index >= 120 else [INGRESS, EGRESS])
        ]
        for indexes in (range(168), range(168, MESSAGE_COUNT))
    )
    options = ["--interface", "11", *["--standby"] * (event == "takeover")]
    taps = [cluster.start_listener(*options)]
    cluster.wait_until_saved(taps[0], TAKEOVER_TIMEOUT)
    if event == "takeover":
        taps.append(cluster.start_listener(*options, spool_directory="spool-standby"))
    send_datagrams(sender, first, *taps)
    cluster.wait_until_saved(taps[0])
    if event == "withdrawal":
        cluster.run_command(
            "records",
            "withdraw",
            "--tap",
            "a",
            "--from",
            START,
            "--to",
            START + 1800,
            "--reason",
            "resend",
            "--confirm",
        )
    if event in ("withdrawal", "file"):
        cluster.send_file("flows.ipfix", b"".join(first), *options, check=event == "withdrawal")
    elif event != "control":
        taps[0].stop_process(signal.SIGKILL)
    if event in ("crash", "new-spool"):
        taps.append(cluster.start_listener(*options, spool_directory="spool-new" * (event == "new-spool")))
    send_datagrams(sender, second, taps[-1])
    cluster.wait_until_saved(taps[-1], TAKEOVER_TIMEOUT)
    taps[-1].stop_process()
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("first_sequence", [0, 5000], ids=["control", "running-firewall"])
def test_teardown_after_all_updates_is_exact(cluster, first_sequence):
    """Updates come every 5 minutes. The tap begins 2 minutes after the connection, so it receives all of them."""
    cluster.start_nodes()
    exporter = Exporter(9, sequence=first_sequence)
    events = {minute: build_asa_event(7, REQUEST, 5, START + 60 * minute, (5000, 0)) for minute in range(5, 60, 5)}
    events[60] = build_asa_event(7, REQUEST, 2, START + 3600, (60_000, 0))
    datagrams = [exporter.encode_sets(exporter.build_template_set(256, events[5]), export_time=START + 120)]
    datagrams += [exporter.encode_records(event, export_time=START + 60 * minute) for minute, event in events.items()]
    cluster.export_datagrams(datagrams)
    assert_exact_and_complete(cluster, 5000)
