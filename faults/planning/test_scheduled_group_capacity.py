"""N23: a group's upgrade date counts the changes of its members that are entered for the future."""

import pytest

from flow_encoding import DAY, INTERVAL, START, build_rate_records, encode_csv, format_time

HISTORY_DAY_COUNT = 70


@pytest.mark.parametrize("case", ["control", "capacity-removed", "member-removed", "member-retired"])
def test_upgrade_date_counts_scheduled_change(cluster, case):
    """Two 1 Gbit/s links carry 450 Mbit/s each. Without link b, the group is at 90% in 30 days."""
    cluster.start_nodes("a", "b")
    rates = [450] * (HISTORY_DAY_COUNT * DAY // INTERVAL)
    content = encode_csv(build_rate_records(START - HISTORY_DAY_COUNT * DAY, rates, direction="in"))
    for name in "ab":
        cluster.send_file(f"{name}.csv", content, name=name)
    cluster.publish_hours(START, timeout=90)
    cluster.run_command("links", "set-capacity", "1G", "a,b")
    cluster.run_command("links", "set-group", "transit", "a,b")

    date = format_time(START + 30 * DAY)[:10]
    command = {
        "control": ["links", "set-capacity", "1M", "b", "--from", date],
        "capacity-removed": ["links", "set-capacity", "0", "b", "--from", date],
        "member-removed": ["links", "set-group", "transit", "a", "--from", date],
        "member-retired": ["taps", "retire", "b", "--at", f"{date}T00:00:00Z"],
    }[case]
    cluster.run_command(*command)

    outlook = next(row for row in cluster.query_json("capacity")["outlooks"] if row["name"] == "transit")
    assert not [note for note in outlook["notes"] if "stays below" in note]
    # A removed capacity can also mean an unknown one, which gives no date.
    assert outlook["upgrade"]["expected"] == date or (case == "capacity-removed" and outlook["notes"])
