"""VC1 (PJ6, PH12): a correction that has no space for its packs stops no report of a new hour."""

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_records, encode_csv
from test_review_large_versions import publish_wide_hours, start_links, write_rules

pytestmark = pytest.mark.slow

LABEL_COUNT = 4000


@pytest.mark.parametrize("disk_mib", [500, 250], ids=["control", "below-default-reserve"])
def test_reports_continue_beside_correction_with_packs(cluster, disk_mib):
    """The correction adds 14 MB. The nodes have at least 180 MB free, and `reserve_bytes` is 16 MiB."""
    start_links(cluster, 2, LABEL_COUNT)
    for path in cluster.data_directory.glob("node-*.toml"):
        path.write_text(path.read_text().replace("[storage]\n", f"[storage]\nreserve_bytes = {16 << 20}\n"))
    cluster.mount_node_disks(disk_mib, disk_mib, disk_mib)
    hours = [START - index * HOUR for index in reversed(range(4))]
    publish_wide_hours(cluster, hours, LABEL_COUNT)
    other_rules = write_rules(cluster, LABEL_COUNT, "other", "other.toml")
    cluster.run_command("rules", "reclassify", other_rules, "--from", hours[0])
    is_corrected = poll_until(lambda: cluster.query_json("status")["is_caught_up"], 30)
    content = encode_csv(build_records(range(10), 1000, START + HOUR + 600))
    for name in cluster.tap_names:
        cluster.send_file("next.csv", content, "--until", START + 2 * HOUR + 30, name=name)
    is_published = poll_until(lambda: START + HOUR in cluster.get_hourly_bytes(), 100, interval=2)
    status = cluster.query_json("status")
    assert is_published, f"{is_corrected=}, {status['alarms']=}, {status['processed_until']=}"
