"""The IPFIX files of two routers of one link keep their own sampling rates."""

import pytest

from flow_encoding import INTERVAL, START, Exporter, build_flow, build_key


def encode_interval(exporter, interval_index, first_key, sampling_interval):
    """Returns a file of ten records of 1,000 bytes. It begins with `sampling_interval`, unless that is 1."""
    start = START + interval_index * INTERVAL
    options = [(149, 4, exporter.domain), (34, 4, sampling_interval)]
    content = b""
    if sampling_interval > 1:
        content += exporter.encode_records(options, template_id=300, scope_count=1, export_time=start)
    for index in range(10):
        flow = build_flow(1000, build_key(first_key + 10 * interval_index + index), start + 30 * index, 1)
        content += exporter.encode_records(flow, export_time=start + 30 * index + 2)
    return content


@pytest.mark.parametrize("second_domain", [2, 1], ids=["control", "equal-domain-ids"])
def test_unsampled_router_is_not_scaled_by_other_router(cluster, second_domain):
    """The first router samples 1 in 100, and the second does not sample. Their files cover the same times."""
    cluster.start_nodes()
    routers = [(Exporter(sequence=1000), 0, 100), (Exporter(domain=second_domain, sequence=50_000_000), 1000, 1)]
    file_names = [
        cluster.write_file(f"{index:02}-{first_key}.ipfix", encode_interval(exporter, index, first_key, interval))
        for index in range(12)
        for exporter, first_key, interval in routers
    ]
    cluster.run_tap(*file_names)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 12_120_000, f"is_complete: {cluster.is_complete()}"
