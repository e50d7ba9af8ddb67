"""A change of the kind of input is no silence of a router that keeps exporting."""

import pytest

from flow_encoding import HOUR, START, Exporter
from test_inherited_silence_end import ADDRESSES, send_input


def list_coverage(cluster):
    """Publishes the second hour, and returns the coverage of its intervals."""
    cluster.publish_hours(START + 2 * HOUR)
    statement = cluster.get_statement("a", "--samples", start=START + HOUR, end=START + 2 * HOUR)
    return [sample["coverage"] for sample in statement["samples"]]


@pytest.mark.parametrize("domains", [[1, 2], [0, 1]], ids=["control", "domain-0"])
def test_rows_after_ipfix_files_leave_no_mark(cluster, domains):
    cluster.start_nodes()
    exporters = [Exporter(domain=domain, sequence=router << 28) for router, domain in enumerate(domains)]
    senders = [cluster.open_sender(address) for address in ADDRESSES]
    for kind, indexes in [("udp", range(360, 500)), ("ipfix", range(500, 590)), ("nfdump", range(590, 720))]:
        send_input(cluster, kind, exporters, senders, indexes)
    assert set(coverage := list_coverage(cluster)) == {"measured"}, str(coverage)
