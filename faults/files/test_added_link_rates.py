"""An added link scales each file with the sampling rate of that file's time, also after a backfill."""

from collections import Counter

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter
from interval_checker import INTERVAL_BYTES, assert_measured_intervals_exact, encode_messages

FIELDS = [(10, 4, 11), (14, 4, 12)]
MAPPINGS = ["--interface=11", "--interface=12=b"]
EXPECTED_BYTES = Counter({minute: INTERVAL_BYTES * (1 if minute < 20 else 10) for minute in range(0, 60, 5)})


def encode_announcement(exporter: Exporter, export_time: int) -> bytes:
    record = [(149, 4, exporter.domain), (34, 4, 10)]
    return exporter.encode_records(record, template_id=300, scope_count=1, export_time=export_time)


def write_files(cluster: Cluster, prefix: bytes = b"") -> list[str]:
    """Writes three files of 20 minutes. At minute 20, the exporter restarts with a sampling interval of 10."""
    exporter = Exporter()
    files = [
        [prefix, *encode_messages(Exporter(), range(120), fields=FIELDS)],
        [encode_announcement(exporter, START + 1200), *encode_messages(exporter, range(120, 240), fields=FIELDS)],
        encode_messages(exporter, range(240, 360), fields=FIELDS),
    ]
    return [cluster.write_file(f"{index}.ipfix", b"".join(messages)) for index, messages in enumerate(files)]


@pytest.mark.parametrize("has_backfill", [False, True], ids=["control", "backfill"])
def test_added_link_keeps_current_rate_after_backfill(cluster: Cluster, has_backfill: bool) -> None:
    cluster.start_nodes("a", "b")
    names = write_files(cluster)
    cluster.run_tap(MAPPINGS[0], *names[:2])
    if has_backfill:
        cluster.run_tap(*MAPPINGS, names[0], check=False)
    cluster.run_tap(*MAPPINGS, names[2])
    assert_measured_intervals_exact(cluster, EXPECTED_BYTES, "b")


@pytest.mark.parametrize("has_other_domain", [False, True], ids=["control", "other-domain"])
def test_backfill_beside_sampled_domain_gets_no_later_rate(cluster: Cluster, has_other_domain: bool) -> None:
    cluster.start_nodes("a", "b")
    names = write_files(cluster, encode_announcement(Exporter(domain=9), START) * has_other_domain)
    cluster.run_tap(MAPPINGS[0], *names)
    cluster.run_tap(*MAPPINGS, *names, check=False)
    for link in "ab":
        assert_measured_intervals_exact(cluster, EXPECTED_BYTES, link)
