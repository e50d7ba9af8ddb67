"""The rows that a truncated piped run lacks mark all of their intervals."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, build_key, build_nfdump_row, encode_nfdump
from interval_checker import assert_measured_intervals_exact


@pytest.mark.parametrize("case", ["control", "truncated", "no-valid-row"])
def test_unreadable_rest_of_piped_run_is_marked(cluster: Cluster, case: str) -> None:
    """Each rotated file is piped in, and the writer of the second fails. `control` watches the truncated file."""
    cluster.start_nodes()
    for index, seconds in enumerate([range(420), range(420, 720), range(720, 3600)]):
        rows = [build_nfdump_row(START + second, START + second, 2000, build_key(second)) for second in seconds]
        content = encode_nfdump(rows)
        if index == 1:
            content = content[: 100 if case == "no-valid-row" else len(content) // 3]
        if case == "control":
            cluster.add_watched_file(f"{index}.json", content, age=60 - index)
        else:
            cluster.run_tap("--stdin", "--time-zone", "UTC", stdin=content.decode())
    if case == "control":
        cluster.run_tap("--watch", "watched", "--time-zone", "UTC", "--until", START + 3600)
    assert_measured_intervals_exact(cluster)
