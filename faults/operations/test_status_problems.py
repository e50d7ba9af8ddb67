"""`status --problems` lists only what needs attention."""

from flow_encoding import HOUR, START, Exporter
from interval_checker import encode_messages


def test_problems_omit_healthy_nodes_and_links(cluster):
    cluster.start_nodes(*(f"link{index}" for index in range(40)))
    cluster.wait_until(lambda: not cluster.query_json("status")["alarms"], "the first copies")
    assert cluster.run_command("status", "--problems").stdout == "Nothing needs attention.\n"

    cluster.stop_node(3)
    cluster.wait_until(lambda: "is down" in cluster.run_command("status", "--problems", check=False).stdout, "an alarm")

    lines = cluster.run_command("status", "--problems").stdout.splitlines()
    assert all(line.startswith("Alarm: ") and "link" not in line for line in lines)
    conditions = cluster.query_json("status", "--problems")["conditions"]
    assert [condition["node"] for condition in conditions if condition["kind"] == "node_down"] == ["node-3"]


def test_problems_include_a_past_gap(cluster):
    cluster.start_nodes()
    messages = encode_messages(Exporter())
    del messages[len(messages) // 2]
    cluster.send_file("a.ipfix", b"".join(messages), "--until", START + HOUR + 30)
    cluster.publish_hours()

    assert [entry["cause"] for entry in cluster.query_json("status", "--problems")["unproven"]["a"]] == ["gap"]
    assert 'Tap "a": ' in cluster.run_command("status", "--problems").stdout
