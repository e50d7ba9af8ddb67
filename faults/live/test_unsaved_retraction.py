"""The retraction of a withdrawn mark cancels no other mark, even if it was read before the withdrawal."""

import signal
import subprocess
import time

import pytest

from cluster_driver import MAX_DELAY, LiveTap, send_datagrams
from flow_encoding import INTERVAL, START, Exporter, build_flow, build_key


@pytest.mark.parametrize("is_withdrawn", [True, False], ids=["withdrawn-before-save", "control"])
def test_unsaved_retraction_cancels_no_other_mark(cluster, is_withdrawn):
    """A silent router returns without a gap while the nodes are down. After the withdrawal, another one restarts."""
    cluster.start_nodes()
    tap, start, end = cluster.start_listener(), START + 8 * INTERVAL, START + 9 * INTERVAL
    senders = [cluster.open_sender(f"127.0.0.{index}") for index in (1, 2, 3)]
    exporters = [Exporter(domain=index) for index in (1, 2, 3)]

    def encode_minute(index, minute):
        flow = build_flow(1000, build_key(1000 * index + minute), START + 60 * minute, 59)
        return exporters[index].encode_records(flow, export_time=START + 60 * minute + 60)

    for minute in range(70):
        for index in (0, 1) if minute < 30 else (0,):
            send_datagrams(senders[index], [encode_minute(index, minute)], tap)
    cluster.wait_until_saved(tap)
    cluster.stop_nodes()
    send_datagrams(senders[1], [encode_minute(1, 70)], tap)
    time.sleep(3)
    tap.process.send_signal(signal.SIGSTOP)
    cluster.start_nodes()
    if is_withdrawn:
        cluster.run_command(
            "records", "withdraw", "--tap", "a", "--from", start, "--to", end, "--reason", "test", "--confirm"
        )
    tap.process.send_signal(signal.SIGCONT)
    cluster.wait_until_saved(tap)
    send_datagrams(senders[2], [encode_minute(2, minute) for minute in (40, 41)], tap)
    senders[2], exporters[2] = cluster.open_sender("127.0.0.3"), Exporter(domain=3)
    send_datagrams(senders[2], [encode_minute(2, minute) for minute in range(45, 71)], tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert not cluster.is_complete(start=start, end=end)


@pytest.mark.parametrize("has_gap", [True, False], ids=["file-with-gap", "control"])
def test_last_retraction_of_tap_cancels_no_mark_of_file(cluster, has_gap):
    """A silent domain returns at the end of a pipe. The tap saves that after a withdrawal, and never reads again."""
    cluster.start_nodes()
    start, end = START + 8 * INTERVAL, START + 9 * INTERVAL
    exporters = [Exporter(domain=index) for index in (1, 2, 3)]

    def encode_minute(index, minute):
        flow = build_flow(1000, build_key(1000 * index + minute), START + 60 * minute, 59)
        return exporters[index].encode_records(flow, export_time=START + 60 * minute + 60)

    options = ["--name", "a", "--spool-dir", "spool-a", "--stdin", "--max-delay", f"{MAX_DELAY}s"]
    process = subprocess.Popen(
        [cluster.binary, "tap", *options], cwd=cluster.directory, env=cluster.environment, stdin=subprocess.PIPE
    )
    cluster.resources.enter_context(process)
    cluster.resources.callback(process.kill)
    for minute in range(70):
        process.stdin.writelines(encode_minute(index, minute) for index in ((0, 1) if minute < 30 else (0,)))
    process.stdin.flush()
    cluster.wait_until_saved(LiveTap("a", process, MAX_DELAY))
    cluster.stop_nodes()
    process.stdin.write(encode_minute(1, 70))
    process.stdin.close()
    time.sleep(3)
    process.send_signal(signal.SIGSTOP)
    cluster.start_nodes()
    cluster.run_command(
        "records", "withdraw", "--tap", "a", "--from", start, "--to", end, "--reason", "test", "--confirm"
    )
    process.send_signal(signal.SIGCONT)
    assert process.wait(90) == 0
    messages = {minute: encode_minute(2, minute) for minute in range(40, 50)}
    if has_gap:
        del messages[44]
    cluster.send_file("replacement.ipfix", b"".join(messages.values()))
    cluster.publish_hours()
    # The file replaces the withdrawn messages of domain 1 with those of domain 3.
    cluster.run_remedy("withdrawn")
    assert cluster.is_complete(start=start, end=end) != has_gap
