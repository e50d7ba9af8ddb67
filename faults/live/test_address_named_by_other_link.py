"""A link whose mapping names no exporter stays complete if the standby has another source address."""

import pytest

from interval_checker import INTERVAL_BYTES, assert_exact_and_complete
from test_mapped_exporter_address import CHANGE_INDEX, encode_exports, send_alternately


@pytest.mark.parametrize("other_mapping", ["12=b", "127.0.0.3/12=b"], ids=["control", "named-by-other-link"])
def test_mapping_of_other_link_causes_no_silence(cluster, other_mapping):
    """The active tap receives the second router from 127.0.0.3, and the standby from 127.0.0.4."""
    cluster.start_nodes("a", "b")
    options = ["--standby", "--interface", 11, "--interface", other_mapping]
    active = cluster.start_listener(*options, spool_directory="spool-0")
    cluster.wait_until_saved(active)
    standby = cluster.start_listener(*options, spool_directory="spool-1")
    cluster.wait_until(lambda: cluster.get_tap_status()["standby_count"] == 1, "a standby")
    first, second, second_copy = map(cluster.open_sender, ["127.0.0.2", "127.0.0.3", "127.0.0.4"])
    exports = encode_exports()
    for senders, tap in [([first, second_copy], standby), ([first, second], active)]:
        send_alternately(senders, [export[:CHANGE_INDEX] for export in exports], tap)
    cluster.wait_until_saved(active)
    active.stop_process()
    send_alternately([first, second_copy], [export[CHANGE_INDEX:] for export in exports], standby)
    cluster.wait_until_saved(standby)
    standby.stop_process()
    assert_exact_and_complete(cluster, 2 * INTERVAL_BYTES)
