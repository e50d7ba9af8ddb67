"""`records withdraw` states the bytes that it removes from the hours of a restored backup."""

import pytest

from flow_encoding import HOUR, START, build_records, encode_csv, format_time


@pytest.mark.parametrize("case", ["restored", "control"])
def test_preview_equals_withdrawn_bytes(cluster, case):
    cluster.start_nodes()
    cluster.send_file("a.csv", encode_csv(build_records(range(10), 1000)))
    cluster.publish_hours()
    if case == "restored":
        cluster.run_command("backup", "backup.tar.gz")
        cluster.destroy_nodes(1, 2, 3)
        cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", "backup.tar.gz")
        cluster.start_nodes()
        cluster.wait_until(
            lambda: "Released" in cluster.run_command("release-lost-data", "--confirm", check=False).stdout, "a release"
        )
        cluster.wait_until_published()
    assert cluster.get_total_bytes() == 10_000
    options = ["--tap", "a", "--from", format_time(START), "--to", format_time(START + HOUR), "--reason", "test"]
    preview = cluster.query_json("records", "withdraw", *options)
    summary = cluster.query_json("records", "withdraw", *options, "--confirm")
    cluster.wait_until(lambda: cluster.get_total_bytes() == 0, "the withdrawal")
    assert (preview["total_bytes"], summary["total_bytes"]) == (10_000, 10_000)
