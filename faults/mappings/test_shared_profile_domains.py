"""VE2: healthy links that 0.5.0 reports as measured must stay so, if one profile lists the domains of all routers."""

import pytest

from interval_checker import MESSAGE_COUNT, assert_exact_and_complete
from test_own_exporters import ADDRESSES, MAPPINGS, Routers, wait_until_links_saved


@pytest.mark.parametrize("is_shared", [False, True], ids=["control", "shared-profile"])
def test_profile_without_addresses_keeps_healthy_links_complete(cluster, is_shared):
    """Each declared domain sends all its messages to the tap."""
    cluster.start_nodes(*ADDRESSES)
    for domain, link in enumerate(ADDRESSES, 1):
        cluster.declare_exporter(link, domains=[1, 2, 3] if is_shared else [domain])
    tap = cluster.start_listener(*MAPPINGS)
    Routers(cluster, domains=(1, 2, 3)).send_messages(range(MESSAGE_COUNT), tap)
    wait_until_links_saved(cluster, tap)
    tap.stop_process()
    for link in ADDRESSES:
        assert_exact_and_complete(cluster, link=link)
