"""`convert` accepts the consecutive files of one exporter."""

import pytest

from flow_encoding import START, Exporter, build_flow, build_key
from test_piped_runs import encode_total_message


@pytest.mark.parametrize("idle_timeout", [15, 300], ids=["control", "idle-flow"])
def test_consecutive_files_are_converted(cluster, idle_timeout):
    """Each file covers 5 minutes. The second has a flow that is exported `idle_timeout` after its last packet."""
    exporter = Exporter()
    cluster.write_file("1.ipfix", b"".join(encode_total_message(exporter, minute) for minute in range(1, 6)))
    idle_flow = build_flow(60, build_key(3), START + 310 - idle_timeout, 0)
    content = exporter.encode_records(idle_flow, template_id=257, export_time=START + 310)
    cluster.write_file("2.ipfix", content + b"".join(encode_total_message(exporter, minute) for minute in range(6, 11)))
    cluster.run_command("convert", "--output-dir", "traces", "1.ipfix", "2.ipfix")
    cluster.start_nodes()
    cluster.run_tap("traces/1.trace", "traces/2.trace")
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 10_060
