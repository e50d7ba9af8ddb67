"""A lost live tap's intervals are marked as far back as its late records reach."""

import re
import shutil
import subprocess
import time

import pytest

from cluster_driver import poll_until, send_datagrams
from disk_faults import BASE_GROUP_ID, NodeGroup
from flow_encoding import HOUR, INTERVAL, START, Exporter, build_flow, build_key, format_time
from known_support import assert_exact_or_marked
from zone_support import private_network  # noqa: F401

pytestmark = pytest.mark.slow


class LateRecordsTap:
    """A live tap with its batches on node-6 and node-7, whose first three hours are published."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.nodes = NodeGroup(cluster, "a", node_count=7)
        cluster.publish_hours()
        self.tap = cluster.start_listener("--home-node", "node-6", "--log", "warn,splitpath_tap::sender=debug")
        self.sender, self.exporter = cluster.open_sender(), Exporter()

    def save_records(self, minutes):
        """Saves 7,000 bytes at each of `minutes` after START."""
        log_path = self.cluster.tap_log_path
        offset = len(log_path.read_text())
        flows = (build_flow(7000, build_key(1000 + minute), START + 60 * minute, 1) for minute in minutes)
        messages = [self.exporter.encode_records(flow, export_time=START + 2 * HOUR) for flow in flows]
        send_datagrams(self.sender, messages, self.tap, rate=100_000)
        assert poll_until(lambda: re.search("size_bytes=[1-9]", log_path.read_text()[offset:]), 10, 0.01)

    def publish_records(self, minutes):
        self.save_records(minutes)
        expected_bytes = 7000 * len(minutes)
        self.cluster.wait_until(lambda: self.cluster.get_total_bytes() == expected_bytes, "the correction")

    def destroy_site(self):
        self.tap.process.kill()
        self.nodes.kill_nodes(6, 7)
        for name in ("spool-a", "cluster/node-6", "cluster/node-7"):
            shutil.rmtree(self.cluster.directory / name)

    def release_and_check_interval(self):
        """The interval from minute 30 on has one published and one lost record."""
        cluster = self.cluster
        cluster.wait_until_down(6, 7)
        cluster.run_command("nodes", "remove", "--force", "node-6", "node-7")
        time.sleep(12)
        print(f"release: {cluster.run_command('release-lost-data', '--confirm').stdout}")
        cluster.run_tap("--until", format_time(START + 7 * HOUR), timeout=90)
        cluster.release_lost_data()
        cluster.publish_hours(START + 7 * HOUR)
        assert_exact_or_marked(cluster, 14_000, start=START + 1800, end=START + 1800 + INTERVAL)


@pytest.mark.parametrize("lost_minutes", [(31, 87), (31,)], ids=["before-later-record", "control"])
def test_release_marks_late_record_of_last_saved_batch(cluster, lost_minutes):
    """The site is destroyed directly after the save, of which the tap's other nodes have been notified."""
    tap = LateRecordsTap(cluster)
    tap.publish_records((32, 57))
    time.sleep(15)
    tap.save_records(lost_minutes)
    tap.destroy_site()
    tap.release_and_check_interval()


@pytest.mark.usefixtures("private_network")
@pytest.mark.parametrize("is_cut_off", [True, False], ids=["cut-off", "control"])
def test_recurring_late_record_is_marked_when_lost(cluster, is_cut_off):
    """The lost record is less late than a published one. The tap saves it while it reaches only its site's nodes."""
    tap = LateRecordsTap(cluster)
    tap.publish_records((32, 57))
    tap.save_records((1,))
    time.sleep(15)
    if is_cut_off:
        ports = ",".join(str(tap.nodes.get_port(index)) for index in range(1, 6))
        rules = "add table ip test; add chain ip test output { type filter hook output priority 0; };"
        groups = f"0,{BASE_GROUP_ID + 6},{BASE_GROUP_ID + 7}"
        rules += f"add rule ip test output meta skgid {{ {groups} }} tcp dport {{ {ports} }} reject with tcp reset"
        subprocess.run(["nft", rules], check=True)
    tap.save_records((31,))
    tap.destroy_site()
    if is_cut_off:
        subprocess.run(["nft", "delete table ip test"], check=True)
    tap.release_and_check_interval()
