"""VE1: a router that is added to a link must mark it if its export has a gap (PC1, PT16)."""

import pytest

from interval_checker import MESSAGE_COUNT, list_samples
from test_own_exporters import ADDRESSES, MAPPINGS, Routers, wait_until_links_saved

# Link b gets interface 11 of the third router, which has fed only link c.
ADDED = ["127.0.0.2/11", "127.0.0.3/11=b", "127.0.0.4/11=b", "127.0.0.4/12=c"]
ADDED_OPTIONS = [option for mapping in ADDED for option in ("--interface", mapping)]
# The messages of minutes 20 and 35.
CHANGE_INDEX, RESUME_INDEX = 120, 210


@pytest.mark.parametrize("trigger", ["control", "new-spool", "later-new-spool"])
def test_missing_export_of_added_router_marks_link(cluster, trigger):
    """The third router's messages of minutes 20 to 35 are lost."""
    cluster.start_nodes(*ADDRESSES)
    routers = Routers(cluster, domains=(1, 2, 3))
    tap = cluster.start_listener(*MAPPINGS)
    routers.send_messages(range(CHANGE_INDEX), tap)
    wait_until_links_saved(cluster, tap)
    tap.stop_process()
    spool_directory = "spool-new" if trigger == "new-spool" else ""
    tap = cluster.start_listener(*ADDED_OPTIONS, port=tap.port, spool_directory=spool_directory)
    routers.send_messages(range(CHANGE_INDEX, RESUME_INDEX), tap, links="ab")
    if trigger == "later-new-spool":
        wait_until_links_saved(cluster, tap)
        tap.stop_process()
        tap = cluster.start_listener(*ADDED_OPTIONS, port=tap.port, spool_directory="spool-new")
    routers.send_messages(range(RESUME_INDEX, MESSAGE_COUNT), tap)
    wait_until_links_saved(cluster, tap)
    tap.stop_process()
    cluster.publish_hours()
    samples = list_samples(cluster, "b")
    assert [coverage for minute, coverage, _ in samples if 20 <= minute < 35] == ["partial"] * 3, samples
