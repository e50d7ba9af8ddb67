"""N38: a file that 0.3.0 has moved to sent/ is completed if it grows around the upgrade."""

import os

import pytest

from cluster_driver import poll_until
from flow_encoding import build_records, encode_csv

RECORDS = build_records(range(120), 1000)
WRITTEN_COUNT = 50


@pytest.mark.parametrize("case", ["control", "growth-during-upgrade", "upgrade-after-rollback"])
def test_rest_of_file_is_sent(cluster, case):
    """The writer pauses after WRITTEN_COUNT rows. In `control`, it continues once the upgraded tap runs."""

    def start_watcher(binary):
        if cluster.binary != binary and case != "upgrade-after-rollback":
            cluster.stop_nodes()
            cluster.binary = binary
            cluster.start_nodes()
        cluster.binary = binary
        tap = cluster.start_tap("--watch", "watched", spool_directory=f"spool-{binary == current_binary}")
        cluster.wait_until_saved(tap)
        return tap

    def append_rest():
        with sent_path.open("ab") as file:
            file.write(encode_csv(RECORDS).removeprefix(written_content))

    current_binary = cluster.binary
    variable_name = "SPLITPATH_0_4_BINARY" if case == "upgrade-after-rollback" else "SPLITPATH_0_3_BINARY"
    previous_binary = os.environ.get(variable_name) or pytest.skip(f"{variable_name} is not set")
    written_content = encode_csv(RECORDS[:WRITTEN_COUNT])
    sent_path = cluster.watched_directory / "sent" / "flows.csv"
    cluster.binary = previous_binary
    cluster.start_nodes()
    if case == "upgrade-after-rollback":
        start_watcher(current_binary).stop_process()
    tap = start_watcher(previous_binary)
    cluster.add_watched_file(sent_path.name, written_content)
    cluster.wait_until(sent_path.exists, "the file to be sent")
    tap.stop_process()

    if case == "growth-during-upgrade":
        append_rest()
    tap = start_watcher(current_binary)
    if case != "growth-during-upgrade":
        append_rest()
    if poll_until(lambda: not sent_path.exists(), 20):
        cluster.wait_until(sent_path.exists, "the rest of the file to be sent")
    tap.stop_process()

    cluster.publish_hours()
    assert cluster.get_total_bytes() == 120_000
