"""Input whose error is too small for any score is partial, and exact once its exporter is declared."""

from collections import Counter

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import START, Exporter, Field, Key, build_flow, build_key, build_nfdump_row, encode_nfdump
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_exact_and_complete,
    assert_measured_intervals_exact,
    encode_messages,
    list_samples,
)
from test_cross_pair_flows import EGRESS, INGRESS, START_TIMES, build_path, build_two_way_flow

IPV6_KEY = Key("2001:db8::1", "64:ff9b::c633:6401")


def build_short_pause(index: int, start: int) -> list[list[Field]]:
    """L2, N216: the meter that reports first lacks one message, and the last three."""
    points = [INGRESS] * (index not in (100, 357, 358, 359)) + [EGRESS]
    return [build_flow(10_000, build_key(index), start, 5) + build_path(5, 11, point) for point in points]


def build_other_path(index: int, start: int) -> list[list[Field]]:
    """N449: the egress meter states another input interface, and sees the addresses after NAT."""
    return [
        build_flow(10_000, build_key(index), start, 5) + build_path(5, 11, INGRESS),
        build_flow(10_000, Key("203.0.113.1", src_port=1024 + index), start, 5) + build_path(6, 11, EGRESS),
    ]


def build_rare_translation(index: int, start: int) -> list[list[Field]]:
    """N187: one pair of interfaces forwards IPv6, and translates one flow in 30."""
    egress_key = build_key(index) if index % 30 == 15 else IPV6_KEY._replace(src_port=1024 + index)
    return [
        build_flow(10_000, IPV6_KEY._replace(src_port=1024 + index), start, 5) + build_path(5, 11, INGRESS),
        build_flow(10_000, egress_key, start, 5) + build_path(5, 11, EGRESS),
    ]


def build_rare_copy(index: int, start: int) -> list[list[Field]]:
    """N351: the ingress meter has one flow in 30, and states another input interface."""
    paths = [build_path(0, 11, EGRESS)] + [build_path(5, 11, INGRESS)] * (index % 30 == 15)
    return [build_flow(10_000, build_key(index), start, 5) + path for path in paths]


def build_rare_two_way_copy(index: int, start: int) -> list[list[Field]]:
    """N595: the two-way meter of the other interface has one connection in 30, after NAT."""
    outside_key = Key("203.0.113.1", src_port=1024 + index).swap_endpoints()
    inside = build_two_way_flow(build_key(index), start, (1000, 9000), build_path(5, 11, INGRESS))
    outside = build_two_way_flow(outside_key, start, (9000, 1000), build_path(11, 5, INGRESS))
    return [inside] + [outside] * (index % 30 == 15)


@pytest.mark.parametrize("is_declared", [False, True], ids=["no-profile", "profile"])
@pytest.mark.parametrize(
    ("build_flows", "profile"),
    [
        pytest.param(build_short_pause, {"meter": "egress"}, id="short-pause"),
        pytest.param(build_other_path, {"meter": "egress"}, id="other-path"),
        pytest.param(build_rare_translation, {"meter": "egress"}, id="rare-translation"),
        pytest.param(build_rare_copy, {"meter": "egress"}, id="rare-copy"),
        pytest.param(build_rare_two_way_copy, {"meter_out": "ingress", "meter_in": "egress"}, id="rare-two-way-copy"),
    ],
)
def test_few_records_of_second_meter_are_exact_or_marked(cluster: Cluster, build_flows, profile, is_declared) -> None:
    cluster.start_nodes()
    if is_declared:
        cluster.declare_exporter(**profile)
    exporter = Exporter()
    messages = [
        exporter.encode_records(flow, template_id=256 + (flow[0][1] == 16), export_time=start + 6)
        for index, start in enumerate(START_TIMES)
        for flow in build_flows(index, start)
    ]
    cluster.export_datagrams(messages, "--interface", 11)
    if is_declared:
        assert_exact_and_complete(cluster, 300_000)
    else:
        assert_measured_intervals_exact(cluster, 300_000)
        assert cluster.list_unproven("meter")


