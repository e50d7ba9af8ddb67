"""The copy that `exporters set --exporter` makes of a profile changes no key of any input (VA1 to VA3)."""

import time

import pytest

from flow_encoding import START, Exporter, build_flow, build_key, build_nfdump_row, encode_nfdump, format_time
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, encode_messages

SAMPLING_INTERVAL = 100
LINK_FILE = """
[link.a.exporter.edge1]
addresses = ["127.0.0.1"]
sampling_interval = {}
"""


def set_active_timeout(cluster, exporter, *options):
    cluster.run_command(
        "exporters", "set", "--link", "a", "--exporter", exporter, *options, "--value", "active_timeout=60s"
    )


@pytest.mark.parametrize("has_copy", [False, True], ids=["control", "copy"])
def test_nfdump_rows_keep_declared_sampling_interval(cluster, has_copy):
    """VA1. The rows have no domain."""
    cluster.start_nodes()
    cluster.declare_exporter(addresses=["127.0.0.1"], domains=[1, 2], sampling_interval=SAMPLING_INTERVAL)
    set_active_timeout(cluster, "127.0.0.1/2" if has_copy else "127.0.0.1")
    rows = [
        build_nfdump_row(START + 30 * index, START + 30 * index + 1, 1000, build_key(index), ip4_router="127.0.0.1")
        for index in range(120)
    ]
    cluster.send_file("rows.json", encode_nfdump(rows), "--time-zone", "UTC", check=not has_copy)
    assert_measured_intervals_exact(cluster, SAMPLING_INTERVAL * 10 * 1000)


@pytest.mark.parametrize("has_copy", [False, True], ids=["control", "copy"])
def test_ipfix_file_keeps_declared_sampling_interval(cluster, has_copy):
    """VA1. A file without --exporter has no address."""
    cluster.start_nodes()
    cluster.declare_exporter(addresses=["127.0.0.1", "127.0.0.2"], sampling_interval=SAMPLING_INTERVAL)
    if has_copy:
        set_active_timeout(cluster, "127.0.0.2")
    cluster.send_file("flows.ipfix", b"".join(encode_messages(Exporter())), check=not has_copy)
    assert_measured_intervals_exact(cluster, SAMPLING_INTERVAL * INTERVAL_BYTES)


@pytest.mark.parametrize("has_copy", [False, True], ids=["control", "copy"])
def test_link_file_changes_sampling_interval_of_copy(cluster, has_copy):
    """VA2. The profile has no `domains`, like that in links.md."""
    cluster.start_nodes()
    cluster.run_command("links", "apply", cluster.write_file("links.toml", LINK_FILE.format(10).encode()))
    set_active_timeout(cluster, "127.0.0.1/1" if has_copy else "127.0.0.1")
    path = cluster.write_file("links.toml", LINK_FILE.format(SAMPLING_INTERVAL).encode())
    cluster.run_command("links", "apply", path, "--from", format_time(START))
    cluster.send_file("flows.ipfix", b"".join(encode_messages(Exporter())), "--exporter", "127.0.0.1")
    assert_measured_intervals_exact(cluster, SAMPLING_INTERVAL * INTERVAL_BYTES)


@pytest.mark.parametrize("has_copy", [False, True], ids=["control", "scheduled-copy"])
def test_scheduled_active_timeout_keeps_later_sampling_interval(cluster, has_copy):
    """VA3. Only active_timeout is scheduled, so the file's sampling_interval must outlast that date."""
    cluster.start_nodes()
    cluster.declare_exporter(sampling_interval=10, **({} if has_copy else {"addresses": ["127.0.0.1"]}))
    scheduled_time = (int(time.time()) // 300 + 2) * 300
    set_active_timeout(cluster, "127.0.0.1", "--from", format_time(scheduled_time))
    addresses = "" if has_copy else 'addresses = ["127.0.0.1"]\n'
    text = f"[exporter.router]\n{addresses}sampling_interval = {SAMPLING_INTERVAL}"
    cluster.run_command("exporters", "set", "--link", "a", cluster.write_file("new.toml", text.encode()))
    message = Exporter().encode_records(build_flow(1000, start=scheduled_time + 60), export_time=scheduled_time + 80)
    cluster.send_file("flows.ipfix", message, "--exporter", "127.0.0.1", "--allow-future")
    cluster.run_command("tap", "--name", "a", "--allow-future", "--until", format_time(scheduled_time + 7200))
    cluster.wait_until_published()
    assert cluster.get_total_bytes() == SAMPLING_INTERVAL * 1000


@pytest.mark.parametrize("name", ["edge1", "core1"], ids=["control", "renamed"])
def test_link_file_can_rename_profile(cluster, name):
    """VA9."""
    cluster.start_nodes()
    for text in (LINK_FILE.format(10), LINK_FILE.format(10).replace("edge1", name)):
        cluster.run_command("links", "apply", cluster.write_file("links.toml", text.encode()))
