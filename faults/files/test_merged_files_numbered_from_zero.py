"""A concatenation of sent IPFIX files that are each numbered from 0 adds no mark."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import assert_exact_and_complete, encode_messages

MESSAGES_PER_FILE = 30


@pytest.mark.parametrize("is_renumbered", [True, False], ids=["numbered-from-zero", "control"])
def test_merged_copy_adds_no_mark(cluster: Cluster, is_renumbered: bool) -> None:
    exporter, contents = Exporter(), []
    for index in range(12):
        indexes = range(index * MESSAGES_PER_FILE, (index + 1) * MESSAGES_PER_FILE)
        contents.append(b"".join(encode_messages(Exporter() if is_renumbered else exporter, indexes)))
    cluster.start_nodes()
    cluster.run_tap(*(cluster.write_file(f"{index:02}.ipfix", content) for index, content in enumerate(contents)))
    assert_exact_and_complete(cluster)
    cluster.send_file("hour.ipfix", b"".join(contents))
    assert_exact_and_complete(cluster)
