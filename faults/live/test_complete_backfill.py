"""A backfill that reaches the first live message leaves no mark."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter, build_key, build_record, encode_csv
from interval_checker import assert_exact_and_complete, encode_messages, list_samples


@pytest.mark.parametrize("case", ["control", "numbered-from-zero", "csv-remainder", "two-files", "newest-first"])
def test_complete_backfill_leaves_no_mark(cluster: Cluster, case: str) -> None:
    """Live input begins at minute 24. Files have all earlier records."""
    cluster.start_nodes()
    messages = encode_messages(Exporter(sequence=50_000))
    cluster.export_datagrams(messages[144:])
    rows = [build_record(START + 10 * index, 20_000, build_key(index), 1) for index in range(120, 144)]
    files = {
        "control": [messages[:144]],
        "numbered-from-zero": [encode_messages(Exporter(), range(144))],
        "csv-remainder": [messages[:120], [encode_csv(rows)]],
        "two-files": [messages[:120], messages[120:144]],
        "newest-first": [messages[120:144], messages[:120]],
    }
    for index, parts in enumerate(files[case]):
        cluster.send_file(f"flows-{index}", b"".join(parts))
    assert_exact_and_complete(cluster)


def test_lost_burst_after_file_from_zero_is_marked(cluster: Cluster) -> None:
    """The input equals that of the case numbered-from-zero, so it does not show the size of the loss."""
    cluster.start_nodes()
    exporter = Exporter()
    file_messages = encode_messages(exporter, range(144))
    exporter.sequence += 50_000
    live_messages = encode_messages(exporter, range(144, 360))
    assert live_messages == encode_messages(Exporter(sequence=50_000))[144:]
    cluster.export_datagrams(live_messages)
    cluster.send_file("flows.ipfix", b"".join(file_messages))
    cluster.publish_hours()
    assert len(cluster.list_unproven("gap")) == 1 and not cluster.get_defects()
    assert [minute for minute, coverage, _ in list_samples(cluster) if coverage != "measured"] == [20]
