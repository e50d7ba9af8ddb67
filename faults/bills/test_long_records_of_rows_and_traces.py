"""J18: nfdump's rows and converted traces follow the same rules for long records as IPFIX."""

import pytest

from flow_encoding import (
    HOUR,
    REPLY,
    START,
    Exporter,
    build_flow,
    build_key,
    build_nfdump_row,
    encode_nfdump,
)
from interval_checker import list_samples
from review_support import issue_bill

# The bytes of one minute at 1 Mbit/s.
MINUTE_BYTES = 7_500_000
DIRECTION = ["--subscriber-prefix", "10.0.0.0/8"]


def send_flows(cluster, flows, input_format):
    """Each of `flows` is (start, end, byte_count, key). The link declares an active timeout of 60 s."""
    cluster.start_nodes()
    cluster.declare_exporter(active_timeout="60s")
    if input_format == "nfdump":
        rows = [build_nfdump_row(*flow, in_packets=flow[2] // 1500 + 1, ip4_router="192.0.2.9") for flow in flows]
        cluster.send_file("flows.json", encode_nfdump(rows), *DIRECTION, "--time-zone", "UTC")
    else:
        exporter = Exporter()
        messages = [
            exporter.encode_records(build_flow(byte_count, key, start, end - start), export_time=end)
            for start, end, byte_count, key in flows
        ]
        path = cluster.write_file("flows.ipfix", b"".join(messages))
        convert_command = ["convert", "--output-dir", "traces", path]
        if input_format == "trace" and cluster.run_command(*convert_command, check=False).returncode == 0:
            path = "traces/flows.trace"
        cluster.run_tap(*DIRECTION, path)
    cluster.publish_hours()


def build_short_flow(minute):
    return START + 60 * minute - 2, START + 60 * minute - 1, 100, build_key(100 + minute)


@pytest.mark.parametrize("input_format", ["ipfix", "nfdump", "trace"], ids=["control", "nfdump", "trace"])
def test_records_of_30_minutes_are_not_billed_without_acceptance(cluster, input_format):
    """VH5. `convert` may also refuse the file."""
    flows = []
    for minute in range(1, 76):
        flows.append(build_short_flow(minute))
        if minute % 30 == 0:
            flows.append((START + 60 * (minute - 30), START + 60 * minute, 30 * MINUTE_BYTES, build_key(minute)))
    send_flows(cluster, flows, input_format)
    result = issue_bill(cluster)
    assert result.returncode and "--allow-" in result.stderr, result.stderr


@pytest.mark.parametrize("input_format", ["ipfix", "nfdump"], ids=["control", "nfdump"])
def test_resumed_flow_with_repeated_start_is_exact_or_partial(cluster, input_format):
    """VH5: a flow that began 3 hours ago is idle until minute 11, and then has 1 Mbit/s."""
    flows = []
    for minute in range(-14, 76):
        flows.append(build_short_flow(minute))
        if minute >= 12:
            flows.append((START - 3 * HOUR, START + 60 * minute, MINUTE_BYTES, REPLY._replace(dst_ip="10.9.9.9")))
    send_flows(cluster, flows, input_format)
    for minute, coverage, byte_count in list_samples(cluster):
        expected_bytes = 500 + MINUTE_BYTES * min(5, max(0, minute - 6))
        assert coverage != "measured" or byte_count == expected_bytes, f"the interval at minute {minute}"
