"""`corrections cancel` undoes every reclassification that is not published yet, as it says."""

import pytest

from cluster_driver import RULES, Cluster
from configured_cluster import find_leader, start_configured_nodes
from flow_encoding import HOUR, START, build_records, encode_csv


@pytest.mark.parametrize("start", [pytest.param(START, id="control"), pytest.param(START + 2 * HOUR, id="unlabelled")])
def test_cancellation_undoes_both_reclassifications(cluster: Cluster, start: int) -> None:
    """A killed follower keeps the correction running."""
    nodes = start_configured_nodes(cluster, ["a"])
    cluster.send_file("flows.csv", encode_csv(build_records(range(120), 1000)))
    cluster.publish_hours(START + HOUR)
    follower = nodes[max(set(nodes) - {find_leader(cluster)})]
    follower.kill()
    for label, from_time in (("first", START), ("second", start)):
        rules = cluster.write_file("new.toml", f'[[rule]]\nlabel = "{label}"\nserver_port = [443]\n'.encode())
        cluster.run_command("rules", "reclassify", rules, "--from", from_time)

    result = cluster.run_command("corrections", "cancel")

    assert cluster.run_command("rules", "export").stdout == RULES, result.stdout
