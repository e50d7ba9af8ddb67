"""Injects the faults of the random load into nodes, taps and the network."""

import shutil
import signal
import time
from contextlib import nullcontext
from pathlib import Path
from random import Random

from thread_faults import suspend_background_threads

from audit.random_load.cluster import (
    CLIENT_GROUP,
    TAP_GROUPS,
    LoadCluster,
)
from audit.totals import Json

# Longer than the 120 s for which a billing command waits for one node.
LONG_PAUSE_SECONDS = 130
# Longer than the 30 s in which the taps send one hour.
SLOW_CORRECTION_SECONDS = 40
# A name that is repeated is drawn more often. `long_pause` and `none` can be chosen too.
DEFAULT_FAULTS = "kill,terminate,kill_two,kill_all,pause,pause,cut,cut,cut,empty_disk,old_disk,drain,remove,add,tap"
DEFAULT_FAULTS += ",slow_correction"


class LoadFaults(LoadCluster):
    def wait_until_replicated(self) -> bool:
        for _ in range(90):
            status = self.get_status()
            replication = status.get("replication") or {"unreachable_nodes": True}
            deficits = ("under_replicated_batch_count", "under_replicated_blob_count", "unreachable_nodes")
            voter_count = sum(
                node["role"] in ("leader", "voter") and node["state"] != "down" for node in status.get("nodes", [])
            )
            is_up = [node["state"] != "down" for node in status.get("nodes", [])] == [True] * len(self.nodes)
            # Of three zones, none has half of the votes, so their voters are 1, 1, 1 or 2, 2, 1.
            zone_sizes = sorted(sum(node % 3 == zone for node in self.nodes) for zone in range(3))
            expected_count = 3 if self.seed % 3 == 0 and zone_sizes[:2] == [1, 1] else min(5, len(self.nodes))
            if not any(map(replication.get, deficits)) and voter_count == expected_count and is_up:
                return True
            if self.stop_event.wait(0.5):
                return False
        self.record_operation("replication_timeout", status=status)
        return False

    def inject_node_fault(self, random: Random, fault: str) -> None:
        leaders = [int(node["name"][5:]) for node in self.get_status().get("nodes", []) if node["role"] == "leader"]
        node = random.choice(leaders if leaders and random.random() < 0.55 else self.nodes)
        name, data, duration = (
            f"node-{node}",
            self.directory / f"cluster/node-{node}",
            random.choice([0.5, 2, 4, 7, 12, 18]),
        )
        duration = {"long_pause": LONG_PAUSE_SECONDS, "slow_correction": SLOW_CORRECTION_SECONDS}.get(fault, duration)
        event = self.record_operation("fault", fault=fault, target=name, is_leader=node in leaders, duration=duration)
        if fault in ("kill", "terminate"):
            self.stop_processes(name, signal.SIGKILL if fault == "kill" else signal.SIGTERM)
            shutil.rmtree(f"{data}.old", ignore_errors=True)
            shutil.copytree(data, f"{data}.old")
            time.sleep(duration)
            self.start_node(node)
        elif fault == "kill_two" and len(self.nodes) >= 5:
            pair = [node, random.choice([other for other in self.nodes if other != node])]
            for other in pair:
                self.kill_processes(f"node-{other}")
            time.sleep(duration)
            for other in pair:
                self.start_node(other)
        elif fault == "kill_all":
            for other in self.nodes:
                self.kill_processes(f"node-{other}")
            for other in self.nodes:
                copy = self.directory / f"cluster/node-{other}.old"
                shutil.rmtree(copy, ignore_errors=True)
                shutil.copytree(copy.with_suffix(""), copy)
                self.start_node(other)
        elif fault in ("pause", "long_pause"):
            self.get_process(name).send_signal(signal.SIGSTOP)
            time.sleep(duration)
            shutil.rmtree(f"{data}.old", ignore_errors=True)
            shutil.copytree(data, f"{data}.old")
            self.get_process(name).send_signal(signal.SIGCONT)
        elif fault == "slow_correction":
            with suspend_background_threads(self.get_process(name).pid):
                time.sleep(duration)
        elif fault == "cut":
            peers = [other for other in self.nodes if other != node]
            peers = peers if random.random() < 0.7 else random.sample(peers, 1)
            groups = [2000 + peer for peer in peers] + [CLIENT_GROUP, *TAP_GROUPS.values()] * (random.random() < 0.4)
            group_set, port_set = (str(set(values)) for values in (groups, map(self.get_port, peers)))
            requests_out, replies_in = (
                f"ct mark {2000 + node} tcp {side} {port_set} drop" for side in ("dport", "sport")
            )
            requests_in, replies_out = (
                f"ct mark {group_set} tcp {side} {self.get_port(node)} drop" for side in ("dport", "sport")
            )
            modes = {
                "both": [requests_out, replies_in, requests_in, replies_out],
                "packets_in": [requests_in, replies_in],
            }
            modes |= {
                "packets_out": [requests_out, replies_out],
                "connections_out": [requests_out],
                "connections_in": [requests_in],
            }
            event.update(mode=random.choice(list(modes)), groups=groups)
            self.apply_firewall(modes[event["mode"]])
            time.sleep(duration)
            self.apply_firewall([])
        elif fault in ("empty_disk", "old_disk"):
            if fault == "old_disk" and not Path(f"{data}.old").exists():
                self.get_process(name).send_signal(signal.SIGSTOP)
                time.sleep(0.1)
                shutil.copytree(data, f"{data}.old")
                self.get_process(name).send_signal(signal.SIGCONT)
            time.sleep(4)
            if self.wait_until_replicated():
                self.kill_processes(name)
                shutil.rmtree(data)
                if fault == "old_disk":
                    Path(f"{data}.old").rename(data)
                shutil.rmtree(f"{data}.old", ignore_errors=True)
                self.start_node(node)
                time.sleep(7)
                self.wait_until_replicated()
        elif fault == "drain":
            self.run_command("membership", "nodes", "drain", name, timeout=duration)
            self.retry_command("membership", "nodes", "undrain", name)
        elif fault == "remove" and len(self.nodes) > 3:
            if self.retry_command("membership", "nodes", "remove", name, timeout=90)["ok"]:
                self.nodes.remove(node)
                self.write_client_files()
                process = self.get_process(name)
                del self.services[name]
                process.kill()
                process.wait()
                shutil.rmtree(data)
        elif fault in ("add", "remove") and len(self.nodes) < 7:
            node, self.next_node = self.next_node, self.next_node + 1
            event.update(fault="add", target=f"node-{node}")
            self.retry_command(
                "membership",
                "credential",
                "issue",
                "--role",
                "node",
                "--name",
                f"node-{node}",
                "--output",
                f"cluster/node-{node}.pem",
            )
            shutil.copy(self.directory / "cluster/client.toml", self.directory / f"cluster/client-{node}.toml")
            self.nodes.append(node)
            self.write_client_files()
            self.start_node(node)
            time.sleep(2)
        event["end"] = time.time()

    def inject_tap_fault(self, random: Random) -> None:
        name = random.choice(
            ["watch", "stdin", "udp-0", "udp-1", "router-0", "router-1", "router-0", "router-1", "file1"]
        )
        link = name.split("-")[0]
        fault = (
            "cut"
            if name == "file1"
            else random.choice(["kill", "terminate", "pause", "cut", "empty_spool", "old_spool"])
        )
        duration = random.choice([0.3, 3, 9, 14])
        if name != link:
            # The two taps are restarted at least 15 s apart, and only while the active one saves.
            tap: Json = next((tap for tap in self.get_status().get("taps", []) if tap["name"] == link), {})
            if time.time() - self.last_fault_times.get(link, 0) < 25 or tap.get("standby_count") != 1:
                return
        event = self.record_operation("fault", fault=fault, target=name, duration=duration)
        if fault == "pause":
            with self.stdin_lock if name == "stdin" else nullcontext():
                self.get_process(name).send_signal(signal.SIGSTOP)
                time.sleep(duration)
                self.get_process(name).send_signal(signal.SIGCONT)
        elif fault == "cut":
            ports = set(map(self.get_port, random.sample(self.nodes, random.randint(1, len(self.nodes)))))
            self.apply_firewall([f"ct mark {TAP_GROUPS[name]} tcp {random.choice(['dport', 'sport'])} {ports} drop"])
            time.sleep(duration)
            self.apply_firewall([])
        else:
            with self.stdin_lock if name == "stdin" else nullcontext():
                self.stop_processes(name, signal.SIGTERM if fault == "terminate" else signal.SIGKILL)
                spool = self.directory / f"spool-{name}"
                if fault == "empty_spool" or (fault == "old_spool" and Path(f"{spool}.old").exists()):
                    shutil.rmtree(spool)
                    if fault == "old_spool":
                        Path(f"{spool}.old").rename(spool)
                else:
                    shutil.rmtree(f"{spool}.old", ignore_errors=True)
                    shutil.copytree(spool, f"{spool}.old")
                time.sleep(duration)
                self.start_live_tap(name, has_spool=not fault.endswith("spool"))
        self.last_fault_times[link] = event["end"] = time.time()

    def inject_fault(self, random: Random) -> None:
        fault = random.choice(self.fault_names)
        if fault not in ("tap", "none"):
            self.inject_node_fault(random, fault)
        self.stop_event.wait(random.uniform(1, 5))

    def schedule_tap_fault(self, random: Random) -> None:
        if not self.stop_event.wait(random.uniform(1, 9)) and "tap" in self.fault_names:
            self.inject_tap_fault(random)
