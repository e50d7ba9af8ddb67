"""A router's two destinations are two transport sessions, each with its own sequence numbers and template ids
(RFC 7011 sections 3.1 and 3.4.1). A takeover then affects only the intervals around it."""

import time

import pytest

from cluster_driver import poll_until, send_datagrams
from flow_encoding import START, Exporter, Key, build_data_set, build_key, build_key_fields, build_uptime_fields
from interval_checker import (
    MESSAGE_COUNT,
    MESSAGE_PERIOD,
    assert_measured_intervals_exact,
    get_export_time,
    list_samples,
)

# The default template timeout of Cisco IOS XR, 30 minutes, in messages.
TEMPLATE_PERIOD = 180
TAKEOVER_INDEX = 45
RECORD_COUNT = 10
RECORD_BYTES = 1000
INTERVAL_BYTES = 30 * 2 * RECORD_COUNT * RECORD_BYTES


def build_family_records(index, is_ipv6):
    start = START + index * MESSAGE_PERIOD
    numbers = range(index * RECORD_COUNT, (index + 1) * RECORD_COUNT)
    keys = [Key(f"2001:db8::{number:x}", "2001:db8:1::1") if is_ipv6 else build_key(number) for number in numbers]
    fields = [(2, 4, 1), (1, 4, RECORD_BYTES)]
    return [[*fields, *build_key_fields(key), *build_uptime_fields(start, start + 1)] for key in keys]


def encode_export(exporter, template_ids, indexes, has_templates=True):
    """`template_ids` are those of IPv4 and IPv6."""
    for index in indexes:
        for is_ipv6, template_id in enumerate(template_ids):
            records = build_family_records(index, is_ipv6)
            sets = [exporter.build_template_set(template_id, records[0])] * (
                has_templates and index % TEMPLATE_PERIOD == 0
            )
            yield exporter.encode_sets(*sets, build_data_set(template_id, *records), export_time=get_export_time(index))


@pytest.mark.parametrize(
    ("standby_template_ids", "first_index", "has_later_templates"),
    [
        ((256, 257), 0, True),
        ((257, 256), 0, True),
        ((257, 256), 1, True),
        ((256, 257), 1, True),
        ((256, 257), 1, False),
    ],
    ids=["control", "other-template-ids", "late-standby", "late-with-equal-ids", "late-without-templates"],
)
def test_standby_keeps_templates_of_its_own_destination(
    cluster, standby_template_ids, first_index, has_later_templates
):
    options = [] if has_later_templates else ["--template-timeout", "3s"]
    cluster.start_nodes()
    active = cluster.start_listener("--standby", spool_directory="spool-0")
    cluster.wait_until_saved(active)
    standby = cluster.start_listener("--standby", *options, spool_directory="spool-1")
    cluster.wait_until(lambda: cluster.get_tap_status()["standby_count"] == 1, "a standby")
    sender, exporter = cluster.open_sender(), Exporter(9, sequence=200_000)
    send_datagrams(sender, encode_export(exporter, standby_template_ids, range(first_index, TAKEOVER_INDEX)), standby)
    datagrams = encode_export(Exporter(9, sequence=100_000), (256, 257), range(TAKEOVER_INDEX))
    send_datagrams(cluster.open_sender(), datagrams, active)
    cluster.wait_until_saved(active)
    active.stop_process()
    datagrams = encode_export(exporter, standby_template_ids, range(TAKEOVER_INDEX, MESSAGE_COUNT), has_later_templates)
    send_datagrams(sender, datagrams, standby)
    cluster.wait_until_saved(standby)
    standby.stop_process()
    cluster.publish_hours()
    later_samples = list_samples(cluster)[3:]
    errors = [sample for sample in later_samples if sample[1:] != ("measured", INTERVAL_BYTES)]
    hourly_bytes = cluster.get_hourly_bytes()
    assert not errors, f"{sum(hourly_bytes.values())} bytes in {len(hourly_bytes)} hours; {errors}"


@pytest.mark.parametrize("standby_template_ids", [(256, 257), (257, 256)], ids=["control", "other-template-ids"])
def test_standby_without_earlier_message_adds_no_bytes(cluster, standby_template_ids):
    """N443: the standby's first message follows the takeover, and precedes its first template by 10 s."""
    takeover_index = TEMPLATE_PERIOD - 1
    cluster.start_nodes()
    active = cluster.start_listener("--standby", spool_directory="spool-0")
    datagrams = encode_export(Exporter(9, sequence=100_000), (256, 257), range(takeover_index))
    send_datagrams(cluster.open_sender(), datagrams, active)
    cluster.wait_until_saved(active)
    standby = cluster.start_listener("--standby", spool_directory="spool-1")
    cluster.wait_until(lambda: cluster.get_tap_status()["standby_count"] == 1, "a standby")
    active.stop_process()
    cluster.wait_until_saved(standby)
    datagrams = encode_export(Exporter(9, sequence=200_000), standby_template_ids, range(takeover_index, MESSAGE_COUNT))
    send_datagrams(cluster.open_sender(), datagrams, standby)
    # Records with wrong times can hold the watermark for minutes. The stop then saves the input.
    watermark = time.time() - standby.max_delay
    poll_until(lambda: cluster.get_watermark() > watermark, 10)
    standby.stop_process()
    cluster.publish_hours()
    hourly_bytes = cluster.get_hourly_bytes()
    total_bytes = sum(hourly_bytes.values())
    assert total_bytes <= 12 * INTERVAL_BYTES, f"{total_bytes} bytes in {len(hourly_bytes)} hours"
    assert list(hourly_bytes) == [START]
    assert_measured_intervals_exact(cluster, INTERVAL_BYTES)
