"""Input that spans two files, sessions or runs counts exactly, or is marked."""

import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import START, Exporter, build_data_set, build_flow, build_key


def encode_flow_messages(exporter, indexes, has_template=True):
    """Returns one message per index, each with one record of 1,000 bytes, 30 s apart."""
    messages = []
    for index in indexes:
        flow = build_flow(1000, build_key(index), START + 30 * index, 1)
        sets = [exporter.build_template_set(256, flow)] if has_template else []
        messages.append(exporter.encode_sets(*sets, build_data_set(256, flow), export_time=START + 30 * index + 2))
    return messages


@pytest.mark.parametrize("case", ["control", "sent-before-template"])
def test_file_without_template_counts_when_sent_again(cluster, case):
    """2.ipfix needs the template of 1.ipfix. It is sent alone first, and then both are sent in order."""
    cluster.start_nodes()
    exporter = Exporter()
    cluster.write_file("1.ipfix", b"".join(encode_flow_messages(exporter, range(60))))
    cluster.write_file("2.ipfix", b"".join(encode_flow_messages(exporter, range(60, 120), has_template=False)))
    if case != "control":
        cluster.run_tap("2.ipfix", check=False)
    cluster.run_tap("1.ipfix", "2.ipfix")
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 120_000, (cluster.is_complete(), cluster.tap_log_path.read_text())


@pytest.mark.parametrize("case", ["control", "exporter-restart", "tap-restart", "new-spool"])
def test_records_before_first_sampling_announcement_are_marked(cluster, case):
    """The exporter samples 1 in 100 throughout, and first announces that in minute 20."""
    cluster.start_nodes()
    tap = cluster.start_listener()
    exporter, sender = Exporter(), cluster.open_sender()
    send_datagrams(sender, encode_flow_messages(exporter, range(40)), tap)
    cluster.wait_until_saved(tap)
    if case == "exporter-restart":
        exporter, sender = Exporter(), cluster.open_sender()
    elif case != "control":
        tap.stop_process()
        tap = cluster.start_listener(port=tap.port, spool_directory="spool-new" if case == "new-spool" else "")
    options = exporter.encode_records(
        [(149, 4, 1), (34, 4, 100)], template_id=300, scope_count=1, export_time=START + 1200
    )
    send_datagrams(sender, [options, *encode_flow_messages(exporter, range(40, 120))], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    total_bytes = cluster.get_total_bytes()
    is_marked = not cluster.is_complete(end=START + 600)
    assert total_bytes == 12_000_000 or is_marked, (
        cluster.is_complete(),
        cluster.has_estimate(),
        cluster.get_defects(),
    )


@pytest.mark.parametrize("case", ["control", "one-command", "two-commands"])
def test_file_before_first_sampling_announcement_is_marked(cluster, case):
    """Only the second of two consecutive files announces 1 in 100. In the control, both are one file."""
    cluster.start_nodes()
    exporter = Exporter()
    first = b"".join(encode_flow_messages(exporter, range(40)))
    second = exporter.encode_records(
        [(149, 4, 1), (34, 4, 100)], template_id=300, scope_count=1, export_time=START + 1200
    )
    second += b"".join(encode_flow_messages(exporter, range(40, 120)))
    if case == "control":
        cluster.send_file("all.ipfix", first + second)
    elif case == "one-command":
        cluster.run_tap(cluster.write_file("1.ipfix", first), cluster.write_file("2.ipfix", second))
    else:
        cluster.send_file("1.ipfix", first)
        cluster.send_file("2.ipfix", second)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 12_000_000 or not cluster.is_complete(end=START + 600)


@pytest.mark.parametrize("clock_offset", [0, -900], ids=["control", "clock-behind"])
def test_reboot_of_v9_router_is_marked(cluster, clock_offset):
    """The router is down from second 1,260 to 1,380. Its first 2 messages after that have `clock_offset` seconds."""
    cluster.start_nodes()
    tap = cluster.start_listener()
    sender = cluster.open_sender()
    send_datagrams(sender, encode_flow_messages(Exporter(version=9, sequence=5000), range(42)), tap)
    time.sleep(3)
    exporter = Exporter(version=9, boot_time=START + 1320 + clock_offset)
    template_set = exporter.build_template_set(256, build_flow(1000))
    messages = [
        exporter.encode_sets(template_set, export_time=START + 1370 + index + clock_offset) for index in range(2)
    ]
    exporter.boot_time -= clock_offset
    send_datagrams(sender, [*messages, *encode_flow_messages(exporter, range(46, 120))], tap)
    time.sleep(3)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert not cluster.is_complete(start=START + 1200, end=START + 1500), (
        cluster.get_total_bytes(),
        cluster.get_defects(),
    )
