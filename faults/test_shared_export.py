"""The figures of a tap process that feeds several links from one export."""

import time

import pytest

from cluster_driver import find_values, send_datagrams
from flow_encoding import HOUR, START, Exporter, build_flow, build_key, format_time


def build_interface_flow(index, byte_count, interface, start):
    return [*build_flow(byte_count, build_key(index), start, 1), (10, 4, interface), (14, 4, 1)]


@pytest.mark.parametrize("is_shared", [True, False], ids=["one_export", "control"])
def test_loss_of_one_export_counts_once(cluster, is_shared):
    """One message of 3 records is lost. In the control, each link has its own export with an equal loss."""
    cluster.start_nodes("a", "b", "c")
    exporter = Exporter()
    messages = [
        exporter.encode_records(
            *(build_interface_flow(3 * index + side, 1000, 11 + side, START + 60 * index) for side in range(3)),
            export_time=START + 60 * index + 2,
        )
        for index in range(20)
    ]
    del messages[7]
    if is_shared:
        options = ["--interface", "11", "--interface", "12=b", "--interface", "13=c"]
        cluster.send_file("router.ipfix", b"".join(messages), *options)
    else:
        for side, name in enumerate("abc"):
            cluster.send_file(f"{name}.ipfix", b"".join(messages), "--interface", 11 + side, name=name)
    cluster.publish_hours()
    cluster.run_command("links", "set-group", "peer", "b", "c")

    def count_losses(*options):
        quality = cluster.query_json("statement", "--from", START, "--to", START + HOUR, *options)["range"][
            "source_quality"
        ]
        return quality["sequence_gaps"], quality["lost_records"]

    assert count_losses() == ((1, 3) if is_shared else (3, 9))
    assert count_losses("--link", "peer") == ((1, 3) if is_shared else (2, 6))
    assert count_losses("--link", "c") == (1, 3)


def test_status_credits_a_link_only_with_the_bytes_since_its_mapping(cluster):
    cluster.start_nodes("a", "b")
    exporter, sender = Exporter(), cluster.open_sender()

    def run_listener(byte_count, *options):
        tap = cluster.start_listener("--interface", "11", *options)
        export_time = int(time.time())
        flows = [build_interface_flow(byte_count + index, byte_count, index, export_time - 1) for index in (11, 12)]
        send_datagrams(sender, [exporter.encode_records(*flows, export_time=export_time)], tap)
        cluster.wait_until_saved(tap)
        return tap, export_time

    run_listener(5000)[0].stop_process()
    _, export_time = run_listener(700, "--interface", "12=b")

    # A tap sends its diagnostics periodically, so they can lag its saved input.
    cluster.wait_until(lambda: "b" in find_values(cluster.get_tap_status("a"), "link"), "an interface of link b")
    [activity] = cluster.get_tap_status("a")["exporters"]
    assert [row["in_bytes"] for row in activity["interfaces"] if row["link"] == "b"] == [700]
    assert activity["counted_from"] == format_time(export_time)
    assert cluster.get_tap_status("b")["exporters"] == []
