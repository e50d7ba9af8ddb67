"""The last file can be sent again with `--retired-exporter`, whatever its records depend on."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, build_nfdump_row, encode_nfdump
from known_support import assert_exact


@pytest.mark.parametrize("case", ["running-totals", "repeated-starts", "firewall-updates"])
def test_last_file_is_accepted_with_retired_exporter(cluster: Cluster, case: str) -> None:
    cluster.start_nodes()
    has_totals = case == "running-totals"
    columns = {"out_bytes": 0, "connect_id": 7, "event_id": 5} if case == "firewall-updates" else {}
    rows = [
        build_nfdump_row(START, START + 60 * minute, 1000 * (minute if has_totals else 1), **columns)
        for minute in range(1, 31)
    ]
    options = ["--time-zone", "UTC", *["--running-totals"] * has_totals]
    names = [cluster.write_file(f"{index}.json", encode_nfdump(rows[10 * index :][:10])) for index in range(3)]
    cluster.run_tap(*options, *names[:2])
    cluster.run_tap(*options, "--retired-exporter", "192.0.2.9", names[1])
    cluster.run_tap(*options, names[2])
    cluster.publish_hours()
    assert_exact(cluster, 30_000)
