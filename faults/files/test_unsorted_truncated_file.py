"""Rows may be in any order, so the lost end of a watched file can precede its readable rows."""

import pytest

from flow_encoding import build_records, encode_csv
from interval_checker import list_samples


@pytest.mark.parametrize("is_descending", [False, True], ids=["control", "newest-row-first"])
def test_truncated_file_marks_intervals_of_lost_rows(cluster, is_descending):
    """Two routers share a link. The second one's file is cut inside a row, at half of its length."""
    cluster.start_nodes()
    tap = cluster.start_tap("--watch", "watched", max_delay=600)
    content = encode_csv(build_records(sorted(range(120), reverse=is_descending), 1000, dst_port=2))
    files = {
        "router1.csv": encode_csv(build_records(range(120), 1000, dst_port=1)),
        "router2.csv": content[: content.index(b"\n", len(content) // 2) + 8],
    }
    for file_name, file_content in files.items():
        path = cluster.add_watched_file(file_name, file_content)
        cluster.wait_until(lambda path=path: not path.exists(), f"the move of {file_name}")
        cluster.wait_until_saved(tap)
    cluster.wait_until_published()
    wrong_samples = [sample for sample in list_samples(cluster) if sample[1] == "measured" and sample[2] != 20_000]
    assert not wrong_samples, f"expected 20000 bytes in each measured interval, got {wrong_samples}"
