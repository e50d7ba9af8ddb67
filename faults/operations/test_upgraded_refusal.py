"""A file in refused/ makes its intervals partial, as its alarm states, whichever release has refused it."""

import pytest

from flow_encoding import build_records, encode_csv
from known_support import describe_range
from test_upgraded_ledger import RELEASE_0_2, start_release, upgrade_cluster


@pytest.mark.parametrize("release", ["SPLITPATH_0_3_BINARY", RELEASE_0_2], ids=["control", "from-0.2.0"])
def test_file_refused_before_upgrade_is_marked(cluster, release):
    start_release(cluster, release)
    cluster.watch_files({"first.csv": encode_csv(build_records(range(120), 1000))})
    cluster.watch_files({"second.csv": encode_csv(build_records(range(120), 2000))})
    upgrade_cluster(cluster)
    tap = cluster.start_tap("--watch", "watched")
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert (cluster.watched_directory / "refused" / "second.csv").exists()
    cluster.publish_hours()
    assert not cluster.is_complete(), describe_range(cluster)
