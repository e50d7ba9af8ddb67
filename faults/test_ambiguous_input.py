"""Input with several readings is partial until a profile settles it, and input with one reading needs no profile.

The cases that declared-cases.tsv lists run both with and without their profile.
"""

import random
import time
from collections.abc import Sequence

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import (
    HOUR,
    START,
    Exporter,
    Field,
    Key,
    build_flow,
    build_key,
    build_nfdump_row,
    encode_nfdump,
)
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_exact_and_complete,
    build_flows,
    encode_messages,
    get_export_time,
    list_samples,
)

INGRESS, EGRESS = 0, 1
ROUTES = pytest.mark.parametrize("route", ["file", "udp", "nfdump", "nfdump-pipe"])
# (start, end, bytes, key)
Flow = tuple[float, float, int, Key]


def send_flows(
    cluster: Cluster, route: str, flows: list[Flow], domain_count: int = 1, fields: Sequence[Field] = ()
) -> None:
    """Sends each of `flows` at its end. Consecutive ones are in different domains, if there are several."""
    cluster.start_nodes()
    if route.startswith("nfdump"):
        content = encode_nfdump([build_nfdump_row(int(start), int(end), *rest) for start, end, *rest in flows])
        if route == "nfdump":
            cluster.send_file("flows.json", content, "--time-zone", "UTC")
        else:
            cluster.run_tap("--stdin", "--time-zone", "UTC", "--until", START + 2 * HOUR, stdin=content.decode())
        return
    exporters = [Exporter(domain=domain + 1) for domain in range(domain_count)]
    messages = [
        exporters[index % domain_count].encode_records(
            [*build_flow(byte_count, key, start, end - start), *fields], export_time=int(end) + 1
        )
        for index, (start, end, byte_count, key) in enumerate(flows)
    ]
    if route == "udp":
        cluster.export_datagrams(messages)
    else:
        cluster.send_file("flows.ipfix", b"".join(messages))


def list_partial_minutes(cluster: Cluster) -> list[int]:
    cluster.publish_hours()
    return [minute for minute, coverage, _ in list_samples(cluster) if coverage != "measured"]


def build_metered_flows(index: int, point: int, output_index: int = 5, first_key: int = 0) -> list[list[Field]]:
    return build_flows(index, (10, 4, 11), (14, 4, output_index), (61, 1, point), first_key=first_key)


def export_messages(cluster: Cluster, records_by_message: list[list[list[Field]]]) -> None:
    exporter = Exporter()
    messages = (
        exporter.encode_records(*records, export_time=get_export_time(index))
        for index, records in enumerate(records_by_message)
    )
    cluster.export_datagrams(messages, "--interface", 11)


@pytest.mark.parametrize("complete_point", [INGRESS, EGRESS], ids=["ingress", "egress"])
def test_declared_meter_counts_although_a_partial_one_reports_first(cluster: Cluster, complete_point: int) -> None:
    cluster.start_nodes()
    export_messages(
        cluster,
        [
            build_metered_flows(index, 1 - complete_point)[:1] + build_metered_flows(index, complete_point)
            for index in range(MESSAGE_COUNT)
        ],
    )
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("output_index", [5, 6], ids=["same-pair", "other-pair"])
def test_meters_of_different_packets_both_count(cluster: Cluster, output_index: int) -> None:
    cluster.start_nodes()
    export_messages(
        cluster,
        [
            build_metered_flows(index, INGRESS) + build_metered_flows(index, EGRESS, output_index, 1 << 16)
            for index in range(MESSAGE_COUNT)
        ],
    )
    assert_exact_and_complete(cluster, 2 * INTERVAL_BYTES)


def test_declared_change_of_meter_is_exact(cluster: Cluster) -> None:
    """The egress meter is added in minute 20, and the ingress meter is removed in minute 40."""
    cluster.start_nodes()
    export_messages(
        cluster,
        [
            build_metered_flows(index, INGRESS) * (index < 240) + build_metered_flows(index, EGRESS) * (index >= 120)
            for index in range(MESSAGE_COUNT)
        ],
    )
    assert_exact_and_complete(cluster)


def test_only_the_time_of_two_meters_is_partial_and_only_a_fitting_profile_lifts_it(cluster: Cluster) -> None:
    """The ingress meter is counted. The egress meter reports from minute 20 to 30."""
    cluster.start_nodes()
    export_messages(
        cluster,
        [
            build_metered_flows(index, INGRESS) + build_metered_flows(index, EGRESS) * (120 <= index < 180)
            for index in range(MESSAGE_COUNT)
        ],
    )
    assert list_partial_minutes(cluster) == [20, 25]
    for meter, expected_minutes in [("egress", [20, 25]), ("ingress", []), ("both", [20, 25]), ("either", [])]:
        cluster.declare_exporter(meter=meter)
        assert list_partial_minutes(cluster) == expected_minutes, meter


