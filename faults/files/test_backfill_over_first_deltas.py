"""N737: a backfill does not repeat the deltas that a live tap has saved without their predecessors."""

import pytest

from cluster_driver import Cluster
from flow_encoding import INTERVAL, START
from interval_checker import list_samples
from test_files_over_change_of_input import CHANGE_TIME, encode_messages, write_interval_files


@pytest.mark.parametrize(("duration", "active_timeout"), [(910, 60), (1000, 300)], ids=["1-minute", "5-minutes"])
def test_undeclared_backfill_is_refused(cluster: Cluster, duration: int, active_timeout: int) -> None:
    """A socket has the export from minute 30. After a withdrawal of the hour, its files give every byte once."""
    messages, total_bytes = encode_messages(True, duration, active_timeout)
    names = write_interval_files(cluster, messages)
    cluster.start_nodes()
    cluster.export_datagrams([message for end, message in messages.items() if end >= CHANGE_TIME])

    result = cluster.run_tap(*names, check=False)
    cluster.publish_hours()
    assert result.returncode and "records withdraw" in result.stderr
    assert cluster.get_total_bytes() <= total_bytes and cluster.list_unproven("cold")

    time_range = ["--from", START, "--to", START + 12 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap(*names)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == total_bytes
    assert cluster.is_complete(), (list_samples(cluster), cluster.list_unproven())
