"""An overlapping file with times in seconds is accepted if a periodic flow has a record at second 0."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, build_key, build_record, encode_csv

KEEPALIVE_PERIOD = 45
IDLE_TIMEOUT = 15


@pytest.mark.parametrize("second_of_minute", [0, 1], ids=["whole-minute", "control"])
def test_overlapping_file_is_accepted(cluster: Cluster, second_of_minute: int) -> None:
    """The files overlap by 20 s. Each has one of two consecutive keepalives of a flow, which have equal sizes."""
    keepalive_time = START + 60 + second_of_minute
    # The exporter sends a closed flow at once, and a keepalive after IDLE_TIMEOUT.
    exports = [(START + index + 2, build_record(START + index, 1000, build_key(index), 2)) for index in range(1, 280)]
    exports += [
        (end + IDLE_TIMEOUT, build_record(end, 52)) for end in (keepalive_time, keepalive_time + KEEPALIVE_PERIOD)
    ]
    cluster.start_nodes()
    cluster.send_file("0.csv", encode_csv([record for time, record in exports if time < START + 110]))
    cluster.send_file("1.csv", encode_csv([record for time, record in exports if time >= START + 90]))
    cluster.publish_hours()
    assert cluster.get_total_bytes() == sum(record["bytes"] for _, record in exports)
