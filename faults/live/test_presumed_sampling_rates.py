"""Records that were counted at a presumed rate are marked once another rate is announced.

All sampled bytes are estimates, so only a partial mark tells these intervals from those with the right rate.
"""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import Exporter, build_data_set
from interval_checker import (
    INTERVAL_BYTES,
    MESSAGE_COUNT,
    assert_measured_intervals_exact,
    encode_messages,
    get_export_time,
)

# Juniper's default refresh period of 600 s, in messages.
OPTIONS_PERIOD = 60


def encode_options(exporter, index, interval):
    """Returns the options template and its record in two datagrams, with the process scope of a Juniper MX."""
    fields = [(144, 4, 2), (34, 4, interval)]
    sets = [exporter.build_template_set(512, fields, 1), build_data_set(512, fields)]
    return [exporter.encode_sets(flow_set, export_time=get_export_time(index)) for flow_set in sets]


@pytest.mark.parametrize("case", ["control", "first-record-lost", "file"])
def test_records_after_options_timeout_are_marked(cluster, case):
    """The first options record is lost, and the next one follows after 20 minutes."""
    cluster.start_nodes()
    exporter = Exporter(sequence=5000)
    first_part = encode_options(exporter, 0, 1000)[: 2 if case == "control" else 1]
    first_part += encode_messages(exporter, range(2 * OPTIONS_PERIOD))
    second_part = encode_options(exporter, 2 * OPTIONS_PERIOD, 1000)
    second_part += encode_messages(exporter, range(2 * OPTIONS_PERIOD, MESSAGE_COUNT))
    if case == "file":
        cluster.send_file("flows.ipfix", b"".join(first_part + second_part))
    else:
        tap, sender = cluster.start_listener(), cluster.open_sender()
        for datagrams in (first_part, second_part):
            send_datagrams(sender, datagrams, tap)
            cluster.wait_until_saved(tap)
        tap.stop_process()
    assert_measured_intervals_exact(cluster, 1000 * INTERVAL_BYTES)


@pytest.mark.parametrize("first_options_index", [0, OPTIONS_PERIOD - 1], ids=["control", "own-rate-later"])
def test_records_with_rate_of_other_domain_are_marked(cluster, first_options_index):
    """Two line cards sample 1 in 4,000 and 1 in 100. The tap starts just before the first one's options."""
    cluster.start_nodes()
    cards = [(Exporter(domain=524288, sequence=5000), 4000, 0)]
    cards += [(Exporter(domain=589824, sequence=9000), 100, first_options_index)]
    datagrams = []
    for index in range(MESSAGE_COUNT):
        for exporter, interval, options_index in cards:
            if index % OPTIONS_PERIOD == options_index:
                datagrams += encode_options(exporter, index, interval)
            datagrams += encode_messages(exporter, [index], first_key=exporter.domain)
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster, 4100 * INTERVAL_BYTES)


@pytest.mark.parametrize("change_index", [3 * OPTIONS_PERIOD, 2 * OPTIONS_PERIOD + 1], ids=["control", "at-refresh"])
def test_rate_change_between_announcements_is_marked(cluster, change_index):
    """The operator changes the interval from 1,000 to 100. The router states that at its next regular refresh."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        interval = 1000 if index < change_index else 100
        if index % OPTIONS_PERIOD == 0:
            datagrams += encode_options(exporter, index, interval)
        for part in range(1000 // interval):
            datagrams += encode_messages(exporter, [index], first_key=part << 16)
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster, 1000 * INTERVAL_BYTES)


@pytest.mark.parametrize("is_removed", [False, True], ids=["control", "override-removed"])
def test_interface_rate_ends_when_it_is_no_longer_announced(cluster, is_removed):
    """Interface 11 had its own interval of 100 until 3 hours before the records, and then has the system's 1,000."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(-4 * MESSAGE_COUNT, MESSAGE_COUNT):
        if index % 6 == 0:
            options = {"scope_count": 1, "export_time": get_export_time(index)}
            datagrams.append(exporter.encode_records([(144, 4, 1), (34, 4, 1000)], template_id=300, **options))
            has_override = index < -3 * MESSAGE_COUNT
            if has_override or not is_removed:
                fields = [(10, 4, 11), (34, 4, 100 if has_override else 1000)]
                datagrams.append(exporter.encode_records(fields, template_id=301, **options))
        if index >= 0:
            datagrams += encode_messages(exporter, [index], fields=[(10, 4, 11), (14, 4, 1)])
    cluster.export_datagrams(datagrams, "--interface", 11)
    assert_measured_intervals_exact(cluster, 1000 * INTERVAL_BYTES)
