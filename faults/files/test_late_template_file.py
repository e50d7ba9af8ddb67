"""IPFIX files in any order leave no mark on intervals whose records are all counted."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, assert_exact_and_complete, assert_measured_intervals_exact, encode_messages


@pytest.mark.parametrize("indexes", [(0, 1), (1, 0, 1), (1, 1, 0, 1, 1)], ids=["control", "late-template", "repeated"])
def test_decoded_file_lifts_marks_of_previous_hour(cluster: Cluster, indexes: tuple[int, ...]) -> None:
    """Only file 0 has the template. File 1 begins at minute 50."""
    cluster.start_nodes()
    messages = encode_messages(Exporter(), template_indexes=[0])
    files = [messages[:300], messages[300:]]
    for index in indexes:
        cluster.send_file(f"{index}.ipfix", b"".join(files[index]))
    assert_exact_and_complete(cluster)


@pytest.mark.parametrize("case", ["not-resent", "resent-too-early", "partly-decoded"])
def test_uncounted_sets_keep_their_marks(cluster: Cluster, case: str) -> None:
    """Domain 2 is complete, so each interval has records. In `partly-decoded`, its last ones share file 1."""
    cluster.start_nodes()
    messages = encode_messages(Exporter(), template_indexes=[0])
    others = encode_messages(Exporter(domain=2), first_key=100_000)
    split_index = 354 if case == "partly-decoded" else 360
    files = [messages[:342], messages[342:] + others[split_index:], others[:split_index]]
    for index in {"not-resent": [2, 1, 0], "resent-too-early": [2, 1, 1, 0], "partly-decoded": [2, 1, 0, 1]}[case]:
        cluster.send_file(f"{index}.ipfix", b"".join(files[index]))
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)
