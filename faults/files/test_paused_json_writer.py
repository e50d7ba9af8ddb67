"""A JSON file whose writer pauses leaves no mark once it is complete."""

import time

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_key, build_nfdump_row, encode_nfdump
from known_support import assert_exact_and_unmarked

RECORD_COUNT = 20_000


@pytest.mark.parametrize("case", ["control", "inside-object", "preallocated"])
def test_completed_json_file_leaves_no_mark(cluster, case):
    """Each object has several lines, like those of nfdump. In the control, the writer pauses between two."""
    starts = (START + index * HOUR // RECORD_COUNT for index in range(RECORD_COUNT))
    content = encode_nfdump([build_nfdump_row(start, start, 1000, build_key(i)) for i, start in enumerate(starts)])
    pause_offset = content.index(b"{" if case == "control" else b"in_bytes", 1 << 19)
    cluster.start_nodes()
    tap = cluster.start_tap("--watch", "watched", "--time-zone", "UTC")
    path = cluster.watched_directory / "flows.json"
    with path.open("wb", buffering=0) as file:
        file.truncate(len(content) if case == "preallocated" else 0)
        file.write(content[:pause_offset])
        poll_until(lambda: not path.exists(), 10)
        time.sleep(0.2)
        file.write(content[pause_offset:])
    cluster.wait_until((cluster.watched_directory / "sent" / path.name).exists, "the move to sent/")
    time.sleep(5)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert_exact_and_unmarked(cluster, 1000 * RECORD_COUNT)
