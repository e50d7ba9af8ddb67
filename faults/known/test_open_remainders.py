"""What remains of partly fixed bugs. README.md describes each under its id."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from string import ascii_lowercase

import pytest

from cluster_driver import send_datagrams
from disk_faults import NodeGroup
from flow_encoding import (
    CLIENT,
    HOUR,
    SERVER,
    START,
    Exporter,
    Key,
    build_flow,
    build_key,
    build_key_fields,
    build_records,
    build_time_fields,
    encode_csv,
    encode_nfdump,
    format_time,
)
from guard_support import create_token, send_request
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    MESSAGE_PERIOD,
    assert_measured_intervals_exact,
    build_flows,
    encode_messages,
    get_export_time,
)
from known_support import assert_exact
from test_backfill_meters import EGRESS_DELAY
from test_cross_pair_flows import START_TIMES, build_two_way_flow
from test_cross_pair_flows import build_path as build_interface_path
from test_known_takeover import start_standby_tap, stop_when_saved
from test_meter_continuity import INBOUND_PATH
from test_meter_copies import EGRESS, INGRESS, build_path
from test_nfdump_unscaled_rows import build_row
from test_open_cluster import start_unfinished_upgrade
from test_presumed_sampling_rates import OPTIONS_PERIOD, encode_options
from test_takeover_addresses import TAKEOVER_TIMEOUT
from test_upgraded_history import start_release


def send_messages(cluster, route, messages):
    """`route` is "udp" or "file"."""
    if route == "udp":
        cluster.export_datagrams(messages)
    else:
        cluster.send_file("flows.ipfix", b"".join(messages))


def test_scheduled_retirement_outlasts_restoration_during_upgrade(cluster):
    """N224: tap b is to be retired from hour 3 to hour 6. Before that it is retired until hour 1."""
    start_unfinished_upgrade(cluster, "a", "b")
    cluster.run_tap("--until", START + 100, name="b")
    cluster.run_command("taps", "retire", "b", "--at", START + 3 * HOUR)
    cluster.run_command("taps", "restore", "b", "--from", START + 6 * HOUR)
    cluster.run_command("taps", "retire", "b")
    cluster.run_command("taps", "restore", "b", "--from", START + HOUR)
    cluster.run_tap("--until", START + 3 * HOUR, name="b")
    content = encode_csv(build_records([0], 1000, START + 4 * HOUR))
    cluster.send_file("flows.csv", content, "--until", START + 5 * HOUR + 30)
    cluster.wait_until(lambda: cluster.get_total_bytes() == 1000, "the report of hour 4", timeout=20)


@pytest.mark.parametrize("disk", ["hung", "control"])
def test_correction_does_not_wait_for_hung_disk(cluster, disk):
    """N112: the leader's reads of reports hang. The timeout is below the 30 s after which it transfers leadership."""
    nodes = NodeGroup(cluster, "a")
    cluster.send_file("flows.csv", encode_csv(build_records(range(119), 1000)))
    cluster.publish_hours()
    if disk == "hung":
        nodes.set_disk_fault(nodes.get_leader(), disk, "reports")
    cluster.send_file("late.csv", encode_csv(build_records([119], 1000)))
    cluster.wait_until_published(timeout=25)
    assert cluster.get_total_bytes() == 120_000


def test_records_before_sampling_announcement_are_scaled(cluster):
    """K58: the exporter samples 1 of 1,000 packets throughout, and first announces that after one minute."""
    cluster.start_nodes()
    exporter, options = Exporter(), [(149, 4, 1), (34, 4, 1000)]
    messages = encode_messages(exporter, range(6))
    messages.append(exporter.encode_records(options, template_id=300, scope_count=1, export_time=get_export_time(6)))
    cluster.export_datagrams(messages + encode_messages(exporter, range(6, MESSAGE_COUNT)))
    cluster.publish_hours()
    assert_exact(cluster, 1000 * 12 * INTERVAL_BYTES)


@pytest.mark.parametrize("first_route", ["udp", "file"], ids=["udp-file", "control"])
def test_silence_from_change_of_input_is_marked(cluster, first_route):
    """N269: two domains carry half of the link each. The second is silent from the change at minute 30."""
    cluster.start_nodes()
    first_domain = encode_messages(Exporter(domain=1))
    second_domain = encode_messages(Exporter(domain=2), first_key=100_000)
    messages = [domain[index] for index in range(180) for domain in (first_domain, second_domain)]
    send_messages(cluster, first_route, messages)
    cluster.send_file("later.ipfix", b"".join(first_domain[180:]))
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)


