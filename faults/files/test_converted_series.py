"""The traces of a series of IPFIX files give the result of those files, or `convert` fails."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, encode_messages


def send_series(cluster: Cluster, route: str, *files: list[bytes]) -> None:
    cluster.start_nodes()
    names = [cluster.write_file(f"{index}.ipfix", b"".join(messages)) for index, messages in enumerate(files)]
    if route == "control":
        cluster.run_tap(*names)
    elif not cluster.run_command("convert", "--output-dir", "traces", *names, check=False).returncode:
        cluster.run_tap(*(f"traces/{index}.trace" for index in range(len(files))))


@pytest.mark.parametrize("route", ["control", "convert"])
def test_sampling_rate_continues_in_next_file(cluster: Cluster, route: str) -> None:
    exporter = Exporter()
    options = exporter.encode_records([(149, 4, 1), (34, 4, 100)], template_id=300, scope_count=1, export_time=START)
    messages = encode_messages(exporter)
    send_series(cluster, route, [options, *messages[:180]], messages[180:])
    assert_measured_intervals_exact(cluster, 100 * INTERVAL_BYTES)


@pytest.mark.parametrize("route", ["control", "convert"])
def test_missing_file_is_marked(cluster: Cluster, route: str) -> None:
    messages = encode_messages(Exporter())
    send_series(cluster, route, messages[:170], messages[180:])
    assert_measured_intervals_exact(cluster)


def test_complete_series_is_converted_in_any_order(cluster: Cluster) -> None:
    messages = encode_messages(Exporter())
    send_series(cluster, "convert", messages[:120], messages[240:], messages[120:240])
    assert len(list(cluster.directory.glob("traces/*.trace"))) == 3
    assert_measured_intervals_exact(cluster)
