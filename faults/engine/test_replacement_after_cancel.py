"""Live records count once if their replacement arrives after the cancellation of their withdrawal."""

import time

import pytest

from cluster_driver import Cluster, LiveTap, send_datagrams
from flow_encoding import Exporter, build_flow, build_key
from test_cancelled_withdrawal import (
    INPUT_BYTES,
    IPFIX_RECORDS,
    KEYS,
    LAST_INTERVAL,
    cancel_correction,
    query_last_interval,
    start_cluster,
    withdraw_hour,
)


class WithdrawalScenario:
    """A live tap that has saved IPFIX_RECORDS in a published hour."""

    def __init__(self, cluster: Cluster) -> None:
        start_cluster(cluster)
        cluster.publish_hours()
        self.cluster, self.exporter, self.sender = cluster, Exporter(), cluster.open_sender()
        self.tap = cluster.start_listener(name="link01", max_delay=60)
        self.export_records(IPFIX_RECORDS, self.tap)
        cluster.wait_until(lambda: query_last_interval(cluster, "link01")[0] == INPUT_BYTES, "the first export")

    def export_records(self, records: list, tap: LiveTap) -> None:
        send_datagrams(self.sender, [self.exporter.encode_records(*records, export_time=int(time.time()))], tap)

    def publish_input(self, tap: LiveTap) -> tuple[int, bool]:
        self.cluster.wait_until_saved(tap)
        tap.stop_process()
        self.cluster.wait_until_published(timeout=120)
        return query_last_interval(self.cluster, "link01")


@pytest.mark.parametrize("case", ["same_records", "changed_records", "control"])
def test_live_records_count_once_after_cancelled_withdrawal(cluster: Cluster, case: str) -> None:
    """The second export has new sequence numbers. In the control, it has late records of other flows."""
    scenario = WithdrawalScenario(cluster)
    withdraw_hour(cluster, "link01", "ticket-1")
    restored_bytes = 0 if cancel_correction(cluster).returncode else INPUT_BYTES
    keys = [build_key(100 + index) for index in range(len(KEYS))] if case == "control" else KEYS
    records = IPFIX_RECORDS if case == "same_records" else [build_flow(7, key, LAST_INTERVAL + 60) for key in keys]
    scenario.export_records(records, scenario.tap)

    byte_count, is_complete = scenario.publish_input(scenario.tap)
    if case == "changed_records":
        assert byte_count == 7 * len(KEYS) or not is_complete
    else:
        assert byte_count == (INPUT_BYTES if case == "same_records" else restored_bytes + 7 * len(KEYS))
        if case == "control":
            # Two exports of records that are hours old look like those of a router whose clock is wrong.
            cluster.run_remedy("export_delay", "link01")
            assert query_last_interval(cluster, "link01") == (byte_count, True)
        else:
            assert is_complete


def test_replacement_in_unlisted_standby_counts_once(cluster: Cluster) -> None:
    """A standby that starts while no tap is active reports nothing to the leader until it takes over."""
    scenario = WithdrawalScenario(cluster)
    scenario.tap.stop_process()
    standby = cluster.start_listener("--standby", name="link01", max_delay=60)
    withdraw_hour(cluster, "link01", "ticket-1")
    scenario.export_records(IPFIX_RECORDS, standby)
    cancel_correction(cluster)

    assert scenario.publish_input(standby)[0] == INPUT_BYTES