@pytest.mark.parametrize("second_route", ["udp", "file"], ids=["file-udp", "control"])
def test_sampling_rate_continues_after_change_of_input(cluster, second_route):
    """N269: only the file of the first 30 minutes has the announcement of the sampling interval."""
    cluster.start_nodes()
    exporter, options = Exporter(), [(149, 4, 1), (34, 4, 1000)]
    announcement = exporter.encode_records(options, template_id=300, scope_count=1, export_time=START)
    messages = encode_messages(exporter)
    cluster.send_file("earlier.ipfix", b"".join([announcement, *messages[:180]]))
    send_messages(cluster, second_route, messages[180:])
    cluster.publish_hours()
    assert_exact(cluster, 1000 * 12 * INTERVAL_BYTES)


@pytest.mark.parametrize("first_route", ["udp", "file"], ids=["udp-file", "control"])
def test_loss_total_continues_after_change_of_input(cluster, first_route):
    """N269: the exporter's totals of unmetered packets and bytes (elements 164 and 165) rise between two inputs."""
    cluster.start_nodes()
    exporter = Exporter()

    def encode_totals(packet_count, index):
        totals = [(149, 4, 1), (164, 8, packet_count), (165, 8, 1000 * packet_count)]
        return exporter.encode_records(totals, template_id=257, scope_count=1, export_time=get_export_time(index))

    send_messages(cluster, first_route, [*encode_messages(exporter, range(180)), encode_totals(10, 179)])
    messages = [encode_totals(500, 180), *encode_messages(exporter, range(180, MESSAGE_COUNT))]
    cluster.send_file("later.ipfix", b"".join(messages))
    cluster.publish_hours()
    assert not cluster.is_complete(start=START + HOUR // 2)


@pytest.mark.parametrize("first_index", [121, 120], ids=["other-meter", "control"])
def test_earlier_live_tap_counts_records_of_file_once(cluster, first_index):
    """F9: a running tap has chosen the ingress meter. It then receives the records of a file from `first_index`."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index, start in enumerate(range(START, START + HOUR, 30)):
        for point in (INGRESS, EGRESS):
            flow = build_flow(1000, build_key(index), start + point * EGRESS_DELAY) + build_path(point)
            messages.append(exporter.encode_records(flow, export_time=start + 20))
    sender, tap = cluster.open_sender(), cluster.start_listener("--interface", 11)
    send_datagrams(sender, messages[:10], tap)
    cluster.wait_until_saved(tap)
    cluster.send_file("flows.ipfix", b"".join(messages[first_index:]), "--interface", 11)
    send_datagrams(sender, messages[10:], tap)
    stop_when_saved(cluster, tap)
    cluster.publish_hours()
    assert_exact(cluster, 120_000)


@pytest.mark.parametrize("variable_name", ["SPLITPATH_0_4_BINARY", None], ids=["previous-release", "control"])
def test_meter_pause_is_marked_by_standby_with_gap(cluster, variable_name):
    """N121: the counted meter pauses from minute 11 to 16. The standby loses a datagram then, and takes over at 19."""
    current_binary = cluster.binary
    if variable_name:
        start_release(cluster, variable_name)
    else:
        cluster.start_nodes()
    active = cluster.start_listener("--standby", "--interface", 11)
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    cluster.wait_until_saved(active, TAKEOVER_TIMEOUT)
    standby, exporter, sender = start_standby_tap(cluster, "--interface", 11), Exporter(), cluster.open_sender()
    for index in range(MESSAGE_COUNT):
        if index == 114:
            stop_when_saved(cluster, active)
        points = [EGRESS] if 66 <= index < 96 else [INGRESS, EGRESS]
        flows = [flow for point in points for flow in build_flows(index, *build_path(point))]
        flows += build_flows(index, *INBOUND_PATH, first_key=100_000)
        taps = [active] if index == 95 else [active, standby] if index < 114 else [standby]
        send_datagrams(sender, [exporter.encode_records(*flows, export_time=get_export_time(index))], *taps)
    stop_when_saved(cluster, standby)
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)


@pytest.mark.parametrize("case", ["icmp", "nat"])
def test_opposite_meters_without_common_ports_are_exact_or_marked(cluster, case):
    """N363: the forward half of each two-way meter is its input. With NAT, their active timeouts differ."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    if case == "icmp":
        inner_keys = outer_keys = [build_key(index)._replace(src_port=0, dst_port=0, protocol=1) for index in range(20)]
    else:
        inner_keys = [build_key(index) for index in range(20)]
        outer_keys = [Key("203.0.113.1", src_port=1024 + index) for index in range(20)]
    meters = [
        ((5, 11), inner_keys, (1000, 9000), 60),
        ((11, 5), [key.swap_endpoints() for key in outer_keys], (9000, 1000), 120 if case == "nat" else 60),
    ]
    for end in range(60, HOUR + 1, 60):
        for (ingress, egress), keys, (forward_rate, reverse_rate), timeout in meters:
            if end % timeout == 0:
                fields = [((29305, 1), 8, reverse_rate * timeout), ((29305, 2), 8, reverse_rate * timeout // 1500 + 1)]
                fields += [(10, 4, ingress), (14, 4, egress), (61, 1, INGRESS)]
                flows = [build_flow(forward_rate * timeout, key, START + end - timeout, timeout) for key in keys]
                messages.append(exporter.encode_records(*(flow + fields for flow in flows), export_time=START + end))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_measured_intervals_exact(cluster, 60_000_000)


def test_long_gap_between_backfill_and_live_input_is_marked(cluster):
    """N359: messages 125 to 199, which span over 10 minutes, are in neither input."""
    cluster.start_nodes()
    messages = encode_messages(Exporter())
    cluster.export_datagrams(messages[200:])
    cluster.send_file("earlier.ipfix", b"".join(messages[:125]))
    assert_measured_intervals_exact(cluster)


def test_concurrent_tap_and_group_never_share_name_under_earlier_leader(cluster):
    """P17: the commands are of the current release, and the nodes of 0.4.0."""
    current_binary = cluster.binary
    start_release(cluster, "SPLITPATH_0_4_BINARY")
    cluster.binary = current_binary
    with ThreadPoolExecutor() as executor:
        for name in (f"peer{index}" for index in range(40)):
            commands = [("links", "set-group", name, "a"), ("taps", "add", name, "--from", format_time(START))]
            results = list(executor.map(lambda command: cluster.run_command(*command, check=False), commands))
            assert [result.returncode for result in results].count(0) == 1, results


def test_restore_with_old_configuration_refuses_revoked_token(cluster):
    """G4: the backup and the configuration, which lacks revoked.toml, are both older than the revocation."""
    cluster.start_nodes()
    token, token_id = create_token(cluster, "admin", "former")
    cluster.run_command("backup", "backup.tar.gz")
    cluster.run_command("credential", "revoke", token_id)
    cluster.destroy_nodes(1, 2, 3)
    (cluster.data_directory / "revoked.toml").unlink()
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
    cluster.start_nodes()
    assert send_request(cluster, "status", token=token)[0] == 401


@pytest.mark.parametrize("protocol", [1, 6], ids=["icmp", "control"])
def test_opposite_two_way_meters_count_once(cluster, protocol):
    """N363: interfaces 5 and 11 each meter every connection, with their input as the forward half."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index, start in enumerate(START_TIMES):
        key = build_key(index)._replace(src_port=0, dst_port=0, protocol=1) if protocol == 1 else build_key(index)
        inside = build_two_way_flow(key, start, (1000, 9000), build_interface_path(5, 11, INGRESS))
        outside = build_two_way_flow(key.swap_endpoints(), start, (9000, 1000), build_interface_path(11, 5, INGRESS))
        messages.append(exporter.encode_records(inside, outside, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    cluster.publish_hours()
    assert_exact(cluster, 3_600_000)


@pytest.mark.parametrize("byte_counts", [(200, 76), (201, 77)], ids=["equal-bytes", "control"])
def test_replies_count_after_chance_match_of_first_connections(cluster, byte_counts):
    """N350: each connection has one record. Except in `control`, the first two have crosswise equal bytes."""
    cluster.start_nodes()
    exporter = Exporter()
    outbound, inbound = build_interface_path(5, 11, INGRESS), build_interface_path(11, 5, INGRESS)
    first = build_two_way_flow(Key("192.0.2.1", "198.51.100.9", 4000, 6881, 17), START, (76, 200), outbound)
    second = build_two_way_flow(Key("198.51.100.9", "192.0.2.2", 6881, 5000, 17), START, byte_counts, inbound)
    messages = [exporter.encode_records(first, second, export_time=START + 6)]
    for index, start in enumerate(START_TIMES):
        flows = [
            build_two_way_flow(build_key(index), start, (1000, 9000), outbound),
            build_two_way_flow(build_key(5000 + index).swap_endpoints(), start, (8000, 1100), inbound),
        ]
        messages.append(exporter.encode_records(*flows, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    expected_bytes = Counter(dict.fromkeys(range(0, 60, 5), 573_000))
    expected_bytes[0] += 76 + 200 + sum(byte_counts)
    assert_measured_intervals_exact(cluster, expected_bytes)


@pytest.mark.parametrize("domain", [512, 256], ids=["other-domain", "control"])
def test_short_export_downtime_is_marked(cluster, domain):
    """N447: the router exports nothing for 40 s from minute 21, and restarts in `domain` with sequence number 0."""
    cluster.start_nodes()
    messages = encode_messages(Exporter(9, domain=256, sequence=100_000), range(126))
    indexes = range(130, MESSAGE_COUNT)
    messages += encode_messages(Exporter(9, domain=domain), indexes, template_indexes=indexes[::6])
    cluster.export_datagrams(messages)
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("change_index", [1, 2 * OPTIONS_PERIOD + 1], ids=["second-announcement", "control"])
def test_sampling_change_before_announcement_is_marked(cluster, change_index):
    """N448: the sampling interval falls from 1,000 to 100 at `change_index`, and is announced every 10 minutes."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index in range(MESSAGE_COUNT):
        interval = 1000 if index < change_index else 100
        if index % OPTIONS_PERIOD == 0:
            messages += encode_options(exporter, index, interval)
        for part in range(1000 // interval):
            messages += encode_messages(exporter, [index], first_key=part << 16)
    cluster.export_datagrams(messages)
    assert_measured_intervals_exact(cluster, 1000 * INTERVAL_BYTES)


@pytest.mark.parametrize("later_interface", [12, 11], ids=["rerouted", "control"])
def test_rerouted_running_total_counts_once(cluster, later_interface):
    """N459: a flow keeps its id and start, and its ingress interface is `later_interface` after minute 30."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for minute in range(1, 61):
        end = START + 60 * minute
        fields = [*build_key_fields(build_key(0)), *build_time_fields(START, end), (136, 1, 2), (148, 8, 77)]
        fields += [(85, 8, 120_000 * minute), (86, 8, 100 * minute), (10, 4, 11 if minute <= 30 else later_interface)]
        messages.append(exporter.encode_records(fields, export_time=end + 1))
    cluster.export_datagrams(messages)
    cluster.publish_hours()
    assert_exact(cluster, 7_200_000)


@pytest.mark.parametrize("suffix", ["", ".json"], ids=["no-suffix", "control"])
def test_empty_file_of_alphabetic_series_is_marked(cluster, suffix):
    """N398: the file names differ in letters. Each file has 2 minutes, and that of minute 26 is empty."""
    cluster.start_nodes()
    paths = []
    for file_index in range(30):
        rows = [build_row(12 * file_index + offset, 1000, False) for offset in range(12)]
        name = f"nfcapd.{ascii_lowercase[file_index // 26]}{ascii_lowercase[file_index % 26]}{suffix}"
        paths.append(cluster.add_watched_file(name, b"" if file_index == 13 else encode_nfdump(rows), age=7200))
    tap = cluster.start_tap("--watch", "watched", "--time-zone", "UTC")
    cluster.wait_until(lambda: not any(path.exists() for path in paths), "all files to be moved")
    tap.stop_process()
    assert_measured_intervals_exact(cluster, 30_000)


@pytest.mark.parametrize("file_format", ["csv", "json"], ids=["csv", "control"])
def test_unscaled_rows_after_nfcapd_restart_are_marked(cluster, file_format):
    """N440: rows 121 to 179 lack the sampling factor of 1,000. Only the JSON format has the `sampled` column."""
    cluster.start_nodes()
    rows, lines = [], ["ts,te,td,sa,da,sp,dp,pr,ipkt,ibyt"]
    for index in range(MESSAGE_COUNT):
        factor, start = 1 if 121 <= index < 180 else 1000, START + index * MESSAGE_PERIOD
        rows.append(build_row(index, 1000 * factor, factor > 1))
        times = ",".join(format_time(time)[:-1].replace("T", " ") for time in (start, start + 1))
        lines.append(f"{times},1.000,{CLIENT},{SERVER},{1024 + index},443,TCP,{factor},{1000 * factor}")
    content = encode_nfdump(rows) if file_format == "json" else "\n".join([*lines, ""]).encode()
    cluster.send_file(f"flows.{file_format}", content, "--time-zone", "UTC")
    assert_measured_intervals_exact(cluster, 30_000_000)


@pytest.mark.parametrize("first_scaled_index", [420, 300], ids=["over-one-hour", "control"])
def test_unscaled_backfill_is_marked(cluster, first_scaled_index):
    """N612: the scaled rows begin at minute 70, or 50 in `control`. The unscaled rows before them are sent last."""
    cluster.start_nodes()
    scaled_rows = [build_row(index, 1_000_000, True) for index in range(first_scaled_index, 480)]
    cluster.send_file("1.json", encode_nfdump(scaled_rows), "--time-zone", "UTC")
    unscaled_rows = [build_row(index, 1000, False) for index in range(first_scaled_index)]
    cluster.send_file("0.json", encode_nfdump(unscaled_rows), "--time-zone", "UTC")
    assert_measured_intervals_exact(cluster, 30_000_000)
