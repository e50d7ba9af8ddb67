"""N37: a peer's file whose numbers contain the field delimiter is read correctly, or refused."""

import json

import pytest

from billing_support import parse_date
from flow_encoding import DAY, INTERVAL, build_rate_records, encode_csv, format_time

DAY_START = parse_date("2026-11-03")
MEGABIT_RATES = [500 + index * index * 7919 % 900 for index in range(DAY // INTERVAL)]
FORMATS = {"control": '"{:,}.0"', "digit-grouping": "{:,}.0", "decimal-comma": "{},0"}


@pytest.mark.parametrize("case", FORMATS)
def test_row_with_extra_fields_is_not_misread(cluster, case):
    cluster.start_nodes()
    inbound = build_rate_records(DAY_START, MEGABIT_RATES, direction="in")
    outbound = build_rate_records(DAY_START, [2 * rate for rate in MEGABIT_RATES], direction="out")
    cluster.send_file("a.csv", encode_csv(inbound + outbound))
    cluster.publish_hours(DAY_START + DAY)
    format_rate = FORMATS[case].format
    rows = [
        {"time": format_time(DAY_START + index * INTERVAL), "in_mbps": format_rate(rate)}
        | {"out_mbps": format_rate(2 * rate)}
        for index, rate in enumerate(MEGABIT_RATES)
    ]
    file_name = cluster.write_file("peer.csv", encode_csv(rows))

    result = cluster.run_command("dispute", "--link", "a", "--format", "json", file_name, check=case == "control")

    if result.returncode == 0:
        assert json.loads(result.stdout)["difference_percent"] == 0
