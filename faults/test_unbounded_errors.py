"""Input whose error has no bound makes its intervals partial, and its healthy counterpart does not."""

import time

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import (
    BOOT_TIME,
    DAY,
    HOUR,
    INTERVAL,
    REQUEST,
    START,
    Exporter,
    Field,
    build_flow,
    build_key,
    build_key_fields,
    build_nfdump_row,
    build_rate_records,
    build_record,
    build_time_fields,
    build_uptime_fields,
    encode_csv,
    encode_nfdump,
)

START_TIMES = range(START + 10, START + HOUR, INTERVAL)
INBOUND_FIELDS: list[Field] = [(10, 4, 11), (14, 4, 1)]
REVERSE_ENTERPRISE = 29305
NTP_EPOCH_OFFSET = 2_208_988_800


def send_records(cluster: Cluster, records: list[list[list[Field]]], *options: object) -> None:
    """`records` has the records of each of START_TIMES. The index of a record in its list selects its template."""
    cluster.start_nodes()
    exporter = Exporter()
    messages = [
        exporter.encode_records(record, template_id=256 + index, export_time=start + 20)
        for start, interval_records in zip(START_TIMES, records, strict=True)
        for index, record in enumerate(interval_records)
    ]
    cluster.send_file("flows.ipfix", b"".join(messages), *options)
    cluster.publish_hours()


def count_partial_samples(cluster: Cluster) -> int:
    return int(cluster.get_statement()["range"]["partial_sample_count"])


@pytest.mark.parametrize("side", [0, 1], ids=["ingress", "egress"])
@pytest.mark.parametrize(
    ("length", "index", "is_unknown"),
    [(4, 65_535, False), (2, 255, False), (1, 255, True), (2, 65_535, True), (4, 2**32 - 1, True)],
    ids=["control", "control-255", "1-byte", "2-bytes", "4-bytes"],
)
@pytest.mark.parametrize("link", ["a", "b"])
def test_index_with_all_bits_set_is_unknown(
    cluster: Cluster, link: str, length: int, index: int, is_unknown: bool, side: int
) -> None:
    """V8: interface 11 is `link`. A second record is between interface 1 and `index`."""
    cluster.start_nodes("a", "b")
    exporter = Exporter()
    other_path = [index, 1] if side == 0 else [1, index]
    datagrams = [
        exporter.encode_records(
            *(
                [*build_flow(1000, build_key(path[0] % 1000), start), (10, length, path[0]), (14, length, path[1])]
                for path in ([11, 1], other_path)
            ),
            export_time=start + 20,
        )
        for start in START_TIMES
    ]
    other_link = "b" if link == "a" else "a"
    cluster.export_datagrams(datagrams, "--interface", f"11={link}", "--interface", f"12={other_link}")
    cluster.publish_hours()
    assert cluster.is_complete(link) != is_unknown


@pytest.mark.parametrize("index", [2, 65_535, 2**32 - 1], ids=["control", "16-bit", "32-bit"])
def test_unknown_index_through_nfdump_is_reported(cluster: Cluster, index: int) -> None:
    cluster.start_nodes()
    rows = [
        build_nfdump_row(start, start + 1, 1000, build_key(ingress), input_snmp=ingress, output_snmp=egress)
        for start in START_TIMES
        for ingress, egress in [(11, 1), (1, index)]
    ]
    cluster.send_file("flows.json", encode_nfdump(rows), "--interface", 11, "--time-zone", "UTC")
    cluster.publish_hours()
    assert cluster.is_complete() == (index == 2)


def test_logical_interface_precedes_physical_one(cluster: Cluster) -> None:
    """V13: the physical elements come first, and name the link's interface for traffic that is not on it."""
    paths = [[(252, 4, 11), (253, 4, 1), (10, 4, logical), (14, 4, 1)] for logical in (11, 12)]
    records = [
        [[*build_flow(1000, build_key(index), start), *path] for index, path in enumerate(paths)]
        for start in START_TIMES
    ]
    send_records(cluster, records, "--interface", 11)
    assert (cluster.get_total_bytes(), cluster.is_complete()) == (12_000, True)


@pytest.mark.parametrize("has_key", [False, True], ids=["frame-template", "flow-template"])
@pytest.mark.parametrize(
    ("ether_type", "may_have_ip"),
    [(0x88CC, False), (0x8809, False), (38, False), (0x8847, True), (0, True)],
    ids=["lldp", "lacp", "stp", "mpls", "unknown"],
)
def test_only_frames_without_ip_are_left_out(
    cluster: Cluster, ether_type: int, may_have_ip: bool, has_key: bool
) -> None:
    """V14: with `has_key`, the switch has one template for all frames, and fills in zeros."""
    key: list[Field] = [(8, 4, 0), (12, 4, 0), (4, 1, 0)] * has_key
    records = [
        [build_flow(1000, REQUEST, start), [*key, (256, 2, ether_type), (1, 8, 60), *build_time_fields(start, start)]]
        for start in START_TIMES
    ]
    send_records(cluster, records)
    expected = (12_000 + 720 * (may_have_ip and has_key), has_key or not may_have_ip)
    assert (cluster.get_total_bytes(), cluster.is_complete()) == expected


