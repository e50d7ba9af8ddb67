"""J21: a reclassification from the last two evicted hours waits for the store, and its hours fill the disks."""

import pytest

from flow_encoding import HOUR
from review_support import OPEN_HOUR, publish_stored_history
from test_review_store_faults import SMALL_DISK, build_load, send_file_within
from test_stored_log import (
    OTHER_RULES,
    build_halves,
    get_store_status,
    list_hours,
    parse_time,
    wait_for_checkpoint_uploads,
)

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("evicted_hour_count", [1, 3], ids=["last-evicted-hour", "control"])
def test_reclassification_of_last_evicted_hour_delays_no_save(cluster, evicted_hour_count):
    store = publish_stored_history(cluster)
    cluster.wait_until(lambda: get_store_status(cluster)["uploaded_until_ms"] >= OPEN_HOUR * 1000, "the uploads")
    wait_for_checkpoint_uploads(cluster, store)
    store.start_outage()
    for hour in list_hours(4, OPEN_HOUR):
        until = ["--until", hour + HOUR + 30]
        load = [record for record in build_load(hour) if record["start"] >= hour + 60]
        assert send_file_within(cluster, 90, build_halves(hour, "b"), *until, name="b")
        assert send_file_within(cluster, 90, build_halves(hour, "a") + load, *until)
        cluster.wait_until_published()
    local_from = int(parse_time(cluster.query_json("status")["local_from"]))
    start = (local_from // HOUR - evicted_hour_count) * HOUR
    cluster.run_command("rules", "reclassify", cluster.write_file("other.toml", OTHER_RULES), "--from", start)
    cluster.stop_nodes()
    for path in cluster.data_directory.glob("node-*.toml"):
        budget = f"disk_budget_bytes = {SMALL_DISK['disk_budget_bytes']}"
        path.write_text(path.read_text().replace("[storage]\n", f"[storage]\n{budget}\n"))
    cluster.start_nodes()

    # A full disk still takes the batches of the slowest tap, which a is only in the first of these hours.
    for hour in list_hours(2, OPEN_HOUR + 4 * HOUR):
        is_saved = send_file_within(cluster, 120, build_halves(hour, "a"), "--until", hour + HOUR + 30)
        assert is_saved, f"the tap still waits after 120 s:\n{cluster.run_command('status').stdout}"
