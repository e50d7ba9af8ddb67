"""Without a network table, the remote AS is the exporter's: element 16 for `in` bytes, and 17 for `out` bytes."""

import shutil
import signal
import struct

import pytest

from cluster_driver import contains_bytes, send_datagrams
from flow_encoding import HOUR, START, Exporter, build_data_set, build_flow, build_key, pack_address
from network_support import encode_table
from test_networks import RANGE, check_grouping
from test_upgraded_history import start_release, upgrade_nodes

LINK_INTERFACE = 11
OWN_AS = 65000


def encode_half(exporter, index, direction, remote_as, start, has_template=True):
    """Returns a message with the half of flow `index` that crosses the link in `direction`. It has 1,000 bytes."""
    order = 1 if direction == "out" else -1
    key = build_key(index) if direction == "out" else build_key(index).swap_endpoints()
    interfaces, as_numbers = (1, LINK_INTERFACE)[::order], (OWN_AS, remote_as)[::order]
    if exporter.version == 5:
        uptime_ms = (start + 2 - exporter.boot_time) * 1000
        header = struct.pack(">HHIIIIHH", 5, 1, uptime_ms, start + 2, 0, exporter.sequence, 0, 0)
        exporter.sequence += 1
        fields = [*interfaces, 1, 1000, uptime_ms - 2000, uptime_ms - 1000, key.src_port, key.dst_port, key.protocol]
        record = struct.pack(">4xHHIIIIHH2xBxHH4x", *fields, *as_numbers)
        return header + pack_address(key.src_ip) + pack_address(key.dst_ip) + record
    flow = [*build_flow(1000, key, start, 1), *zip((10, 14, 16, 17), [4] * 4, (*interfaces, *as_numbers), strict=True)]
    sets = [exporter.build_template_set(256, flow)] * has_template + [build_data_set(256, flow)]
    return exporter.encode_sets(*sets, export_time=start + 2)


def get_network_bytes(cluster, hours=2):
    time_range = ["--from", START, "--to", START + hours * HOUR]
    rows = cluster.query_json("traffic", *time_range, "--group-by", "link,direction,remote-as")["rows"]
    assert all(row["is_exact"] for row in rows)
    return {(row["link"], row["direction"], row["remote_as"]): row["bytes"] for row in rows if row["bytes"]}


@pytest.mark.parametrize("application", [b"", b"tls"])
def test_exporters_as_numbers_apply_without_a_table(cluster, application):
    """Element 16 is the source's AS, and 17 the destination's. Some replies are late, and some records are cut."""
    cluster.start_nodes()
    numbers = [*range(64500, 64580), 4_200_000_000, 1 << 24, 23456, 2**32 - 1, 0]
    exporter, messages, records = Exporter(), [], []
    for index in range(3000):
        number, request = numbers[index % len(numbers)], build_key(index)
        # Every seventh row has both halves.
        reverse_fields = [((29305, 1), 8, 7)] if index % 7 == 0 else []
        halves = [(request, "out", (1, 11), (65000, number), index + 100, 0, reverse_fields)]
        if not reverse_fields:
            halves.append((request.swap_endpoints(), "in", (11, 1), (number, 65000), 9 * index + 100, index % 50, []))
        remote_as = "unknown" if number in numbers[-3:] else number
        for key, direction, interfaces, as_numbers, byte_count, delay, extra_fields in halves:
            flow = [*build_flow(byte_count, key, START + index + delay, 60), *extra_fields]
            flow += zip((10, 14, 16, 17), [4] * 4, (*interfaces, *as_numbers), strict=True)
            flow += [(96, len(application), application)] if application else []
            messages.append(exporter.encode_records(flow, export_time=START + index + 120))
            records.append({"remote_as": remote_as, "direction": direction, "bytes": byte_count})
        records += [{"remote_as": remote_as, "direction": "in", "bytes": 7} for _ in reverse_fields]
    cluster.send_file("flows.ipfix", b"".join(messages), "--interface", LINK_INTERFACE)
    cluster.publish_hours()

    def check_rows():
        cluster.wait_until_published()
        assert all(row["is_exact"] for row in check_grouping(cluster, records, "remote-as,direction"))

    check_rows()
    table = cluster.write_file("table.csv", encode_table({"203.0.113.0/24": 5}))
    cluster.run_command("networks", "import", table, "--from", START)
    cluster.wait_until_published()
    rows = cluster.query_json("traffic", *RANGE, "--group-by", "remote-as")["rows"]
    assert [row["remote_as"] for row in rows] == ["unknown"]
    cluster.run_command("networks", "remove", "--from", START)
    check_rows()


