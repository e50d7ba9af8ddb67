"""Alternating files of two routers restore a withdrawn interval, also without distinct domain ids."""

import pytest

from cluster_driver import Cluster
from flow_encoding import (
    INTERVAL,
    START,
    Exporter,
    build_key,
    build_key_fields,
    build_nfdump_row,
    build_time_fields,
    encode_nfdump,
)
from interval_checker import list_samples
from known_support import withdraw_records
from test_repeated_starts_of_two_routers import ACTIVE_TIMEOUT, RECORD_BYTES


def write_files(cluster: Cluster, file_format: str, router_index: int, first_end: int) -> list[str]:
    """Writes 5-minute files of one flow, whose interim deltas end at `first_end` and each ACTIVE_TIMEOUT later."""
    exporter, key, names = Exporter(domain=1, sequence=1000 + 500_000 * router_index), build_key(router_index), []
    for index in range(12):
        ends = range(START + index * INTERVAL + first_end, START + (index + 1) * INTERVAL, ACTIVE_TIMEOUT)
        if file_format == "json":
            router = {"ip4_router": f"192.0.2.{router_index + 1}"}
            content = encode_nfdump([build_nfdump_row(START, end, RECORD_BYTES, key) | router for end in ends])
        else:
            fields = [*build_key_fields(key), (1, 8, RECORD_BYTES), (2, 8, 60)]
            content = b"".join(
                exporter.encode_records([*fields, *build_time_fields(START, end)], export_time=end) for end in ends
            )
        names.append(cluster.write_file(f"{index:02}-router{router_index}.{file_format}", content))
    return names


@pytest.mark.parametrize("is_alternating", [False, True], ids=["control", "alternating"])
@pytest.mark.parametrize("file_format", ["ipfix", "json"])
def test_resent_files_restore_withdrawn_interval(cluster: Cluster, file_format: str, is_alternating: bool) -> None:
    """N672: after the withdrawal, `control` sends one router's files after the other's."""
    series = [write_files(cluster, file_format, index, end) for index, end in enumerate([50, 20])]
    names = sorted(series[0] + series[1])
    options = ["--time-zone", "UTC"] if file_format == "json" else []
    cluster.start_nodes()
    cluster.run_tap(*options, *names)
    cluster.publish_hours()
    expected = list_samples(cluster)
    withdraw_records(cluster, START + 5 * INTERVAL, START + 7 * INTERVAL)
    for batch in [names] if is_alternating else series:
        cluster.run_tap(*options, *batch)
    cluster.publish_hours()
    assert list_samples(cluster) == expected
