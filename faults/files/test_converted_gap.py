"""`convert` fails for a series with a missing file, or its traces have the bytes of the files."""

import pytest

from cluster_driver import Cluster
from flow_encoding import START, Exporter, build_flow, build_key
from interval_checker import encode_messages, get_export_time

SAMPLING_INTERVAL = 100


@pytest.mark.parametrize("idle_timeout", [15, 300], ids=["control", "idle-flow"])
def test_idle_flow_hides_no_missing_file(cluster: Cluster, idle_timeout: int) -> None:
    """Each file covers one minute, and has one flow that is exported `idle_timeout` after its end."""
    cluster.start_nodes()
    exporter = Exporter()
    options = [(149, 4, 1), (34, 4, SAMPLING_INTERVAL)]
    messages = [exporter.encode_records(options, template_id=300, scope_count=1, export_time=START + 600)]
    for minute in range(10, 30):
        flow = build_flow(1000, build_key(100_000 + minute), START + 60 * minute - idle_timeout, 1)
        messages.append(exporter.encode_records(flow, export_time=get_export_time(6 * minute)))
        messages += encode_messages(exporter, range(6 * minute, 6 * minute + 6))
        cluster.write_file(f"{minute}.ipfix", b"".join(messages))
        messages = []
    minutes = [minute for minute in range(10, 30) if minute != 20]
    names = [f"{minute}.ipfix" for minute in minutes]
    if cluster.run_command("convert", "--output-dir", "traces", *names, check=False).returncode:
        return
    cluster.run_tap(*(f"traces/{minute}.trace" for minute in minutes))
    cluster.publish_hours()
    assert cluster.get_total_bytes() == len(minutes) * 121_000 * SAMPLING_INTERVAL
