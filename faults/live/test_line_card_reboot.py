"""A line card gets its router's sampling rate after a reboot, or its intervals are partial."""

import pytest

from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, MESSAGE_COUNT, encode_messages, get_export_time, list_samples

SYSTEM_SCOPE = 1
SAMPLING_INTERVAL = 1000


@pytest.mark.parametrize("is_uptime_reset", [False, True], ids=["control", "uptime-reset"])
def test_system_sampling_rate_applies_after_line_card_reboot(cluster, is_uptime_reset):
    """A NetFlow v9 router announces its rate every minute in domain 0, and a line card with its own uptime exports
    domain 256 from the same port. The card's sequence number begins again 50 minutes before the checked hour."""
    cluster.start_nodes()
    router, card = Exporter(9, domain=0, sequence=5000), Exporter(9, domain=256, sequence=5000)
    minute_indexes, datagrams = range(-MESSAGE_COUNT, MESSAGE_COUNT, 6), []
    options = [(SYSTEM_SCOPE, 4, 0), (34, 4, SAMPLING_INTERVAL)]
    for index in range(-MESSAGE_COUNT, MESSAGE_COUNT):
        export_time = get_export_time(index)
        if index == -300:
            card.sequence = 0
            card.boot_time = export_time - 5 if is_uptime_reset else card.boot_time
        if index in minute_indexes:
            datagrams.append(router.encode_records(options, template_id=300, scope_count=1, export_time=export_time))
        datagrams += encode_messages(card, [index], minute_indexes, first_key=100_000)
    cluster.export_datagrams(datagrams)
    cluster.publish_hours()
    measured_bytes = {byte_count for _, coverage, byte_count in list_samples(cluster) if coverage == "measured"}
    is_estimate = cluster.get_statement()["range"]["is_estimate"]
    assert measured_bytes <= {INTERVAL_BYTES * SAMPLING_INTERVAL}, f"is_estimate: {is_estimate}"
