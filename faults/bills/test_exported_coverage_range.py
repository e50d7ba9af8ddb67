"""The export states each partial interval, whatever its age and the state of its link (VA4, VA7)."""

import pytest

from billing_support import send_constant_rate
from flow_encoding import DAY, HOUR, INTERVAL, START, Exporter
from interval_checker import encode_messages
from test_coverage_of_all_outputs import LATEST_GAPS, LATEST_PARTIAL_TIMES, query_export


@pytest.mark.parametrize("age", [HOUR, 2 * DAY], ids=["control", "two-days"])
def test_coverage_table_has_interval_above_later_capacity(cluster, age):
    """VA4."""
    cluster.start_nodes()
    start = START - age
    send_constant_rate(cluster, start, START + HOUR, 100)
    cluster.publish_hours(START + HOUR)
    since = cluster.run_command("export", "--output-dir", "traffic").stdout.strip()
    cluster.run_command("links", "set-capacity", "50M", "a", "--from", start, "--to", start + HOUR)
    assert not cluster.is_complete(start=start, end=start + HOUR)

    cluster.run_command("export", "--since", since, "--output-dir", "traffic")

    assert ("a", start, start + HOUR, "partial") in query_export(cluster, "traffic", LATEST_GAPS)


@pytest.mark.parametrize("is_retired", [False, True], ids=["control", "retired"])
def test_rows_with_gap_are_partial(cluster, is_retired):
    """VA7. The interval at minute 50 has 40% of its bytes, and is within 15 minutes of the retirement."""
    cluster.start_nodes("a", "b")
    messages = encode_messages(Exporter())
    cluster.send_file("flows.ipfix", b"".join(messages[:300] + messages[318:]))
    if is_retired:
        cluster.run_command("taps", "retire", "a", "--at", START + 9 * INTERVAL)
    cluster.publish_hours()

    cluster.run_command("export", "--output-dir", "traffic")

    assert (START + 10 * INTERVAL,) in query_export(cluster, "traffic", LATEST_PARTIAL_TIMES)
