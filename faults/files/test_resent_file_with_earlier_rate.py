"""A withdrawn IPFIX file is scaled when it is sent again after the earlier file with its rate."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter
from interval_checker import INTERVAL_BYTES, assert_exact_and_complete, encode_messages
from test_added_link_rates import encode_announcement
from test_sampled_file_order import withdraw_intervals


@pytest.mark.parametrize("case", ["control", "continued", "numbered-from-zero"])
def test_resent_file_gets_earlier_rate(cluster: Cluster, case: str) -> None:
    """File 0 announces the rate. A later file without an announcement is sent first, except in `control`."""
    cluster.start_nodes()
    exporter, names = Exporter(sequence=50_000), []
    for index in range(3):
        exporter = Exporter() if case == "numbered-from-zero" else exporter
        has_announcement = index == 0 or (index, case) == (2, "numbered-from-zero")
        messages = [encode_announcement(exporter, START + 1200 * index)] if has_announcement else []
        messages += encode_messages(exporter, range(120 * index, 120 * (index + 1)))
        names.append(cluster.write_file(f"{index}.ipfix", b"".join(messages)))
    first_indexes, resent_indexes = {
        "control": ([0, 1, 2], [0, 1, 2]),
        "continued": ([2], [0, 1, 2]),
        "numbered-from-zero": ([1, 0, 2], [1]),
    }[case]
    for index in first_indexes:
        cluster.run_tap(names[index])
    withdraw_intervals(cluster, range(4 * resent_indexes[0], 4 * (resent_indexes[-1] + 1)))
    cluster.run_tap(*(names[index] for index in resent_indexes))
    assert_exact_and_complete(cluster, 10 * INTERVAL_BYTES)