@pytest.mark.parametrize("version", [5, 9, 10])
def test_as_numbers_of_split_flows_survive_restarts_and_corrections(cluster, version):
    """Link a's tap spools requests while the nodes are down, and is killed. Link b's replies are late."""
    cluster.start_nodes("a", "b")
    exporter, sender = Exporter(version), cluster.open_sender()
    requests = [encode_half(exporter, n, "out", 64500 + n % 2, START + 60 * n, n == 0) for n in range(12)]
    options = ["--interface", LINK_INTERFACE]
    tap = cluster.start_listener(*options)
    send_datagrams(sender, requests[:4], tap)
    cluster.wait_until_saved(tap)
    cluster.stop_nodes()
    send_datagrams(sender, requests[4:8], tap)
    last_record = pack_address(build_key(7).src_ip) + pack_address(build_key(7).dst_ip)
    cluster.wait_until(lambda: contains_bytes(cluster.directory / "spool-a", last_record), "the spool")
    tap.stop_process(signal.SIGKILL)
    cluster.start_nodes()
    tap = cluster.start_listener(*options, port=tap.port)
    send_datagrams(sender, requests[8:], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    expected = {("a", "out", 64500): 6000, ("a", "out", 64501): 6000}
    assert get_network_bytes(cluster) == expected

    exporter = Exporter(version)
    replies = [encode_half(exporter, index, "in", 64502, START + 60 * index) for index in range(12)]
    cluster.export_datagrams(replies, *options, name="b")
    cluster.wait_until_published()
    assert get_network_bytes(cluster) == {**expected, ("b", "in", 64502): 12_000}
    assert "unclassified-one-sided" not in {label for label, count in cluster.get_label_bytes().items() if count}


def test_moved_records_keep_their_as_number_unless_they_are_reversed(cluster):
    cluster.start_nodes("a", "b")
    exporter = Exporter()
    messages = [encode_half(exporter, index, "out", 64500, START + 600 * index) for index in range(3)]
    cluster.send_file("flows.ipfix", b"".join(messages), "--interface", LINK_INTERFACE)
    cluster.publish_hours()
    for index, options in enumerate([[], ["--reverse-direction"]]):
        options += ["--from", START + 600 * index, "--to", START + 600 * (index + 1), "--reason", "wrong link"]
        cluster.run_command("records", "move", "--tap", "a", "--to-tap", "b", *options, "--confirm")
        cluster.wait_until_published()
    expected = {("a", "out", 64500): 1000, ("b", "out", 64500): 1000, ("b", "in", "unknown"): 1000}
    assert get_network_bytes(cluster) == expected


@pytest.mark.slow
def test_as_numbers_count_only_after_the_upgrade(cluster):
    """Nodes of 0.4.0 take the new tap's blocks. The template that a tap of 0.4.0 has stored is not redefined by its
    next announcement, so the missing message before that marks only its own time."""
    current_binary = cluster.binary
    start_release(cluster, "SPLITPATH_0_4_BINARY")
    exporter, sender = Exporter(), cluster.open_sender()
    starts = range(START + 150, START + 3 * HOUR, 300)
    messages = [encode_half(exporter, n, "out", 64500, start, n in (0, 10, 24)) for n, start in enumerate(starts)]

    def export_messages(datagrams):
        tap = cluster.start_listener("--interface", LINK_INTERFACE)
        send_datagrams(sender, datagrams, tap)
        cluster.wait_until_saved(tap)
        tap.stop_process()

    export_messages(messages[:2])
    cluster.binary = current_binary
    export_messages(messages[3:24])
    cluster.publish_hours(START + HOUR)
    assert cluster.get_hourly_bytes()[START] == 11_000
    upgrade_nodes(cluster)
    export_messages(messages[24:])
    cluster.publish_hours()
    assert get_network_bytes(cluster, 3) == {("a", "out", "unknown"): 23_000, ("a", "out", 64500): 12_000}
    coverage = cluster.get_statement(start=START + 1500, end=START + 2700)["range"]
    assert coverage["partial_sample_count"] == 0, coverage


@pytest.mark.slow
def test_as_numbers_count_throughout_a_rolling_upgrade_from_0_5_0(cluster):
    """The new tap sends to old nodes, to both releases, and at the new version. Link b's late replies then join
    the requests of all three phases."""
    current_binary = cluster.binary
    start_release(cluster, "SPLITPATH_0_5_BINARY", "a", "b")
    cluster.binary = current_binary
    exporter, options = Exporter(), ["--interface", LINK_INTERFACE]
    starts = list(enumerate(range(START + 150, START + 3 * HOUR, 300)))
    requests = [encode_half(exporter, index, "out", 64500 + index % 2, start) for index, start in starts]
    for hour, upgraded_indexes in enumerate([[], [1], [2, 3]]):
        for index in upgraded_indexes:
            cluster.stop_node(index)
            cluster.start_node(index)
        if 3 in upgraded_indexes:
            cluster.wait_until(
                lambda: not cluster.run_command("nodes", "finish-upgrade", check=False).returncode, "version 6"
            )
        cluster.send_file(f"{hour}.ipfix", b"".join(requests[12 * hour : 12 * (hour + 1)]), *options)
        cluster.publish_hours(START + (hour + 1) * HOUR)
        expected = {("a", "out", number): 6000 * (hour + 1) for number in (64500, 64501)}
        assert get_network_bytes(cluster, hour + 1) == expected
    exporter = Exporter()
    replies = [encode_half(exporter, index, "in", 64502, start) for index, start in starts]
    cluster.send_file("replies.ipfix", b"".join(replies), *options, name="b")
    cluster.wait_until_published()
    assert get_network_bytes(cluster, 3) == {**expected, ("b", "in", 64502): 36_000}
    assert "unclassified-one-sided" not in {label for label, count in cluster.get_label_bytes().items() if count}


@pytest.mark.slow
@pytest.mark.parametrize(("version", "route"), [(5, "udp"), (9, "udp"), (10, "file")])
def test_previous_release_reads_the_stored_template_of_the_new_tap(cluster, version, route):
    """Only the first message has a template. The second tap, of 0.4.0, takes it from the cluster."""
    current_binary = cluster.binary
    start_release(cluster, "SPLITPATH_0_4_BINARY")
    exporter, sender, options = Exporter(version), cluster.open_sender(), ["--interface", LINK_INTERFACE]
    for index, binary in enumerate([current_binary, cluster.binary]):
        cluster.binary = binary
        message = encode_half(exporter, index, "out", 64500, START + 60 * index, index == 0)
        if route == "file":
            cluster.send_file(f"{index}.ipfix", message, *options)
        else:
            tap = cluster.start_listener(*options)
            send_datagrams(sender, [message], tap)
            cluster.wait_until_saved(tap)
            tap.stop_process()
        shutil.rmtree(cluster.directory / "spool-a", ignore_errors=True)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 2000
