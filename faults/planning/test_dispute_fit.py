"""A dispute derives its causes only from enough complete intervals, and from no single sample."""

import math
import random

import pytest

from flow_encoding import HOUR, INTERVAL, REPLY, START, build_record, encode_csv, format_time


def run_dispute(cluster, records, peer_bytes):
    cluster.start_nodes()
    cluster.run_tap("--stdin", stdin=encode_csv(records).decode())
    cluster.publish_hours(START + 9 * HOUR)
    samples = [
        {"time": format_time(START + index * INTERVAL), "in_bps": byte_count * 8 / INTERVAL, "out_bps": 0}
        for index, byte_count in enumerate(peer_bytes)
    ]
    return cluster.query_json("dispute", "--link", "a", cluster.write_file("peer.csv", encode_csv(samples)))


def build_interval_record(index, byte_count, packet_count):
    return build_record(START + index * INTERVAL + 10, byte_count, REPLY, direction="in", packets=packet_count)


@pytest.mark.parametrize(
    ("complete_count", "partial_count", "expected_causes"),
    [(12, 0, ["framing"]), (12, 14, ["framing"]), (1, 2, [])],
    ids=["control", "mostly_partial", "too_few"],
)
def test_framing_is_fitted_on_complete_intervals(cluster, complete_count, partial_count, expected_causes):
    """The peer adds 18 bytes to each packet. In a partial interval, our record of a tenth of the bytes is invalid."""
    generator = random.Random(1)
    records, peer_bytes = [], []
    for index in range(complete_count + partial_count):
        packet_count = 30_000 * generator.randint(100, 200)
        byte_count = packet_count * generator.randint(400, 1200)
        peer_bytes.append(byte_count + 18 * packet_count)
        if index < complete_count:
            records.append(build_interval_record(index, byte_count, packet_count))
        else:
            records.append(build_interval_record(index, byte_count // 10 * 9, packet_count // 10 * 9))
            records.append(build_interval_record(index, byte_count // 10, packet_count // 10) | {"src_ip": "invalid"})

    dispute = run_dispute(cluster, records, peer_bytes)

    assert dispute["range"]["partial_sample_count"] == partial_count
    assert [cause["cause"] for cause in dispute["causes"]] == expected_causes
    assert dispute["peer_framing_bytes"] == (18 if expected_causes else 0)
    assert dispute["unexplained_description"] is None


@pytest.mark.parametrize("side", ["own", "peer"])
@pytest.mark.parametrize("spike_index", [2, 93])
def test_spike_in_constant_traffic_is_no_time_shift(cluster, side, spike_index):
    """Every shift fits constant traffic, and some move the spike out of the overlap."""
    byte_counts = {name: [3 * 10**9] * 96 for name in ("own", "peer")}
    byte_counts[side][spike_index] *= 100
    records = [build_interval_record(index, byte_count, 0) for index, byte_count in enumerate(byte_counts["own"])]

    dispute = run_dispute(cluster, records, byte_counts["peer"])

    assert (dispute["time_shift_minutes"], dispute["causes"]) == (0, [])


@pytest.mark.parametrize("shift", [1, -12])
def test_time_shift_is_found_beside_a_spike(cluster, shift):
    generator = random.Random(1)
    byte_counts = [round(10**8 * (30 + 10 * math.sin(index / 46) + generator.uniform(-1, 1))) for index in range(96)]
    records = [build_interval_record(index, byte_count, 0) for index, byte_count in enumerate(byte_counts)]
    peer_bytes = [byte_counts[index - shift] if 0 <= index - shift < 96 else 0 for index in range(96)]
    peer_bytes[40] *= 10_000

    assert run_dispute(cluster, records, peer_bytes)["time_shift_minutes"] == 5 * shift
