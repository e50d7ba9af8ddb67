"""A scheduled retirement stays in force after an earlier retirement and restoration of its tap."""

import pytest

from flow_encoding import HOUR, START, build_record, encode_csv


@pytest.mark.parametrize("has_outage", [False, True], ids=["control", "outage"])
def test_scheduled_retirement_outlasts_earlier_outage(cluster, has_outage):
    """Tap b is to be retired from hour 3 to hour 6. Before that it fails, and is retired until hour 1."""
    cluster.start_nodes("a", "b")
    cluster.run_tap("--until", START + 100, name="b")
    cluster.run_command("taps", "retire", "b", "--at", START + 3 * HOUR)
    cluster.run_command("taps", "restore", "b", "--from", START + 6 * HOUR)
    if has_outage:
        cluster.run_command("taps", "retire", "b")
        cluster.run_command("taps", "restore", "b", "--from", START + HOUR)
    cluster.run_tap("--until", START + 3 * HOUR, name="b")
    content = encode_csv([build_record(START + 4 * HOUR, 1000)])
    cluster.send_file("flows.csv", content, "--until", START + 5 * HOUR + 30)
    cluster.wait_until(lambda: cluster.get_total_bytes() == 1000, "the report of hour 4", timeout=20)
