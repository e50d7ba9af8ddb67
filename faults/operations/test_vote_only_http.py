"""HTTP requests to a vote-only node do not copy the archive to it."""

import pytest

from billing_support import send_request
from flow_encoding import build_records, encode_csv
from zone_support import ZonedNodes

VOTE_ONLY_NODE = 5


@pytest.mark.parametrize("path", ["traffic", "status"], ids=["traffic", "control"])
def test_request_copies_no_reports(cluster, path):
    ZonedNodes(cluster, "a")
    cluster.send_file("a.csv", encode_csv(build_records(range(10), 1000)))
    cluster.publish_hours()
    assert send_request(cluster, path, VOTE_ONLY_NODE)[0] == 200
    assert not list(cluster.data_directory.glob(f"node-{VOTE_ONLY_NODE}/reports/*.publication"))
