"""`corrections cancel` undoes the reclassifications that it names, and no other rule change."""

import pytest

from cluster_driver import RULES
from configured_cluster import start_configured_nodes
from flow_encoding import HOUR, START, build_records, encode_csv
from thread_faults import suspend_background_threads

FUTURE_RULES = '[[rule]]\nlabel = "future"\n'


@pytest.mark.parametrize(
    ("command", "expected_rules"), [("reclassify", RULES), ("activate", FUTURE_RULES)], ids=["reclassify", "control"]
)
def test_cancel_undoes_later_reclassification_of_future_flows(cluster, command, expected_rules):
    nodes = start_configured_nodes(cluster, ["a"])
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours()
    cluster.write_file("new.toml", b'[[rule]]\nlabel = "new"\n')
    cluster.write_file("future.toml", FUTURE_RULES.encode())
    # Starts the background threads.
    cluster.run_command("rules", "reclassify", "--dry-run", "new.toml")
    with suspend_background_threads(*(process.pid for process in nodes.values())):
        cluster.run_command("rules", "reclassify", "new.toml")
        cluster.wait_until(lambda: cluster.query_json("status")["correction"], "the correction")
        cluster.run_command("rules", command, "future.toml", "--from", START + 5 * HOUR)
        cluster.run_command("corrections", "cancel")
    assert cluster.run_command("rules", "export").stdout == expected_rules
