"""`dispute` reads the peer's samples, or refuses the file (docs/operating/planning.md, "Disputes")."""

import json

import pytest

from flow_encoding import INTERVAL, REQUEST, START, build_rate_records, encode_csv

FILES = {
    "control": ("In bps,Out bps", ["80 M,80 M"]),
    "daily-average": ("In bps,In 24h avg Mbps,Out bps,Out 24h avg Mbps", ["80000000,50,80000000,50"]),
    "milli-beside-mega": ("In bps,Out bps", ["80 M,80 M", "80000000000 m,80000000000 m"]),
}


@pytest.mark.parametrize("case", FILES)
def test_equal_samples_do_not_differ(cluster, case):
    cluster.start_nodes()
    records = build_rate_records(START, [80] * 12, direction="in", packets=1000)
    records += build_rate_records(START, [80] * 12, REQUEST, direction="out", packets=1000)
    cluster.send_file("a.csv", encode_csv(records))
    cluster.publish_hours()
    header, cells = FILES[case]
    rows = [f"{START + index * INTERVAL},{cells[index % len(cells)]}\n" for index in range(12)]
    cluster.write_file("peer.csv", "".join([f"time,{header}\n", *rows]).encode())
    result = cluster.run_command("dispute", "--link", "a", "peer.csv", "--format", "json", check=case == "control")
    if not result.returncode:
        assert [sample["peer"] for sample in json.loads(result.stdout)["samples"]] == [[80_000_000] * 2] * 12
