"""N695: a node refuses a memory budget with which it cannot work, or raises an alarm."""

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_records, encode_csv, format_time


@pytest.mark.parametrize("budget_bytes", [1 << 30, 1, 16, 512], ids=["control", "one-byte", "minimum", "512-bytes"])
def test_accepted_budget_gives_report_or_alarm(cluster, budget_bytes):
    cluster.start_nodes()
    cluster.stop_nodes()
    for index in (1, 2, 3):
        path = cluster.data_directory / f"node-{index}.toml"
        configuration = path.read_text().replace("[engine]\n", "")
        path.write_text(f"{configuration}\n[engine]\nmemory_budget_bytes = {budget_bytes}\n")
    result = cluster.run_command("cluster", "up", "--data-dir", "cluster", "--taps", "a", check=False)
    if result.returncode:
        assert "memory_budget_bytes" in result.stderr
        return
    cluster.send_file("a.csv", encode_csv(build_records(range(100), 1000)), "--until", format_time(START + 2 * HOUR))
    assert poll_until(lambda: cluster.get_total_bytes() or cluster.query_json("status")["alarms"], 30)