def test_late_nfdump_file_with_first_minutes_of_flows_is_exact_or_marked(cluster: Cluster) -> None:
    """N253, N393: the rows repeat their start at minute 2. Those up to minute 6 have a burst, and are sent last."""
    cluster.start_nodes()
    minute_bytes = {minute: 50_000 if minute < 6 else 1000 for minute in range(2, 60)}
    for index, minutes in enumerate([range(6, 60), range(2, 6)]):
        rows = [
            build_nfdump_row(START + 120, START + 60 * (minute + 1), minute_bytes[minute], build_key(key_index))
            for minute in minutes
            for key_index in range(6)
        ]
        cluster.send_file(f"flows-{index}", encode_nfdump(rows), "--time-zone", "UTC")
    expected_bytes = Counter[int]()
    for minute, byte_count in minute_bytes.items():
        expected_bytes[minute - minute % 5] += 6 * byte_count
    assert_measured_intervals_exact(cluster, expected_bytes)
    assert list_samples(cluster)[-1][1] == "measured"


def test_late_file_before_many_rate_changes_is_exact_or_marked(cluster: Cluster) -> None:
    """N128: file 1 announces no rate, and is sent after 20 changes. The exporter state lists only the last 16."""
    cluster.start_nodes()
    exporter, files = Exporter(), []
    for file_index, interval in enumerate([100] * 3 + [10, 1000] * 10):
        messages = []
        for start in range(START + 600 * file_index, START + 600 * (file_index + 1), 30):
            if file_index != 1:
                options = [(149, 4, 1), (34, 4, interval)]
                messages.append(exporter.encode_records(options, template_id=300, scope_count=1, export_time=start))
            flow = build_flow(100_000 // interval, build_key(start - START), start, 1)
            messages.append(exporter.encode_records(flow, export_time=start + 2))
        files.append(cluster.write_file(f"{file_index}.ipfix", b"".join(messages)))
    cluster.run_tap(files[0], *files[2:])
    cluster.run_tap(files[1])
    assert_measured_intervals_exact(cluster, 1_000_000)
    assert list_samples(cluster)[0][1] == "measured"


def test_gap_after_undecodable_first_messages_is_marked(cluster: Cluster) -> None:
    """The second router's messages lack their template until minute 5, and are then lost until minute 30."""
    cluster.start_nodes()
    messages = encode_messages(Exporter(domain=2, sequence=9000), template_indexes=[180], first_key=1 << 16)
    tap = cluster.start_listener("--template-timeout", "3s")
    sender = cluster.open_sender("127.0.0.2")
    send_datagrams(sender, messages[:30], tap)
    cluster.wait_until(lambda: cluster.get_defects().get("undecodable_sets") == 30, "the template timeout")
    send_datagrams(cluster.open_sender(), encode_messages(Exporter()), tap)
    send_datagrams(sender, messages[180:], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)
    assert list_samples(cluster)[-1][1] == "measured"


def test_gap_marks_announced_active_timeout(cluster: Cluster) -> None:
    """The only record that lasts for the timeout of 10 minutes is in the lost message."""
    cluster.start_nodes()
    exporter = Exporter()
    messages = [exporter.encode_records([(149, 4, 1), (36, 2, 600)], template_id=300, scope_count=1, export_time=START)]
    messages += encode_messages(exporter, range(180))
    exporter.encode_records(build_flow(2000, start=START + 1200, duration=600), export_time=START + 1801)
    cluster.send_file("flows.ipfix", b"".join(messages + encode_messages(exporter, range(180, MESSAGE_COUNT))))
    cluster.publish_hours()
    assert [minute for minute, coverage, _ in list_samples(cluster) if coverage == "partial"] == [15, 20, 25, 30]
