"""A release marks the link on which the lost records count (docs/operating/troubleshooting.md)."""

import pytest

from flow_encoding import HOUR, START, build_records, encode_csv, format_time
from interval_checker import list_samples

pytestmark = pytest.mark.slow

RECORDS_PER_INTERVAL = 10


def send_from_node(cluster, name, node_index, records):
    """Saves `records` on the node `node_index` and on the next one."""
    client = (cluster.data_directory / "client.toml").read_text() + f'home_node = "node-{node_index}"\n'
    path = cluster.write_file(f"cluster/client-{node_index}.toml", client.encode())
    cluster.send_file(f"{name}-{node_index}.csv", encode_csv(records), "--cluster", path, name=name)


@pytest.mark.parametrize("case", ["swap", "move", "control"])
def test_release_marks_destination_of_moved_records(cluster, case):
    """Link b has 1,000 bytes per record on surviving nodes, and 20,000 per record on destroyed ones."""
    cluster.start_nodes("a", "b", node_count=5)
    kept = build_records(range(120), 1000, direction="in")
    lost = build_records(range(1000, 1120), 20_000, START - 30_000, direction="in")
    if case == "swap":
        send_from_node(cluster, "b", 1, build_records(range(2000, 2120), 70, START - 60_000, direction="in"))
    send_from_node(cluster, "a" if case == "swap" else "b", 1, kept)
    send_from_node(cluster, "b" if case == "control" else "a", 4, lost)
    if case != "control":
        options = ["--from", format_time(START), "--to", format_time(START + HOUR), "--reason", "test", "--confirm"]
        cluster.run_command("records", "move", "--tap", "a", "--to-tap", "b", *options, *["--swap"][: case == "swap"])

    cluster.destroy_nodes(4, 5)
    cluster.wait_until_down(4, 5)
    cluster.run_command("nodes", "remove", "--force", "node-4", "node-5")
    cluster.wait_until(
        lambda: "Released" in cluster.run_command("release-lost-data", "--confirm", check=False).stdout, "the release"
    )
    cluster.publish_hours()

    expected_bytes = RECORDS_PER_INTERVAL * 21_000
    errors = [
        sample for sample in list_samples(cluster, "b") if sample[1] == "measured" and sample[2] != expected_bytes
    ]
    assert not errors, f"link b has is_complete={cluster.is_complete('b')}, and {expected_bytes=} in {errors}"
