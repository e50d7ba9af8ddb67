"""The time in which an exporter was retired stays measured after a withdrawal or a move of earlier time (VA6)."""

import pytest

from flow_encoding import HOUR, INTERVAL, START, Exporter
from interval_checker import encode_messages


@pytest.mark.parametrize("command", ["", "withdraw", "move"], ids=["control", "withdrawal", "move"])
def test_retired_time_stays_measured(cluster, command):
    """Domain 2 always sends. Domain 1 is retired in minute 9, and returns in minute 50."""
    cluster.start_nodes("a", "b")
    cluster.send_file("steady.ipfix", b"".join(encode_messages(Exporter(domain=2), first_key=50_000)))
    cluster.send_file("before.ipfix", b"".join(encode_messages(Exporter(), range(57))))
    cluster.publish_hours()
    cluster.run_command("exporters", "retire", "--link", "a", "/1")
    cluster.send_file("after.ipfix", b"".join(encode_messages(Exporter(), range(300, 360))))
    cluster.publish_hours()
    assert cluster.is_complete()
    end = START + 3 * INTERVAL
    if command:
        options = ["--tap", "a", "--from", START, "--to", end, "--reason", "test", "--confirm"]
        cluster.run_command("records", command, *options, *(["--to-tap", "b"] if command == "move" else []))
        cluster.wait_until_published()

    assert cluster.is_complete(start=end, end=START + HOUR), cluster.list_unproven()


def test_retirement_before_a_return_does_not_explain_a_later_gap(cluster):
    """Domain 1 is retired in minute 3, returns in minute 5, and loses its messages from minute 9 to 50."""
    cluster.start_nodes("a")
    cluster.send_file("steady.ipfix", b"".join(encode_messages(Exporter(domain=2), first_key=50_000)))
    cluster.send_file("before.ipfix", b"".join(encode_messages(Exporter(), range(20))))
    cluster.publish_hours()
    cluster.run_command("exporters", "retire", "--link", "a", "/1")
    messages = encode_messages(Exporter(), range(30, 360))
    cluster.send_file("after.ipfix", b"".join(messages[:27] + messages[270:]))
    cluster.publish_hours()
    end = START + 3 * INTERVAL

    cluster.run_command("records", "withdraw", "--tap", "a", "--from", START, "--to", end, "--reason", "t", "--confirm")
    cluster.wait_until_published()

    assert not cluster.is_complete(start=end, end=end + INTERVAL)
