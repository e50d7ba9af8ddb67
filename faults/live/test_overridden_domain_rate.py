"""Bytes are never reported as exact if their sampling rate was announced only later."""

import pytest

from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, MESSAGE_COUNT, encode_messages, get_export_time

DOMAIN_SCOPE = 149


@pytest.mark.parametrize("domain_interval", [500, 1], ids=["control", "unsampled-domain-first"])
def test_records_before_interface_rate_are_marked(cluster, domain_interval):
    """After an hour, a router announces its domain's default rate, and in the same second that of interface 11."""
    cluster.start_nodes()
    exporter, path = Exporter(sequence=5000), [(10, 4, 11), (14, 4, 12)]
    datagrams = encode_messages(exporter, fields=path)
    export_time = get_export_time(MESSAGE_COUNT - 1)
    for template_id, scope, interval in [(300, (DOMAIN_SCOPE, 4, 1), domain_interval), (301, (10, 4, 11), 1000)]:
        options = [scope, (34, 4, interval)]
        datagrams.append(
            exporter.encode_records(options, template_id=template_id, scope_count=1, export_time=export_time)
        )
    datagrams += encode_messages(exporter, range(MESSAGE_COUNT, MESSAGE_COUNT + 30), fields=path)
    cluster.export_datagrams(datagrams, "--interface", "11")
    cluster.publish_hours()
    statement = cluster.get_statement()
    is_marked = statement["range"]["is_estimate"] or not statement["range"]["is_complete"]
    assert statement["total_bytes"] == 12 * 1000 * INTERVAL_BYTES or is_marked, statement["total_bytes"]
