"""Running totals of two meters add no mark if a file delivers them again."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, INTERVAL, START, Exporter, build_key_fields, build_time_fields
from interval_checker import assert_exact_and_complete, list_samples

ACTIVE_TIMEOUT = 60
BYTES_PER_SECOND = 1000


def encode_files(egress_offset: int) -> list[bytes]:
    """Returns 5-minute files of one flow. Its egress meter exports `egress_offset` seconds before its ingress meter."""
    exporter = Exporter(sequence=1000)
    exports = [(end, 0) for end in range(ACTIVE_TIMEOUT, HOUR + 1, ACTIVE_TIMEOUT)]
    exports += [(end - egress_offset, 1) for end, _ in exports[1:]]
    files = [b""] * 12
    for end, point in sorted(exports):
        record = [*build_key_fields(), *build_time_fields(START, START + end), (10, 4, 1), (14, 4, 11), (61, 1, point)]
        record += [(85, 8, end * BYTES_PER_SECOND), (86, 8, end)]
        files[(end - 1) // INTERVAL] += exporter.encode_records(record, export_time=START + end)
    return files


@pytest.mark.parametrize("delivery", ["extended", "merged", "overlapping"])
@pytest.mark.parametrize("egress_offset", [5, 0], ids=["other-timer", "control"])
def test_repeated_totals_add_no_mark(cluster: Cluster, egress_offset: int, delivery: str) -> None:
    files = encode_files(egress_offset)
    contents = {
        "extended": [b"".join(files[:6]), b"".join(files)],
        "merged": [*files, b"".join(files)],
        "overlapping": [b"".join(files[:7]), b"".join(files[5:])],
    }[delivery]
    cluster.start_nodes()
    for index, content in enumerate(contents):
        cluster.send_file(f"{index}.ipfix", content, "--interface", 11)
    assert_exact_and_complete(cluster, INTERVAL * BYTES_PER_SECOND)


@pytest.mark.parametrize("is_merged", [False, True], ids=["alone", "merged"])
def test_late_totals_keep_their_mark(cluster: Cluster, is_merged: bool) -> None:
    files = encode_files(5)
    cluster.start_nodes()
    for index, content in enumerate([files[:5], files[7:], files if is_merged else files[5:7]]):
        cluster.send_file(f"{index}.ipfix", b"".join(content), "--interface", 11)
    cluster.publish_hours()
    assert [coverage for _, coverage, _ in list_samples(cluster)[5:7]] == ["partial"] * 2
    assert cluster.has_diagnostic("later records of its flows were counted first")
