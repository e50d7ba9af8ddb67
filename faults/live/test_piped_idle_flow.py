"""A piped run continues the flows of the previous run, whichever row comes first."""

import pytest

from flow_encoding import START, build_key, build_nfdump_row, encode_nfdump
from interval_checker import assert_exact_and_complete
from test_piped_runs import MINUTES, build_interim_row, pipe_chunks


@pytest.mark.parametrize(
    ("idle_timeout", "convention"),
    [(60, "firewall-events"), (1800, "firewall-events"), (1800, "repeated-starts"), (1800, "running-totals")],
    ids=["control", "firewall-events", "repeated-starts", "running-totals"],
)
def test_flows_continue_after_row_of_idle_flow(cluster, idle_timeout, convention):
    """The second of three runs begins with another flow, which is exported `idle_timeout` after its last packet."""
    cluster.start_nodes()
    options = ["--time-zone", "UTC", "--interface", "11", *["--running-totals"] * (convention == "running-totals")]
    for offset in (0, 20, 40):
        path = {"input_snmp": 11, "output_snmp": 5}
        rows = [build_interim_row(convention, minute) | path for minute in MINUTES[offset : offset + 20]]
        if offset == 20:
            end = START + 60 * offset - idle_timeout
            rows.insert(0, build_nfdump_row(end, end, 60, build_key(5), input_snmp=4, output_snmp=5))
        assert pipe_chunks(cluster, [encode_nfdump(rows)], *options) == 0
    assert_exact_and_complete(cluster, 5000)
