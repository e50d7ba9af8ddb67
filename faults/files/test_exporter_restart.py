"""An exporter's restart between two IPFIX files marks the time of its silence."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import assert_measured_intervals_exact, encode_messages, list_samples
from test_sampled_file_order import withdraw_intervals


@pytest.mark.parametrize("case", ["control", "new-file"])
def test_exporter_restart_in_series_of_files_is_marked(cluster: Cluster, case: str) -> None:
    """The numbers continue from file to file until the restart. In `control`, the restart is inside a file."""
    cluster.start_nodes()
    messages = encode_messages(Exporter(), range(125)) + encode_messages(Exporter(), range(144, 360))
    split_index = 125 if case == "new-file" else 131
    for index, part in enumerate([messages[:30], messages[30:60], messages[60:split_index], messages[split_index:]]):
        cluster.send_file(f"{index}.ipfix", b"".join(part))
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("steps", ["0123", "3210", "0132", "012303", "0123w23", "0123w0123"])
def test_restart_marks_only_its_silence_in_any_order(cluster: Cluster, steps: str) -> None:
    """A digit sends that file, and `w` withdraws the interval of the restart."""
    cluster.start_nodes()
    messages = encode_messages(Exporter(), range(125))
    files = [messages[:30], messages[30:60], messages[60:], encode_messages(Exporter(), range(144, 360))]
    for step in steps:
        if step == "w":
            withdraw_intervals(cluster, range(4, 5))
        else:
            cluster.send_file(f"{step}.ipfix", b"".join(files[int(step)]))
    assert_measured_intervals_exact(cluster)
    assert [minute for minute, coverage, _ in list_samples(cluster) if coverage != "measured"] == [20]