def test_one_meter_for_each_direction_needs_no_profile(cluster: Cluster) -> None:
    cluster.start_nodes()
    outbound_fields: list[Field] = [(10, 4, 5), (14, 4, 11), (61, 1, EGRESS)]
    export_messages(
        cluster,
        [
            build_metered_flows(index, INGRESS) + build_flows(index, *outbound_fields, first_key=1 << 16)
            for index in range(MESSAGE_COUNT)
        ],
    )
    assert_exact_and_complete(cluster, 2 * INTERVAL_BYTES)


@ROUTES
def test_equal_records_count_twice_if_they_are_declared_distinct(cluster: Cluster, route: str) -> None:
    """V18: no record states its metering point. The second of each pair is 2 ms later, and in another domain."""
    flows = [
        (start + offset, start + offset + 5, 30_000, build_key(start - START))
        for start in range(START, START + HOUR, 10)
        for offset in (0, 0.002)
    ]
    send_flows(cluster, route, flows, domain_count=2)
    assert_exact_and_complete(cluster, 60 * 30_000)


def build_sampled_flows(sampler_count: int) -> list[Flow]:
    """Each sampler selects its own packets of a 20 s flow, so its record has other times and bytes."""
    generator = random.Random(1)
    return [
        (start + generator.random(), start + 19 + generator.random(), generator.randrange(24_000, 36_000), key)
        for start in range(START, START + HOUR, 20)
        for key in [build_key(start - START)] * sampler_count
    ]


def build_packet_flows(copy_counts: list[int]) -> list[Flow]:
    """Returns records of one packet, 2 ms apart. The flows take their number of records from `copy_counts` in turn."""
    return [
        (start + 0.002 * offset, start + 0.002 * offset, 100, build_key(index))
        for index, start in enumerate(range(START, START + HOUR, 10))
        for offset in range(copy_counts[index % len(copy_counts)])
    ]


@pytest.mark.parametrize("route", ["file", "udp"])
@pytest.mark.parametrize("kind", ["sampled", "single-packet", "sampled-single-packet"])
def test_inexact_copies_count_twice_if_they_are_declared_distinct(cluster: Cluster, kind: str, route: str) -> None:
    """V18: like the test above, with copies whose equality alone would prove nothing."""
    flows = build_sampled_flows(2) if kind == "sampled" else build_packet_flows([2])
    interval = 1 if kind == "single-packet" else 100
    send_flows(cluster, route, flows, domain_count=2, fields=[(34, 4, interval)])
    assert (list_partial_minutes(cluster), cluster.get_total_bytes()) == ([], interval * sum(flow[2] for flow in flows))


@pytest.mark.parametrize("kind", ["one-sampler", "consecutive-records", "unequal-rates", "packet-bursts"])
def test_sampled_records_of_one_meter_need_no_profile(cluster: Cluster, kind: str) -> None:
    flows = build_sampled_flows(1)
    if kind == "consecutive-records":
        flows = [(start, end, byte_count, build_key(0)) for start, end, byte_count, _ in flows]
    elif kind == "unequal-rates":
        flows += [(start + 1, end - 1, 3000, key) for start, end, _, key in flows]
        flows.sort(key=lambda flow: flow[1])
    elif kind == "packet-bursts":
        flows = build_packet_flows([1, 2, 1, 3, 1, 1, 2, 4])
    send_flows(cluster, "file", flows, fields=[(34, 4, 100)])
    assert list_partial_minutes(cluster) == []


@pytest.mark.parametrize("route", ["file", "udp"])
def test_equal_records_of_a_busy_key_need_no_profile(cluster: Cluster, route: str) -> None:
    """A tunnel's key has 40 short records per second, with so few sizes that many are equal."""
    generator = random.Random(1)
    starts = [start for start in range(START + 600, START + 630) for _ in range(40)]
    flows = [(start, start + 1, 100 * generator.randint(1, 200), build_key(0)) for start in starts]
    flows += [(start, start + 5, 3000, build_key(start - START + 1)) for start in range(START, START + HOUR, 10)]
    send_flows(cluster, route, sorted(flows, key=lambda flow: flow[1]))
    assert (list_partial_minutes(cluster), cluster.get_total_bytes()) == ([], sum(flow[2] for flow in flows))


