"""An hour that is published without the watermark of an added or restored tap has a note."""

import signal

import pytest

from cluster_driver import Cluster
from configured_cluster import find_leader
from flow_encoding import HOUR, START, build_records, encode_csv, format_time
from test_open_cluster import start_unfinished_upgrade

HOUR_COUNT = 3


@pytest.mark.parametrize(
    ("command", "is_upgrading"),
    [("control", False), ("restore", False), ("add", False), ("restore", True)],
    ids=["control", "restore", "add", "unfinished-upgrade"],
)
def test_hour_waits_for_tap_or_has_note(cluster: Cluster, command: str, is_upgrading: bool) -> None:
    """A killed follower delays the closed hours. Meanwhile, the operator makes reports wait for a tap from START."""
    start_nodes = start_unfinished_upgrade if is_upgrading else Cluster.start_nodes
    start_nodes(cluster, *(["a"] if command == "add" else ["a", "b"]))
    if command != "add":
        cluster.run_tap("--until", format_time(START), name="b")
        cluster.run_command("taps", "retire", "b")
    cluster.send_file("a.csv", encode_csv(build_records(range(120 * HOUR_COUNT), 1000)), "--until", format_time(START))
    cluster.stop_node(2 if find_leader(cluster) == "node-3" else 3, signal.SIGKILL)
    cluster.start_process("tap", "--name", "a", "--until", format_time(START + HOUR_COUNT * HOUR + 30))
    cluster.wait_until(
        lambda: "the totals" in cluster.query_json("status")["waiting_for"] or cluster.get_total_bytes(),
        "the plan of the hours",
    )

    arguments = ["taps", command, "b", "--from", format_time(START)]
    if command != "control" and cluster.run_command(*arguments, check=False).returncode:
        return
    earlier_hours = [report["hour"] for report in cluster.query_json("report") if command != "control"]
    cluster.wait_until_published()

    reports = [report for report in cluster.query_json("report") if report["hour"] not in earlier_hours]
    assert [report["hour"] for report in reports if not any("tap b" in note for note in report["notes"])] == []
