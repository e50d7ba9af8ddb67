"""K37: the input of one key and slice is not divided, so it can exceed the memory budget."""

import gzip

import pytest

from flow_encoding import START
from known_support import set_node_settings

BUDGET_MIB = 256
RECORD_COUNT = 1_500_000


@pytest.mark.slow
@pytest.mark.parametrize("protocol_count", [RECORD_COUNT, 10], ids=["distinct", "control"])
def test_key_with_distinct_attributes_stays_within_memory_budget(cluster, protocol_count):
    """The records lie within 20 s. A holder combines only those with the same application protocol."""
    cluster.start_nodes()
    set_node_settings(cluster, "engine", memory_budget_bytes=BUDGET_MIB << 20)
    with gzip.open(cluster.directory / "flows.csv.gz", "wt", compresslevel=1) as file:
        file.write("start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes,app_protocol\n")
        for index in range(RECORD_COUNT):
            start_ms = (START + 60) * 1000 + index * 20_000 // RECORD_COUNT
            file.write(f"{start_ms},{start_ms},6,10.0.0.1,10.0.0.2,1024,443,100,protocol-{index % protocol_count}\n")
    cluster.run_tap("flows.csv.gz", timeout=180)
    cluster.publish_hours(timeout=120)
    assert cluster.get_total_bytes() == 100 * RECORD_COUNT
    print(f"peak resident set size: {cluster.get_peak_memory_mib()} MiB")
    assert cluster.get_peak_memory_mib() <= BUDGET_MIB
