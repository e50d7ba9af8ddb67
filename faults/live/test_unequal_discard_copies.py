"""Discarded packets that both meters report count once, also if their records differ."""

import os
from pathlib import Path

import pytest

from cluster_driver import send_datagrams
from flow_encoding import HOUR, START, Exporter, build_flow, build_key
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact, list_samples
from test_cross_pair_flows import EGRESS, INGRESS, START_TIMES, build_path
from test_discards_at_both_points import DISCARDED, FORWARDED


def build_metered_flow(index, byte_count, start, duration, point, status):
    flow = build_flow(byte_count, build_key(index), start, duration)
    return [*flow, *build_path(11, 5, point), (89, 1, status)]


def build_forwarded_flows(index, start):
    """The egress record is the first, so the link counts that meter."""
    return [build_metered_flow(index, 10_000, start, 5, point, FORWARDED) for point in (EGRESS, INGRESS)]


@pytest.mark.parametrize("case", ["control", "unequal-timeouts"])
def test_discards_count_once_with_unequal_timeouts(cluster, case):
    """In each interval, two bursts of one flow are discarded 20 s apart. The egress meter has a record for each."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    # The bytes, the offset of the start and the duration.
    bursts = [(30_000, -21, 1), (30_000, -1, 1)]
    records = {INGRESS: bursts if case == "control" else [(60_000, -21, 21)], EGRESS: bursts}
    for index, start in enumerate(START_TIMES):
        flows = build_forwarded_flows(index, start)
        if index % 30 == 15:
            flows += [
                build_metered_flow(1000 + index, byte_count, start + offset, duration, point, DISCARDED)
                for point in (EGRESS, INGRESS)
                for byte_count, offset, duration in records[point]
            ]
        messages.append(exporter.encode_records(*flows, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_exact_and_complete(cluster, 360_000)


@pytest.mark.parametrize("lag_count", [0, 4], ids=["control", "lagging-egress-meter"])
def test_discards_count_once_after_start_within_export(cluster, lag_count):
    """Every 10 s, an input filter discards one flow, and an output queue 20, which both meters report. The egress
    meter exports `lag_count` messages later. The tap starts 15 minutes before the hour."""
    cluster.start_nodes()
    exporter, messages = Exporter(sequence=5000), []
    for index, start in enumerate(range(START - 900, START + HOUR + 60, 10), 10):
        flows = [
            *build_forwarded_flows(index, start),
            build_metered_flow(1000 + index, 500, start, 5, INGRESS, DISCARDED),
        ]
        flows += [
            build_metered_flow(2000 + 20 * (index - lag) + offset, 1500, start - 10 * lag, 5, point, DISCARDED)
            for point, lag in ((INGRESS, 0), (EGRESS, lag_count))
            for offset in range(20)
        ]
        messages.append(exporter.encode_records(*flows, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_exact_and_complete(cluster, 30 * 40_500)


@pytest.mark.parametrize("delay", [2, 0.2], ids=["control", "within-500-ms"])
def test_packets_of_one_server_to_two_clients_are_no_copies(cluster, delay):
    """An input policer and an output queue discard single packets of distinct connections. The first two come from
    one server, `delay` seconds apart."""
    cluster.start_nodes()
    exporter, messages = Exporter(), []
    for index, start in enumerate(START_TIMES):
        flows = build_forwarded_flows(index, start)
        for point in (INGRESS, EGRESS):
            server = f"198.51.100.{1 + (index + 100 * point * bool(index)) % 250}"
            key = build_key(1000 + 2 * index + point)._replace(dst_ip=server).swap_endpoints()
            flows.append(
                [*build_flow(1500, key, start + delay * point, 0), *build_path(11, 5, point), (89, 1, DISCARDED)]
            )
        messages.append(exporter.encode_records(*flows, export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    assert_exact_and_complete(cluster, 30 * 13_000)


@pytest.mark.parametrize("variable", ["SPLITPATH_BINARY", "SPLITPATH_0_3_BINARY"], ids=["control", "upgrade"])
def test_discards_count_once_across_upgrade(cluster, variable):
    """The program in `variable` receives the first 23 minutes. The ingress meter exports each discard 20 s later."""
    if variable not in os.environ:
        pytest.skip(f"{variable} is not set")
    exporter, messages, sender = Exporter(), [], cluster.open_sender()
    for index, start in enumerate(range(START, START + HOUR + 20, 10)):
        discards = [
            build_metered_flow(1000 + index - lag, 1500, start - 10 * lag, 3, point, DISCARDED)
            for point, lag in ((EGRESS, 0), (INGRESS, 2))
            if index >= lag
        ]
        messages.append(exporter.encode_records(*build_forwarded_flows(index, start), *discards, export_time=start + 6))
    for binary, datagrams in [
        (str(Path(os.environ[variable]).resolve()), messages[:138]),
        (cluster.binary, messages[138:]),
    ]:
        cluster.stop_nodes()
        cluster.binary = binary
        cluster.start_nodes()
        tap = cluster.start_listener("--interface", 11)
        send_datagrams(sender, datagrams, tap)
        cluster.wait_until_saved(tap)
        tap.stop_process()
    cluster.run_command("nodes", "finish-upgrade")
    cluster.declare_exporter(meter="either")
    assert_measured_intervals_exact(cluster, 30 * 11_500)


@pytest.mark.parametrize("case", ["control", "independent-samples", "vlan-tag"])
def test_discards_without_equal_records_count_once(cluster, case):
    """Both meters have the same discards. They sample other packets, or the egress meter counts a VLAN tag too."""
    cluster.start_nodes()
    exporter, messages, egress_bytes = Exporter(), [], 1400
    interval = 100 if case == "independent-samples" else 1
    for index, start in enumerate(START_TIMES):
        flows = build_forwarded_flows(index, start)
        if index % 30 == 3:
            ingress_index, ingress_bytes = (
                index + (case == "independent-samples"),
                egress_bytes - 4 * (case == "vlan-tag"),
            )
            flows.append(build_metered_flow(1000 + index, egress_bytes, start, 0, EGRESS, DISCARDED))
            flows.append(build_metered_flow(1000 + ingress_index, ingress_bytes, start, 0, INGRESS, DISCARDED))
        messages.append(exporter.encode_records(*([*flow, (34, 4, interval)] for flow in flows), export_time=start + 6))
    cluster.export_datagrams(messages, "--interface", 11)
    cluster.publish_hours()
    max_bytes = interval * (300_000 + egress_bytes)
    errors = [sample for sample in list_samples(cluster) if sample[1] == "measured" and sample[2] > max_bytes]
    assert not errors, f"expected at most {max_bytes} bytes, got {errors}"
