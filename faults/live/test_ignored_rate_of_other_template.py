"""`--field ignore=34` ends a learned rate, also if the options template has a new id."""

from collections import Counter

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, encode_messages, get_export_time


@pytest.mark.parametrize("later_id", [300, 301, None], ids=["control", "new-template-id", "not-announced"])
def test_ignored_announcement_with_new_id_no_longer_scales(cluster: Cluster, later_id: int | None) -> None:
    cluster.start_nodes()
    exporter, sender = Exporter(), cluster.open_sender()
    for first_index, template_id, options in [(0, 300, []), (180, later_id, ["--field", "ignore=34"])]:
        messages = []
        for index in range(first_index, first_index + 180, 6):
            record, export_time = [(149, 4, 1), (34, 4, 100)], get_export_time(index)
            if template_id:
                messages.append(
                    exporter.encode_records(record, template_id=template_id, scope_count=1, export_time=export_time)
                )
            messages += encode_messages(exporter, range(index, index + 6))
        tap = cluster.start_listener(*options)
        send_datagrams(sender, messages, tap)
        cluster.wait_until_saved(tap)
        tap.stop_process()
    expected_bytes = Counter({minute: INTERVAL_BYTES * (100 if minute < 30 else 1) for minute in range(0, 60, 5)})
    assert_measured_intervals_exact(cluster, expected_bytes)
