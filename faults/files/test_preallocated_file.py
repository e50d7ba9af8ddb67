"""A watched file whose writer sets its length first leaves no mark once it is complete."""

import time

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_key, build_record, encode_csv

RECORD_COUNT = 60_000
PAUSE_OFFSET = 1 << 20


@pytest.mark.parametrize("is_preallocated", [False, True], ids=["control", "preallocated"])
def test_completed_file_leaves_no_mark(cluster, is_preallocated):
    """While the writer pauses, over 1 MiB of zeros follow its rows, as during a copy to an SMB share."""
    starts = (START + index * HOUR // RECORD_COUNT for index in range(RECORD_COUNT))
    content = encode_csv([build_record(start, 1000, build_key(index), packets=1) for index, start in enumerate(starts)])
    cluster.start_nodes()
    tap = cluster.start_tap("--watch", "watched")
    path = cluster.watched_directory / "flows.csv"
    with path.open("wb", buffering=0) as file:
        file.truncate(len(content) if is_preallocated else 0)
        file.write(content[:PAUSE_OFFSET])
        poll_until(lambda: not path.exists(), 10)
        time.sleep(0.2)
        file.write(content[PAUSE_OFFSET:])
    cluster.wait_until((cluster.watched_directory / "sent" / path.name).exists, "the move to sent/")
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 1000 * RECORD_COUNT
    assert cluster.is_complete(), cluster.get_defects()