def test_rare_equal_records_need_no_profile(cluster: Cluster) -> None:
    """One flow in 120 is there twice, as for two types of service."""
    flows = [(start, start + 5, 3000, build_key(start - START)) for start in range(START, START + HOUR, 10)]
    send_flows(cluster, "file", sorted(flows + flows[60::120]))
    assert list_partial_minutes(cluster) == []


@ROUTES
@pytest.mark.parametrize("record_count", [60, 6], ids=["1-minute", "10-minutes"])
def test_declared_totals_in_element_1_count_once(cluster: Cluster, record_count: int, route: str) -> None:
    """V17 and V5: one flow has 1,000 bytes per second."""
    durations = range(HOUR // record_count, HOUR + 1, HOUR // record_count)
    send_flows(cluster, route, [(START, START + duration, 1000 * duration, build_key(0)) for duration in durations])
    assert_exact_and_complete(cluster, 300_000)


@pytest.mark.parametrize("route", ["file", "nfdump"])
def test_growing_deltas_count_in_full(cluster: Cluster, route: str) -> None:
    send_flows(cluster, route, [(START, START + 60 * minute, 1000 * minute, build_key(0)) for minute in range(1, 61)])
    assert (list_partial_minutes(cluster), cluster.get_total_bytes()) == ([], 1_830_000)


@ROUTES
def test_varying_deltas_with_repeated_starts_need_no_profile(cluster: Cluster, route: str) -> None:
    """The first three deltas of each flow grow."""
    generator = random.Random(1)
    flows = [
        (START, START + 60 * minute, 1000 * minute if minute < 4 else generator.randrange(1, 9000), build_key(index))
        for minute in range(1, 61)
        for index in range(4)
    ]
    send_flows(cluster, route, flows)
    assert (list_partial_minutes(cluster), cluster.get_total_bytes()) == ([], sum(flow[2] for flow in flows))


@pytest.mark.parametrize("route", ["file", "udp", "nfdump"])
def test_first_delta_of_old_flow_has_its_own_time(cluster: Cluster, route: str) -> None:
    """The flow has begun 20 minutes before its first delta that is sent, which is that of minute 0."""
    send_flows(cluster, route, [(START - 1140, START + 60 * minute, 60_000, build_key(0)) for minute in range(1, 61)])
    assert_exact_and_complete(cluster, 300_000)


@pytest.mark.parametrize("fields", [[(48, 1, 7)], [(304, 2, 6)]], ids=["unknown-sampler", "hash-selection"])
def test_declared_interval_replaces_unknown_one(cluster: Cluster, fields: list[Field]) -> None:
    """V19: the exporter selects 1 packet in 100."""
    cluster.start_nodes()
    exporter = Exporter()
    messages = []
    if fields[0][0] == 304:
        options = [(149, 4, 1), *fields, (305, 4, 1), (306, 4, 0)]
        messages, fields = [exporter.encode_records(options, template_id=300, scope_count=1, export_time=START)], []
    cluster.export_datagrams(messages + encode_messages(exporter, fields=fields))
    assert_exact_and_complete(cluster, 100 * INTERVAL_BYTES)


def test_corrected_interval_marks_the_records_of_the_earlier_declaration(cluster: Cluster) -> None:
    cluster.start_nodes()
    cluster.declare_exporter(sampling_interval=10)
    cluster.export_datagrams(encode_messages(Exporter()))
    assert_exact_and_complete(cluster, 10 * INTERVAL_BYTES)
    cluster.declare_exporter(start=START + HOUR // 2, sampling_interval=100)
    assert list_partial_minutes(cluster) == list(range(30, 60, 5))


@pytest.mark.parametrize("is_name_sent", [True, False], ids=["late-name", "no-name"])
def test_records_wait_for_the_name_of_their_application(cluster: Cluster, is_name_sent: bool) -> None:
    """K15: the table of applications comes 12 s after its template and the records, or lacks their id."""
    cluster.start_nodes()
    exporter, sender, tap = Exporter(), cluster.open_sender(), cluster.start_listener("--template-timeout", "20s")
    table: list[Field] = [(95, 4, 7 if is_name_sent else 8), (96, 16, b"bittorrent")]
    halves = [[*build_flow(500, key), (95, 4, 7)] for key in (build_key(0), build_key(0).swap_endpoints())]
    template_message = exporter.encode_sets(exporter.build_template_set(300, table, scope_count=1))
    send_datagrams(sender, [template_message, exporter.encode_records(*halves)], tap)
    time.sleep(12)
    send_datagrams(sender, [exporter.encode_records(table, template_id=300, scope_count=1)], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert cluster.get_label_bytes() == {"file-sharing" if is_name_sent else "other": 1000}
    assert cluster.has_diagnostic("application table") != is_name_sent
