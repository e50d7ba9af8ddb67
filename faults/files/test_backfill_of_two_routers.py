"""Files that repeat the live input of two routers with two meters count once, or are refused."""

import pytest

from cluster_driver import Cluster, send_datagrams
from flow_encoding import START, Exporter, build_flow, build_key

FLOW_COUNT = 100
FLOW_BYTES = 1000
# The egress meter stamps each packet this much later than the ingress meter.
EGRESS_DELAY = 0.004


def encode_messages(router_index: int, first_point: int) -> list[bytes]:
    """Returns both copies of each flow. The meter `first_point` exports first."""
    exporter, messages = Exporter(domain=router_index + 1), []
    for index in range(FLOW_COUNT):
        for point in (first_point, 1 - first_point):
            start = START + 5 * index + 0.1 + point * EGRESS_DELAY
            flow = build_flow(FLOW_BYTES, build_key(router_index * FLOW_COUNT + index), start)
            fields = [*flow, (10, 4, 11), (14, 4, 12), (61, 1, point)]
            messages.append(exporter.encode_records(fields, export_time=START + 5 * index + 20))
    return messages


@pytest.mark.parametrize("first_points", [(0, 1), (0, 0)], ids=["other-first-meters", "control"])
@pytest.mark.parametrize("first_index", [0, 1], ids=["whole-files", "without-first-copy"])
def test_backfill_of_two_routers_counts_once(cluster: Cluster, first_points: tuple[int, int], first_index: int) -> None:
    exports = [encode_messages(index, point) for index, point in enumerate(first_points)]
    cluster.start_nodes()
    tap = cluster.start_listener("--interface", 11, "--allow-exporter", "127.0.0.0/8")
    for index, messages in enumerate(exports):
        send_datagrams(cluster.open_sender(f"127.0.0.{index + 1}"), messages, tap)
    cluster.wait_until_saved(tap)
    tap.stop_process()
    names = [
        cluster.write_file(f"router{index}.ipfix", b"".join(messages[first_index:]))
        for index, messages in enumerate(exports)
    ]
    cluster.run_tap("--interface", 11, *names, check=False)
    cluster.assert_counted_once(2 * FLOW_COUNT * FLOW_BYTES)


@pytest.mark.parametrize("points", [(0, 1), (0, 0)], ids=["other-meters", "control"])
def test_files_of_routers_with_one_meter_each_count_in_full(cluster: Cluster, points: tuple[int, int]) -> None:
    """Each router has only one meter, so no record is a copy. Their interface indexes are equal."""
    cluster.start_nodes()
    for index, point in enumerate(points):
        exporter = Exporter(domain=index + 1)
        messages = (
            exporter.encode_records(
                [
                    *build_flow(FLOW_BYTES, build_key(index * 1000 + step), START + step * 5),
                    (10, 4, 11),
                    (14, 4, 12),
                    (61, 1, point),
                ],
                export_time=START + step * 5 + 20,
            )
            for step in range(FLOW_COUNT)
        )
        cluster.send_file(f"router{index}.ipfix", b"".join(messages), "--interface", 11)
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 2 * FLOW_COUNT * FLOW_BYTES, cluster.get_defects()


@pytest.mark.parametrize("live_index", [41, 40], ids=["live-tap-begins-with-other-meter", "control"])
def test_backfill_of_one_router_counts_once(cluster: Cluster, live_index: int) -> None:
    """One command sends the history before the live input, and then a file that overlaps it."""
    messages = encode_messages(0, 0)
    cluster.start_nodes()
    cluster.export_datagrams(messages[live_index:], "--interface", 11)
    history = cluster.write_file("history.ipfix", b"".join(messages[:2]))
    backfill = cluster.write_file("backfill.ipfix", b"".join(messages[2:]))
    cluster.run_tap("--interface", 11, history, backfill, check=False)
    cluster.publish_hours()
    assert cluster.get_total_bytes() <= FLOW_COUNT * FLOW_BYTES
