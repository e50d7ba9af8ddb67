"""VB5: an outage that 0.5.0 has derived from counters that never count (FD1) must not be billed after the upgrade."""

import os

import pytest

from cluster_driver import poll_until
from field_support import PolledRouter, issue_bill
from flow_encoding import HOUR, START
from test_field_polled_counters import NAME, PACKET_RATE, send_flows


@pytest.mark.slow
@pytest.mark.parametrize("is_upgraded", [False, True], ids=["control", "published-by-0.5.0"])
def test_false_outage_is_not_billed(cluster, is_upgraded):
    """The meter fails from minute 20 to minute 40. The operator answers the mismatch with a tolerance of 100."""
    current_binary = cluster.binary
    if is_upgraded:
        cluster.binary = os.environ.get("SPLITPATH_0_5_BINARY") or pytest.skip("SPLITPATH_0_5_BINARY is not set")
    cluster.start_nodes()
    interface = {"name": NAME, "octets": [0, 0], "packets": [0, 0]}
    PolledRouter(cluster, lambda _: interface, "--interface", 11, "--confirm-interface", f"11={NAME}").poll_hour()
    send_flows(cluster, [PACKET_RATE] * 4 + [0] * 4 + [PACKET_RATE] * 4)
    cluster.run_command("links", "set-counter-tolerance", 100, "a", "--from", START, "--to", START + HOUR)
    cluster.wait_until_published()
    cluster.stop_nodes()
    cluster.binary = current_binary
    cluster.start_nodes()
    cluster.wait_until(lambda: not cluster.run_command("nodes", "finish-upgrade", check=False).returncode, "upgrade")
    cluster.wait_until_published()

    poll_until(lambda: not cluster.is_complete(), 15)

    unmeasured_count = cluster.get_statement()["range"]["unmeasured_sample_count"]
    assert (unmeasured_count, issue_bill(cluster).returncode != 0) == (4, True)
