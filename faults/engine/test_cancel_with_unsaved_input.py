"""No record counts twice after `corrections cancel`, also if a live tap has not saved its replacement yet."""

import time

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import Exporter
from test_cancelled_withdrawal import (
    INPUT_BYTES,
    IPFIX_RECORDS,
    LEDGER_DELAY,
    cancel_correction,
    query_last_interval,
    start_cluster,
    withdraw_hour,
)


@pytest.mark.parametrize("case", ["control", "default_interval", "long_interval"])
def test_unsaved_replacement_counts_once(cluster: Cluster, case: str) -> None:
    """The cancellation follows the second export within one batch interval. In the control, that batch is saved."""
    start_cluster(cluster)
    cluster.publish_hours()
    options = ["--batch-interval-ms", 4000] if case == "long_interval" else []
    tap = cluster.start_listener(*options, name="link01", max_delay=60)
    exporter, sender = Exporter(), cluster.open_sender()

    def export_records() -> None:
        send_datagrams(sender, [exporter.encode_records(*IPFIX_RECORDS, export_time=int(time.time()))], tap)

    export_records()
    cluster.wait_until_saved(tap)
    cluster.wait_until_published()
    withdraw_hour(cluster, "link01", "ticket-1")
    time.sleep(LEDGER_DELAY)
    export_records()
    if case == "control":
        time.sleep(3 * LEDGER_DELAY)
    cancel_correction(cluster)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.wait_until_published()

    byte_count, is_complete = query_last_interval(cluster, "link01")
    assert byte_count == INPUT_BYTES or not is_complete
