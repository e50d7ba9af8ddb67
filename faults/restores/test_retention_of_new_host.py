"""OT6: follows "Replace a node" of docs/operating/operations.md with the files of `provision`.

Requires libfaketime.
"""

import re
import time
from pathlib import Path

import pytest

from cluster_driver import poll_until
from configured_cluster import find_leader
from flow_encoding import DAY, HOUR, START, build_records, encode_csv, format_time

pytestmark = pytest.mark.slow

LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
OLD_HOUR = START - 10 * DAY
ENGINE_KEYS = f"retention_ms = {30 * DAY * 1000}\ncheckpoint_interval_ms = 1000\n"


class Site:
    def __init__(self, cluster):
        self.cluster, self.processes = cluster, {}
        self.hosts = [f"127.0.0.1:{cluster.base_port + 4 * index}" for index in range(4)]
        cluster.environment["SPLITPATH_CLUSTER"] = "site/client.toml"

    def provision_hosts(self, hosts, *options):
        options = ["--hosts", ",".join(hosts), "--data-dir", "data", "--output-dir", "site", *options]
        self.cluster.run_command("provision", *options)

    def get_directory(self, host):
        return self.cluster.directory / "site/hosts" / host

    def set_retention(self, host):
        path = self.get_directory(host) / "node.toml"
        text = re.sub(r"(?ms)^\[engine\]\n[^\[]*", "", path.read_text())
        path.write_text(f"{text}\n[engine]\n{ENGINE_KEYS}")

    def start_nodes(self, hosts):
        for host in hosts:
            self.processes[host] = self.cluster.start_process(
                "node", "--config", self.get_directory(host) / "node.toml"
            )

        self.cluster.wait_until(self.are_nodes_up, "all nodes")

    def stop_nodes(self, hosts):
        for host in hosts:
            self.processes[host].terminate()
        for host in hosts:
            self.processes[host].wait(60)

    def are_nodes_up(self):
        if not self.cluster.has_leader():
            return False
        names = {node["name"] for node in self.cluster.query_json("status")["nodes"] if node["state"] != "down"}
        return names >= {host for host, process in self.processes.items() if process.poll() is None}

    def get_leader(self):
        return next(node["name"] for node in self.cluster.query_json("status")["nodes"] if node["role"] == "leader")


def send_hours(cluster, start):
    for hour in range(start, start + 3 * HOUR, HOUR):
        cluster.send_file(f"{hour}.csv", encode_csv(build_records(range(120), 1000, hour, direction="in")))
        cluster.publish_hours(hour + HOUR)
        # Covers checkpoint_interval_ms.
        time.sleep(1.5)


@pytest.mark.parametrize("is_edited", [False, True], ids=["as-provisioned", "control"])
def test_new_host_keeps_log_retention_of_cluster(cluster, is_edited):
    """The founders keep the log for 30 days, and the hour at OLD_HOUR is 10 days old."""
    if not LIBRARY:
        pytest.skip("requires libfaketime")
    site = Site(cluster)
    founders, new_host = site.hosts[:3], site.hosts[3]
    environment = cluster.environment
    clock = {"LD_PRELOAD": str(LIBRARY), "FAKETIME": f"-{10 * DAY}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    cluster.environment = environment | clock
    site.provision_hosts(founders, "--taps", "a")
    for host in founders:
        site.set_retention(host)
    cluster.permit_creation(site.get_directory(founders[0]) / "data")
    site.start_nodes(founders)
    send_hours(cluster, OLD_HOUR)
    site.stop_nodes(founders)
    cluster.environment = environment
    site.start_nodes(founders)
    send_hours(cluster, START)

    site.provision_hosts([*founders[:2], new_host], "--taps", f"a@{new_host}")
    if is_edited:
        site.set_retention(new_host)
    site.start_nodes([new_host])
    cluster.run_command("nodes", "remove", founders[2])
    site.stop_nodes(founders[2:])
    has_alarm = any("retention" in alarm for alarm in cluster.query_json("status")["alarms"])

    def elect_new_host():
        """SIGKILL causes an election with a random winner. After SIGTERM, the leader would choose its successor."""
        if (leader := site.get_leader()) != new_host:
            site.processes[leader].kill()
            site.processes[leader].wait()
            cluster.wait_until(site.are_nodes_up, "another leader")
            site.start_nodes([leader])
        return leader == new_host

    cluster.wait_until(elect_new_host, "the leadership of the new host", timeout=300)

    def get_retained_from():
        return cluster.query_json("status")["retained_from"] or ""

    poll_until(lambda: get_retained_from() > format_time(OLD_HOUR), 20)
    assert get_retained_from() <= format_time(OLD_HOUR), f"the log of {format_time(OLD_HOUR)} is deleted; {has_alarm=}"


def test_leader_keeps_log_retention_of_stopped_node(cluster):
    """Only node-1 has the default `retention_ms`. The others would keep the log for 1 ms."""
    cluster.start_nodes(node_count=5)
    cluster.stop_nodes()
    paths = [cluster.data_directory / f"node-{index}.toml" for index in range(1, 6)]

    def set_engine_key(path, key, value):
        path.write_text(path.read_text().replace("[engine]\n", f"[engine]\n{key} = {value}\n"))

    def get_retained_from():
        return cluster.query_json("status")["retained_from"]

    for path in paths:
        set_engine_key(path, "checkpoint_bytes", 1)
    for path in paths[1:]:
        set_engine_key(path, "retention_ms", 1)
    cluster.start_nodes()
    send_hours(cluster, START)
    assert not get_retained_from()

    cluster.stop_node(1)
    cluster.wait_until(cluster.has_leader, "a leader")
    leader_index = int(find_leader(cluster).removeprefix("node-"))
    cluster.stop_node(leader_index)
    cluster.start_node(leader_index)
    cluster.wait_until(cluster.has_leader, "a leader that has never reached node-1")
    assert not poll_until(get_retained_from, 10), "the log is deleted while node-1 is stopped"

    set_engine_key(paths[0], "retention_ms", 1)
    cluster.start_node(1)
    cluster.wait_until(get_retained_from, "the retention on which all nodes agree")
