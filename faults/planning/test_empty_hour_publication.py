"""The `publication` of a version is an `--as-of` at which its hour is published."""

import json

import pytest

from billing_support import send_constant_rate, send_request
from flow_encoding import HOUR, START, format_time


@pytest.mark.parametrize("hour", [START, START + HOUR], ids=["control", "empty-hour"])
def test_hour_is_published_as_of_its_publication(cluster, hour):
    cluster.start_nodes()
    send_constant_rate(cluster, START, START + HOUR, 100)
    cluster.publish_hours()
    [version] = json.loads(send_request(cluster, f"hours/{format_time(hour)}/versions")[1])
    traffic = cluster.query_json("traffic", "--from", hour, "--to", hour + HOUR, "--as-of", version["publication"])
    assert not traffic["range"]["unpublished_hours"]
