"""Compressing the files in sent/ delivers nothing."""

import os
import subprocess
import time

import pytest

from flow_encoding import HOUR, START, build_key, build_record, encode_csv


@pytest.mark.parametrize("is_compressed", [False, True], ids=["control", "gzip"])
def test_withdrawn_file_stays_withdrawn(cluster, is_compressed):
    """The file has 45 MB, so gzip takes over a second."""
    cluster.start_nodes()
    records = [
        build_record(START + index % HOUR, 1000, build_key(index), uid=os.urandom(48).hex()) for index in range(300_000)
    ]
    cluster.add_watched_file("flows.csv", encode_csv(records))
    tap = cluster.start_tap("--watch", "watched")
    sent_path = cluster.watched_directory / "sent" / "flows.csv"
    cluster.wait_until(sent_path.exists, "the move of flows.csv")
    time_range = ["--from", START, "--to", START + HOUR]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "wrong link", "--confirm")
    if is_compressed:
        subprocess.run(["gzip", sent_path], check=True)
    time.sleep(5)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 0
