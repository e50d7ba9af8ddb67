"""The files of two routers with repeated starts restore a withdrawn interval if all are sent again."""

import pytest

from cluster_driver import Cluster
from flow_encoding import INTERVAL, START, Exporter, build_key, build_key_fields, build_time_fields
from interval_checker import list_samples

ACTIVE_TIMEOUT = 60
RECORD_BYTES = 60_000


def write_files(cluster: Cluster, router_index: int, first_end: int) -> list[str]:
    """Writes 5-minute files of one flow, whose interim deltas end at `first_end` and each ACTIVE_TIMEOUT later."""
    exporter, names = Exporter(domain=router_index + 1, sequence=1000), []
    for index in range(12):
        content = b""
        for end in range(START + index * INTERVAL + first_end, START + (index + 1) * INTERVAL, ACTIVE_TIMEOUT):
            record = [*build_key_fields(build_key(router_index)), *build_time_fields(START, end)]
            content += exporter.encode_records([*record, (1, 8, RECORD_BYTES), (2, 8, 60)], export_time=end)
        names.append(cluster.write_file(f"{index:02}-router{router_index}.ipfix", content))
    return names


@pytest.mark.parametrize(
    "first_ends",
    [[50, 20], [20, 50], [50, 20, 35], [20]],
    ids=["two-routers", "later-end-last", "three-routers", "control"],
)
def test_all_files_restore_withdrawn_interval(cluster: Cluster, first_ends: list[int]) -> None:
    names = sorted(name for index, end in enumerate(first_ends) for name in write_files(cluster, index, end))
    cluster.start_nodes()
    cluster.run_tap(*names)
    cluster.publish_hours()
    expected = list_samples(cluster)
    time_range = ["--from", START + 5 * INTERVAL, "--to", START + 7 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    cluster.run_tap(*names)
    cluster.publish_hours()
    assert list_samples(cluster) == expected


@pytest.mark.parametrize("indexes", [[4, 5, 6, 7], [0, 1, 5, 6, 7], [7, 6, 5, 4], [4, 4, 5, 5, 6, 6, 7]], ids=str)
def test_some_files_are_exact_or_refused(cluster: Cluster, indexes: list[int]) -> None:
    series = [write_files(cluster, index, end) for index, end in enumerate([50, 20])]
    cluster.start_nodes()
    cluster.run_tap(*sorted(series[0] + series[1]))
    cluster.publish_hours()
    expected = list_samples(cluster)
    time_range = ["--from", START + 5 * INTERVAL, "--to", START + 7 * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    statuses = [cluster.run_tap(names[index], check=False).returncode for index in indexes for names in series]
    cluster.publish_hours()
    samples = list_samples(cluster)
    assert all(sample[2] <= limit[2] for sample, limit in zip(samples, expected, strict=True))
    assert samples == expected or (any(statuses) and indexes != [4, 5, 6, 7])
