"""VH7: `corrections cancel` after a gap in the log took hours that the cancelled rules had labelled."""

import pytest

from flow_encoding import HOUR
from review_support import OPEN_HOUR
from test_review_store_faults import build_load, send_file_within, start_outage_with_small_disks
from test_stored_log import OTHER_RULES, build_halves, get_store_status, list_hours

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("has_gap", [True, False], ids=["gap", "control"])
def test_cancelled_rules_label_no_hour_without_note(cluster, has_gap):
    """Only OTHER_RULES have the label `streaming`. The cancellation may be refused."""
    store = start_outage_with_small_disks(cluster)
    cluster.run_command("rules", "reclassify", cluster.write_file("other.toml", OTHER_RULES))
    for hour in list_hours(5, OPEN_HOUR):
        until = ["--until", hour + HOUR + 30]
        load = [record for record in build_load(hour) if record["start"] >= hour + 60] if has_gap else []
        assert send_file_within(cluster, 90, build_halves(hour, "b"), *until, name="b")
        assert send_file_within(cluster, 90, build_halves(hour, "a") + load, *until)
        cluster.wait_until(lambda hour=hour: hour in cluster.get_hourly_bytes(), "the report", timeout=90)
    if has_gap:
        cluster.wait_until(lambda: get_store_status(cluster)["gaps_ms"], "a gap in the log", timeout=120)
    cluster.wait_until(lambda: "Correction (" in cluster.run_command("status").stdout, "the correction")

    result = cluster.run_command("corrections", "cancel", check=False)
    store.end_outage()
    cluster.wait_until_published(90)

    unmarked_hours = [
        report["hour"]
        for report in cluster.query_json("report")
        if not report["notes"] and any(row["label"] == "streaming" and row["bytes"] for row in report["rows"])
    ]
    assert result.returncode or not unmarked_hours, f"{unmarked_hours=}, after: {result.stdout}{result.stderr}"
