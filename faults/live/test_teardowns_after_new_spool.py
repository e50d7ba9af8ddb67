"""After a move to a new spool, the teardown of a connection that has begun since then counts in full."""

import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import HOUR, REQUEST, Exporter, build_asa_event, build_key, format_time


@pytest.mark.parametrize(
    ("clock_lag", "peer_run_count"),
    [(0, 0), (600, 0), (600, 1), (600, 2)],
    ids=["control", "slow-clock", "two-clocks", "two-clocks-in-both-runs"],
)
def test_teardown_of_new_connection_counts(cluster, clock_lag, peer_run_count):
    cluster.start_nodes()
    exporter, sender = Exporter(9, sequence=5000, boot_time=int(time.time()) - HOUR), cluster.open_sender()
    for index, spool_directory in enumerate(["spool-old", "spool-new"]):
        tap = cluster.start_listener(spool_directory=spool_directory)
        if index < peer_run_count:
            send_datagrams(cluster.open_sender(), Exporter(domain=2).encode_stream(1, start=int(time.time())), tap)
        for connection_id, key, event, byte_count in [(7, REQUEST, 5, 1), (8 + index, build_key(1 + index), 2, 1000)]:
            end = int(time.time()) + 2 - clock_lag
            fields = build_asa_event(connection_id, key, event, end, (byte_count, 0))
            fields = [(152, 8, end * 1000) if field[0] == 152 else field for field in fields]
            send_datagrams(sender, [exporter.encode_records(fields, export_time=end)], tap)
            cluster.wait_until_saved(tap)
            # The next event belongs to a later second.
            time.sleep(1)
        tap.stop_process()
    cluster.run_command("tap", "--name", "a", "--until", format_time(end + 3 * HOUR), "--allow-future")
    cluster.wait_until_published()
    assert cluster.get_total_bytes() == 2002 + 1000 * peer_run_count
