"""A change of the sampling rate scales the later records, or their intervals are partial."""

import time

import pytest

from cluster_driver import send_datagrams
from flow_encoding import START, Exporter, build_flow, build_key
from interval_checker import MESSAGE_COUNT, MESSAGE_PERIOD, assert_measured_intervals_exact, get_export_time

MESSAGE_BYTES = 1_000_000


def encode_rate(exporter, index, sampler, interval):
    fields = [(302, 4, sampler), (305, 4, 1), (306, 4, interval - 1)]
    return exporter.encode_records(fields, template_id=300, scope_count=1, export_time=get_export_time(index))


def encode_sample(exporter, index, sampler, interval):
    flow = build_flow(MESSAGE_BYTES // interval, build_key(index + 100), START + index * MESSAGE_PERIOD, 1)
    return exporter.encode_records([*flow, (302, 4, sampler)], export_time=get_export_time(index))


@pytest.mark.parametrize("lost_index", [None, 60], ids=["control", "announcement-lost"])
def test_records_after_lost_rate_change_are_marked(cluster, lost_index):
    """The interval changes from 1,000 to 100 at minute 10. The router announces it then, and again at minute 40."""
    cluster.start_nodes()
    exporter, datagrams = Exporter(), []
    for index in range(MESSAGE_COUNT):
        interval = 1000 if index < 60 else 100
        if index in (0, 60, 240):
            announcement = encode_rate(exporter, index, 1, interval)
            datagrams += [announcement] * (index != lost_index)
        datagrams.append(encode_sample(exporter, index, 1, interval))
    cluster.export_datagrams(datagrams)
    assert_measured_intervals_exact(cluster, 30 * MESSAGE_BYTES)


@pytest.mark.parametrize("first_delay", [0, 12], ids=["control", "earlier-timeout"])
def test_new_sampler_is_awaited_after_earlier_timeout(cluster, first_delay):
    """Before the hour, a record without a sampler id waits `first_delay` for the first announcement. Sampler 2
    replaces sampler 1 at minute 30, and is announced a minute later."""
    cluster.start_nodes()
    tap, sender, exporter = cluster.start_listener(), cluster.open_sender(), Exporter()
    options_template = exporter.build_template_set(300, [(302, 4, 0), (305, 4, 0), (306, 4, 0)], 1)
    datagrams = [
        exporter.encode_sets(options_template, export_time=get_export_time(-60)),
        exporter.encode_records(build_flow(1000, start=START - 600, duration=1), export_time=get_export_time(-60)),
    ]
    send_datagrams(sender, datagrams, tap)
    time.sleep(first_delay)
    datagrams = [encode_rate(exporter, -58, 1, 1000)]
    for index in range(MESSAGE_COUNT):
        if index == 186:
            datagrams.append(encode_rate(exporter, index, 2, 1000))
        datagrams.append(encode_sample(exporter, index, 1 if index < 180 else 2, 1000))
    send_datagrams(sender, datagrams, tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert_measured_intervals_exact(cluster, 30 * MESSAGE_BYTES)
