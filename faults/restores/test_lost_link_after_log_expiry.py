"""VH8: a link that a restore has lost is fed within 7 days, but after the first log has expired.

Requires libfaketime.
"""

import pytest

from flow_encoding import DAY, HOUR, START, build_records, encode_csv
from mapping_support import apply_links
from test_links_missing_from_backup import BACKUP_FILE, restore_destroyed_nodes, set_clock

pytestmark = pytest.mark.slow

LOST_HOUR = START - 6 * DAY


def send_hour(cluster, name, hour):
    content = encode_csv(build_records(range(120), 1000, hour, direction="in"))
    cluster.send_file(f"{name}-{hour}.csv", content, "--all-interfaces", "--until", hour + HOUR + 30, name=name)
    cluster.wait_until_published()


def restart_nodes_at(cluster, timestamp):
    cluster.stop_nodes()
    set_clock(cluster, timestamp)
    cluster.start_nodes()


@pytest.mark.parametrize("day_count", [5, 1], ids=["expired-log", "control"])
def test_lost_time_is_incomplete_after_log_expiry(cluster, day_count):
    """The backup has no published hour. Link b resumes `day_count` days after the restore, with default retention."""
    set_clock(cluster, LOST_HOUR - 200)
    cluster.start_nodes()
    apply_links(cluster, a=[11], b=[12])
    cluster.run_command("backup", BACKUP_FILE)
    restart_nodes_at(cluster, LOST_HOUR + 2 * HOUR)
    for name in "ab":
        send_hour(cluster, name, LOST_HOUR)
    assert cluster.get_total_bytes() == 240_000

    cluster.destroy_nodes(1, 2, 3)
    restore_destroyed_nodes(cluster)
    for day in range(day_count + 1):
        hour = LOST_HOUR + 3 * HOUR + day * DAY
        restart_nodes_at(cluster, hour + 2 * HOUR)
        send_hour(cluster, "a", hour)
    if day_count > 3:
        cluster.wait_until(lambda: cluster.query_json("status")["retained_from"], "the expiry of the first log")
    send_hour(cluster, "b", hour)

    statement = cluster.get_statement("b", start=LOST_HOUR, end=LOST_HOUR + HOUR)["range"]
    assert not statement["is_complete"], f"the lost hour of link b is complete: {cluster.tap_log_path.read_text()}"
