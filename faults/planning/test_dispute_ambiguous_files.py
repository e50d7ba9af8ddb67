"""A peer's file that describes our traffic gives our rate, or is refused."""

import json
from random import Random

import pytest

from billing_support import parse_date
from flow_encoding import DAY, INTERVAL, build_rate_records, encode_csv, format_time

# Each format string gets the inbound rate of one interval in Mbit/s, its half and its double.
LAYOUTS = {
    "minimum_column": ("time,in_min_kbps,in_avg_mbps,out_mbps", "{time},{half}000,{rate},0"),
    "maximum_column": ("time,Maximum In (Mbps),Average In,Out (Mbps)", "{time},{double},{rate} Mbps,0"),
    "milli_prefix": ("time,in_bps,out_bps", "{time},{rate} M,950 m"),
    "two_ports": ("time,port,in_mbps,out_mbps", "{time},xe-0,{half},0\n{next_second},xe-1,{half},0"),
    "control": ("time,in_max_mbps,in_mbps,out_mbps", "{time},{double},{rate},0"),
}


@pytest.mark.parametrize("case", LAYOUTS)
def test_peer_rate_is_exact_or_refused(cluster, case):
    random = Random(1)
    start = parse_date("2026-11-02")
    rates = [2 * random.randint(50, 450) for _ in range(DAY // INTERVAL)]
    cluster.start_nodes()
    cluster.send_file("a.csv", encode_csv(build_rate_records(start, rates, direction="in")))
    cluster.publish_hours(start + 2 * DAY)
    header, row_format = LAYOUTS[case]
    rows = [
        row_format.format(
            time=format_time(timestamp),
            next_second=format_time(timestamp + 1),
            rate=rate,
            half=rate // 2,
            double=2 * rate,
        )
        for timestamp, rate in zip(range(start, start + DAY, INTERVAL), rates, strict=True)
    ]
    cluster.write_file("peer.csv", "\n".join([header, *rows]).encode())
    result = cluster.run_command("dispute", "--link", "a", "peer.csv", "--format", "json", check=case == "control")
    if result.returncode:
        assert "sample file" in result.stderr
    else:
        dispute = json.loads(result.stdout)
        assert dispute["peer_bits_per_second"] == dispute["own_bits_per_second"]
