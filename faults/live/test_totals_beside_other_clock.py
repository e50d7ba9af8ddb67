"""After a move to a new spool, the totals of flows that have begun since then count in full."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import START, Exporter, build_key, build_key_fields, build_time_fields
from interval_checker import MESSAGE_COUNT, MESSAGE_PERIOD, encode_messages, get_export_time, list_samples

MOVE_INDEX = 138


@pytest.mark.parametrize("clock_lag", [0, 600], ids=["control", "slow-clock"])
def test_totals_of_new_flows_count_after_new_spool(cluster, clock_lag):
    """Link a's router exports each flow once, as a total. Its clock is `clock_lag` seconds behind that of link b's
    router, which exports deltas."""
    cluster.start_nodes("a", "b")
    exporter, peer, sender = Exporter(sequence=5000), Exporter(domain=2), cluster.open_sender()
    peer_sender = cluster.open_sender("127.0.0.2")
    for spool_directory, indexes in [("spool-old", range(MOVE_INDEX)), ("spool-new", range(MOVE_INDEX, MESSAGE_COUNT))]:
        options = ["--interface", "127.0.0.1/11", "--interface", "127.0.0.2/11=b"]
        tap, path = cluster.start_listener(*options, spool_directory=spool_directory), [(10, 4, 11), (14, 4, 5)]
        for index in indexes:
            start = START + index * MESSAGE_PERIOD
            fields = [*build_key_fields(build_key(index)), *build_time_fields(start, start + 1), *path]
            fields += [(85, 8, 1000), (86, 8, 1), (136, 1, 3)]
            send_datagrams(sender, [exporter.encode_records(fields, export_time=get_export_time(index))], tap)
            peer_indexes = [index + clock_lag // MESSAGE_PERIOD]
            send_datagrams(peer_sender, encode_messages(peer, peer_indexes, fields=path, first_key=1000), tap)
        cluster.wait_until_saved(tap)
        tap.stop_process()
    cluster.publish_hours()
    samples = list_samples(cluster)[5:]
    assert {sample[1:] for sample in samples} == {("measured", 30_000)}, f"{samples}; {cluster.get_defects()}"
