"""U16: the files in which a live tap keeps subscribers' addresses expire with the log."""

import json
import time

import pytest

from cluster_driver import Cluster
from flow_encoding import START, build_record, encode_csv, format_time
from known_support import expire_first_hours


def encode_line(timestamp: float) -> str:
    return json.dumps({"time": format_time(timestamp), "source": "stdin", "cause": "", "content": "192.0.2.1"}) + "\n"


@pytest.mark.parametrize("route", ["socket", "watch"])
def test_rejected_and_skipped_input_expires_with_log(cluster: Cluster, route: str) -> None:
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv([build_record(START, 1000)]))
    expire_first_hours(cluster)
    spool = cluster.directory / "spool-a"
    spool.mkdir(exist_ok=True)
    recent_line = encode_line(time.time())
    old_run_id = START * 1000 << 20
    retained_name = f"skipped-{old_run_id}-00000002.{int(time.time()) * 1000}.old"
    for name in [
        f"skipped-{old_run_id}-00000000.old",
        f"skipped-{old_run_id}-00000001.{START * 1000}.old",
        retained_name,
    ]:
        (spool / name).write_text("192.0.2.1")
    (spool / "rejected.previous.jsonl").write_text(encode_line(START))
    (spool / "rejected.jsonl").write_text(encode_line(START + 1) + recent_line)

    cluster.start_listener() if route == "socket" else cluster.start_tap("--watch", "watched")

    cluster.wait_until(lambda: (spool / "rejected.jsonl").read_text() == recent_line, "the old line to be deleted")
    assert not (spool / "rejected.previous.jsonl").exists()
    assert [path.name for path in spool.glob("skipped-*")] == [retained_name]