@pytest.mark.parametrize(
    "encoding", ["seconds", "microseconds", "nanoseconds", "delta", "uptime", "duration", "start-and-duration", "end"]
)
def test_reply_has_its_own_times_in_each_encoding(cluster: Cluster, encoding: str) -> None:
    """V11: the request takes 1 s, and the reply has 8 Mbit/s for 10 minutes."""
    cluster.start_nodes()
    end, export_time = START + 600, START + 610
    ntp_times = [time + NTP_EPOCH_OFFSET << 32 for time in (START, end)]
    times: list[Field] = {
        "seconds": [(150, 4, START), (151, 4, end)],
        "microseconds": [(154, 8, ntp_times[0]), (155, 8, ntp_times[1])],
        "nanoseconds": [(156, 8, ntp_times[0]), (157, 8, ntp_times[1])],
        "delta": [(158, 4, 610 * 10**6), (159, 4, 10 * 10**6)],
        "uptime": build_uptime_fields(START, end),
        "duration": [(161, 4, 600_000)],
        "start-and-duration": [(152, 8, START * 1000), (162, 4, 600 * 10**6)],
        "end": [(153, 8, end * 1000)],
    }[encoding]
    reply = [(1, 8, 600_000_000), (2, 8, 400_000), *times]
    reverse_fields = [((REVERSE_ENTERPRISE, element), length, value) for element, length, value in reply]
    record = [*build_flow(1000, REQUEST, START, 1), (160, 8, BOOT_TIME * 1000), *reverse_fields, *INBOUND_FIELDS]
    cluster.send_file("flows.ipfix", Exporter().encode_records(record, export_time=export_time), "--interface", 11)
    cluster.publish_hours()
    assert cluster.get_billable_rate(end=end) == 8_000_000


@pytest.mark.parametrize("route", ["csv", "ipfix", "sampled", "payload"])
@pytest.mark.parametrize("byte_count", [120, 119, 0], ids=["control", "119", "0"])
def test_bytes_below_ip_header_size_are_partial(cluster: Cluster, byte_count: int, route: str) -> None:
    """V4: the second interval has a record of 6 packets. A payload counter (231) has no lower bound."""
    byte_counts = [byte_count if start == START_TIMES[1] else 1000 for start in START_TIMES]
    if route == "csv":
        cluster.start_nodes()
        rows = [build_record(start, count, packets=6) for start, count in zip(START_TIMES, byte_counts, strict=True)]
        cluster.send_file("flows.csv", encode_csv(rows))
        cluster.publish_hours()
    else:
        element = 231 if route == "payload" else 1
        records = [
            [[*build_key_fields(), *build_time_fields(start, start + 1), (element, 8, count), (2, 8, 6)]]
            for start, count in zip(START_TIMES, byte_counts, strict=True)
        ]
        send_records(cluster, records, *["--sampling-interval", 100] * (route == "sampled"))
    assert count_partial_samples(cluster) == (byte_count < 120 and route != "payload")


def test_traffic_above_capacity_is_partial_until_capacity_is_corrected(cluster: Cluster) -> None:
    """V20: the third interval has 101 Mbit/s, and the others 100."""
    cluster.start_nodes()
    cluster.run_command("links", "set-capacity", "100M", "a")
    cluster.send_file("flows.csv", encode_csv(build_rate_records(START, [100, 100, 101, *[100] * 9], direction="in")))
    cluster.publish_hours()
    assert count_partial_samples(cluster) == 1
    cluster.run_command("links", "set-capacity", "1G", "a", "--from", START)
    assert cluster.is_complete()


@pytest.mark.parametrize("has_times", [True, False], ids=["control", "no-times"])
def test_records_without_times_are_partial(cluster: Cluster, has_times: bool) -> None:
    """M10."""
    records = [
        [[*build_key_fields(), *build_time_fields(start, start + 1) * has_times, (1, 8, 1000)]] for start in START_TIMES
    ]
    send_records(cluster, records)
    assert (cluster.get_total_bytes(), count_partial_samples(cluster)) == (12_000, 0 if has_times else 12)


@pytest.mark.parametrize("days_ahead", [0, 2, 400], ids=["control", "2-days", "400-days"])
def test_live_records_over_a_day_ahead_are_rejected_with_mark(cluster: Cluster, days_ahead: int) -> None:
    """N416: the whole clock of the second router is ahead."""
    cluster.start_nodes()
    tap = cluster.start_listener(max_delay=120)
    now = int(time.time())
    for domain, router_time in [(1, now), (2, now + days_ahead * DAY)]:
        record = build_flow(1000, build_key(domain), router_time, 0)
        datagram = Exporter(domain=domain).encode_records(record, export_time=router_time)
        send_datagrams(cluster.open_sender(), [datagram], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.run_command("tap", "--name", "a", "--allow-future", "--until", now + 2 * HOUR)
    cluster.wait_until_published()

    start = now // INTERVAL * INTERVAL
    assert cluster.is_complete(start=start, end=start + INTERVAL) == (days_ahead == 0)
    assert cluster.get_defects().get("rejected_records", 0) == (days_ahead > 0)
