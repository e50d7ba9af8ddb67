"""An archive that the operator made in sent/ under 0.3.0 delivers nothing after the upgrade."""

import gzip
import os
import time

import pytest

from flow_encoding import build_records, encode_csv
from known_support import withdraw_records


@pytest.mark.parametrize("case", ["control", "archived", "merged"])
def test_withdrawn_file_stays_withdrawn_after_upgrade(cluster, case):
    """The archive is written like the output of `gzip -c`, which takes 0.3 s. No tap runs meanwhile."""
    current_binary = cluster.binary
    cluster.binary = os.environ.get("SPLITPATH_0_3_BINARY") or pytest.skip("SPLITPATH_0_3_BINARY is unset")
    cluster.start_nodes()
    parts = {"flows.csv": range(60), "rest.csv": range(60, 120)} if case == "merged" else {"flows.csv": range(120)}
    cluster.watch_files({name: encode_csv(build_records(indexes, 1000)) for name, indexes in parts.items()})
    withdraw_records(cluster)
    sent_path = cluster.watched_directory / "sent" / "flows.csv"
    if case != "control":
        with sent_path.with_suffix(".csv.gz").open("wb") as archive:
            time.sleep(0.3)
            archive.write(gzip.compress(b"".join(sent_path.with_name(name).read_bytes() for name in parts)))
        sent_path.unlink()
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    tap = cluster.start_tap("--watch", "watched")
    time.sleep(8)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 0
