"""Input that is missing between two runs of a tap marks all of its intervals."""

import pytest

from cluster_driver import Cluster
from flow_encoding import Exporter
from interval_checker import assert_measured_intervals_exact, connect_exporter, encode_messages

ROUTES = {"control": ["file", "file"], "file-then-udp": ["file", "udp"], "tcp-then-file": ["tcp", "file"]}


def send_parts(cluster: Cluster, case: str, parts: list[list[bytes]]) -> None:
    cluster.start_nodes()
    for index, (route, part) in enumerate(zip(ROUTES[case], parts, strict=True)):
        if route == "file":
            cluster.watch_files({f"{index}.ipfix": b"".join(part)})
        elif route == "udp":
            cluster.export_datagrams(part)
        else:
            tap = cluster.start_listener(protocol="tcp")
            with connect_exporter(cluster, tap) as connection:
                connection.sendall(b"".join(part))
            cluster.wait_until_saved(tap)
            tap.stop_process()


@pytest.mark.parametrize("case", ROUTES)
def test_sequence_gap_between_kinds_of_input_is_marked(cluster: Cluster, case: str) -> None:
    messages = encode_messages(Exporter())
    send_parts(cluster, case, [messages[:125], messages[144:]])
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("first_index", [110, 125, 144], ids=["overlap", "continued", "filled"])
@pytest.mark.parametrize("case", ["file-then-udp", "tcp-then-file"])
def test_complete_input_of_two_kinds_is_unmarked(cluster: Cluster, case: str, first_index: int) -> None:
    messages = encode_messages(Exporter())
    send_parts(cluster, case, [messages[:125], messages[first_index:]])
    if missing := messages[125:first_index]:
        cluster.send_file("missing.ipfix", b"".join(missing))
    assert_measured_intervals_exact(cluster)
    assert cluster.is_complete()


def test_repeated_file_retracts_live_gap_once(cluster: Cluster) -> None:
    """Both gaps mark the interval of minute 20. Two files fill the first one."""
    cluster.start_nodes()
    messages = encode_messages(Exporter())
    cluster.export_datagrams(messages[:125] + messages[126:145] + messages[155:])
    for first_index in (120, 110):
        cluster.send_file(f"{first_index}.ipfix", b"".join(messages[first_index:130]))
    assert_measured_intervals_exact(cluster)


@pytest.mark.parametrize("end_index", [144, 150], ids=["continued", "overlap"])
def test_complete_backfill_is_unmarked(cluster: Cluster, end_index: int) -> None:
    cluster.start_nodes()
    messages = encode_messages(Exporter())
    cluster.export_datagrams(messages[144:])
    for index, part in enumerate([messages[:125], messages[125:end_index]]):
        cluster.send_file(f"{index}.ipfix", b"".join(part))
    assert_measured_intervals_exact(cluster)
    assert cluster.is_complete()
