"""The running totals of distinct routers, flows and links are not subtracted from each other."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import INTERVAL, START, Exporter, build_key, build_key_fields, build_time_fields
from interval_checker import assert_exact_and_complete, assert_measured_intervals_exact


def build_total(index, byte_count, duration, *fields, delay=0.0):
    """Returns the only record of a flow that begins 10 s plus `delay` into interval `index`, and ends as idle."""
    start = START + index * INTERVAL + 10 + delay
    counters = [(85, 8, byte_count), (86, 8, byte_count // 100), (136, 1, 1)]
    return [*build_key_fields(build_key(index + 100)), *build_time_fields(start, start + duration), *counters, *fields]


def encode_total(exporter, index, *arguments, **options):
    record = build_total(index, *arguments, **options)
    return exporter.encode_records(record, export_time=START + index * INTERVAL + 90)


@pytest.mark.parametrize("second_sequence", [900_000, 9000], ids=["control", "near-sequence-number"])
def test_added_router_keeps_its_own_totals(cluster, second_sequence):
    """Each flow passes two routers with domain 0. The second one begins to export 20 minutes after the first."""
    cluster.start_nodes("a", "b")
    tap = cluster.start_listener("--interface", "127.0.0.2/11", "--interface", "127.0.0.3/11=b")
    routers = [
        (cluster.open_sender("127.0.0.2"), Exporter(domain=0, sequence=5000)),
        (cluster.open_sender("127.0.0.3"), Exporter(domain=0, sequence=second_sequence)),
    ]
    for index in range(-4, 12):
        for sender, exporter in routers[: 1 if index < 0 else 2]:
            send_datagrams(sender, [encode_total(exporter, index, 1000, 30, (10, 4, 11), (14, 4, 5))], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster, 1000, link="b")


@pytest.mark.parametrize("delay", [0.003, 0.001], ids=["control", "starts-1-ms-apart"])
def test_flows_of_one_key_keep_their_own_totals(cluster, delay):
    """The router's cache has an entry for each ToS value, so one connection has two flows with adjacent starts."""
    cluster.start_nodes()
    exporter, content = Exporter(), b""
    for index in range(12):
        content += encode_total(exporter, index, 5000, 20, (5, 1, 0))
        content += encode_total(exporter, index, 9000, 50, (5, 1, 2), delay=delay)
    cluster.send_file("flows.ipfix", content)
    assert_measured_intervals_exact(cluster, 14_000)


def test_long_flows_of_one_key_keep_their_own_totals(cluster):
    """The active timeout of 60 s cuts the first flow of each key. The second ends before or after it."""
    cluster.start_nodes()
    exporter = Exporter()
    content = exporter.encode_records([(149, 4, 1), (36, 2, 60)], template_id=300, scope_count=1, export_time=START)
    for index in range(12):
        # The bytes, the duration, the end reason and the delay of the start.
        totals = [(5000, 50, 2, 0), *[[(9000, 58, 3, 0.001)], [(8000, 60, 2, 0.001), (9000, 75, 3, 0.001)]][index % 2]]
        for byte_count, duration, end_reason, delay in totals:
            record = [*build_total(index, byte_count, duration, delay=delay)[:-1], (136, 1, end_reason)]
            content += exporter.encode_records(record, export_time=START + index * INTERVAL + 90)
    cluster.send_file("flows.ipfix", content)
    assert_exact_and_complete(cluster, 14_000)


@pytest.mark.parametrize("commands", [["a", "b"], ["ab"]], ids=["control", "one-command"])
def test_converted_files_of_two_links_keep_their_own_totals(cluster, commands):
    """Each flow passes both links, and link b has one more packet of it. `convert` may refuse the files."""
    cluster.start_nodes("a", "b")
    for link, byte_count, duration in (("a", 1000, 30), ("b", 1100, 32)):
        exporter = Exporter()
        messages = [encode_total(exporter, index, byte_count, duration) for index in range(12)]
        cluster.write_file(f"{link}.ipfix", b"".join(messages))
    for links in commands:
        paths = [f"{link}.ipfix" for link in links]
        if cluster.run_command("convert", "--output-dir", "traces", *paths, check=len(links) == 1).returncode:
            return
    for link in "ab":
        cluster.run_tap(f"traces/{link}.trace", name=link)
    assert_measured_intervals_exact(cluster, 1100, link="b")
