"""Application names and running totals continue through repeated takeovers and restarts."""

import shutil
import signal

import pytest

from cluster_driver import send_datagrams
from flow_encoding import START, Exporter, build_key, build_key_fields, build_time_fields
from test_takeover_addresses import TAKEOVER_TIMEOUT


def encode_named_totals():
    """Returns a table of applications, and then 600 messages with the totals of 10 flows of 1,000 bytes per minute."""
    exporter = Exporter()
    table = [(95, 4, 7), (96, 16, b"bittorrent")]
    messages = [exporter.encode_records(table, template_id=300, scope_count=1, export_time=START)]
    for minute in range(1, 61):
        end = START + 60 * minute
        fields = [*build_time_fields(START, end), (85, 8, 500 * minute), (86, 8, minute), (136, 1, 2), (95, 4, 7)]
        for key in map(build_key, range(10)):
            halves = [[*build_key_fields(half), *fields] for half in (key, key.swap_endpoints())]
            messages.append(exporter.encode_records(*halves, export_time=end))
    return messages


@pytest.mark.parametrize("copy_address", ["127.0.0.2", "127.0.0.3"], ids=["one-address", "two-addresses"])
def test_state_continues_on_new_standbys_that_restart(cluster, copy_address):
    """Each of two standbys starts with an empty spool. The first is killed after its takeover, and resumes."""
    cluster.start_nodes()
    messages = encode_named_totals()
    sender, copy_sender = cluster.open_sender("127.0.0.2"), cluster.open_sender(copy_address)
    first = cluster.start_listener("--standby")
    send_datagrams(sender, messages[:200], first)
    cluster.wait_until_saved(first, TAKEOVER_TIMEOUT)
    second = cluster.start_listener("--standby", spool_directory="standby")
    send_datagrams(sender, messages[200:203], first)
    send_datagrams(copy_sender, messages[200:206], second)
    first.stop_process()
    cluster.wait_until_saved(second, TAKEOVER_TIMEOUT)
    second.stop_process(signal.SIGKILL)
    second = cluster.start_listener("--standby", spool_directory="standby", port=second.port)
    send_datagrams(copy_sender, messages[206:400], second)
    cluster.wait_until_saved(second, TAKEOVER_TIMEOUT)
    shutil.rmtree(cluster.directory / "spool-a")
    third = cluster.start_listener("--standby", port=first.port)
    send_datagrams(copy_sender, messages[400:403], second)
    send_datagrams(sender, messages[400:], third)
    second.stop_process()
    cluster.wait_until_saved(third, TAKEOVER_TIMEOUT)
    third.stop_process()
    cluster.publish_hours()
    assert cluster.get_label_bytes() == {"file-sharing": 600_000}
    assert cluster.is_complete()
