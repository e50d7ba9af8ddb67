"""The correction load with eviction, interface counters, stored links, forced quorums and a second administrator.

Every command and its response is recorded in history.jsonl. $SPLITPATH_FIRST_SEED and $SPLITPATH_SEED_COUNT select the
seeds. Requires root, and `nft` with a private network namespace. Event times are Unix milliseconds.
"""

import json
import os
import re
import shutil
import signal
import threading
import time
from collections import Counter, defaultdict
from random import Random

import pytest

import test_correction_load as base
from cluster_driver import FORCE_COMMAND, poll_until
from differential_driver import format_time_ms, list_differences
from expected_results import HOUR_MS, INTERVAL_MS, START_MS, round_down
from fault_injection import get_status, log_event, retry_command
from random_traffic import choose_start_time, generate_traffic
from store_driver import DirectoryStore, prepare_store

MODES = ["store", "store_faults", "quorum_faults", "store_quorum_faults", "retention_faults", "store_pair_faults"]
MODES += ["retention_pair_faults", "store_bulk_replay", "store_window", "store_gap"]
MODES += ["store_quorum_crash_faults", "quorum_crash_faults"]


class StoreSupervisor(base.NetworkSupervisor):
    """Adds an object store with eviction, its outages, forced quorums and the replacement of nodes."""

    mode = ""

    def start_cluster(self, tap_names, engine_settings):
        self.store = None
        if "store" in self.mode:
            self.store = DirectoryStore(self.cluster)
            prepare_store(self.cluster, **self.store.settings)
            engine_settings = engine_settings | {"retention_ms": self.random.choice([1, 1000, 3000])}
            engine_settings["checkpoint_bytes"] = self.random.choice([1, 2000, 10_000])
            if "gap" in self.mode:
                engine_settings |= {"retention_ms": 86_400_000, "checkpoint_bytes": 1}
        if "pair" in self.mode:
            self.node_names, self.has_zones = [f"node-{index}" for index in range(1, 6)], False
        if "quorum" in self.mode:
            self.node_names, self.has_zones = [f"node-{index}" for index in range(1, 5)], False
        super().start_cluster(tap_names, engine_settings)

    def inject_next_fault(self):
        choice = self.random.random()
        if choice < 0.5 and "quorum" in self.mode:
            self.force_quorum()
        elif choice < 0.6 and "pair" in self.mode:
            self.cluster.wait_until(self.is_fully_replicated, "full replication before two failures", 180)
            time.sleep(self.random.uniform(0, 5))
            self.restart_nodes(*self.random.sample(self.node_names, 2), downtime=self.random.choice([3, 16]))
        elif choice < 0.15 and self.store:
            log_event("store outage")
            self.store.start_outage()
            time.sleep(self.random.uniform(0.5, 5))
            self.store.end_outage()
        elif choice > 0.85 and len(self.node_names) > 3 and not self.has_zones:
            self.replace_node()
        else:
            super().inject_next_fault()

    def force_quorum(self):
        """Half of the voters remain, so nothing may be lost (PU12). The others return with their data."""
        self.cluster.wait_until(self.is_fully_replicated, "full replication before force-quorum", 180)
        time.sleep(self.random.uniform(0, 4))
        names = self.random.sample(self.node_names, 2)
        log_event(f"kill {names} and force a quorum")
        self.kill_nodes(*names)
        if "crash" in self.mode:
            remaining_names = [name for name in self.node_names if name not in names]
            self.restart_nodes(*self.random.sample(remaining_names, self.random.choice([1, 2])), downtime=0)
        time.sleep(3)
        for _ in range(20):
            result = self.cluster.run_command(*FORCE_COMMAND, check=False, timeout=120)
            log_event(f"force-quorum -> {result.returncode} {result.stdout} {result.stderr[-400:]}")
            if not result.returncode:
                break
            time.sleep(1)
        time.sleep(self.random.uniform(0, 8))
        for name in self.node_names:
            if self.processes[name].poll() is not None:
                self.start_node(name)

    def replace_node(self):
        name = self.random.choice(self.node_names)
        log_event(f"remove {name} and add it with an empty disk")
        result = self.cluster.run_command("nodes", "remove", name, timeout=200, check=False)
        log_event(f"nodes remove -> {result.returncode} {result.stderr[-300:]}")
        if result.returncode:
            retry_command(self.cluster, "nodes", "undrain", name)
            return
        self.processes[name].send_signal(signal.SIGKILL)
        self.processes[name].wait()
        shutil.rmtree(self.cluster.data_directory / name)
        self.start_node(name)
        time.sleep(7)
        self.cluster.wait_until(self.is_fully_replicated, "full replication after the replacement", 180)


class StoredLoad(base.CorrectionLoad):
    def __init__(self, cluster, random, mode):
        super().__init__(cluster, random, mode)
        if not self.is_bulk:
            self.period = range(START_MS, START_MS + random.randint(3, 6) * HOUR_MS)
        self.feed_since, self.feed_versions = 0, []
        self.admin_random = Random(random.getrandbits(64))
        self.setting_commands, self.stop_admin, self.admin_errors = [], threading.Event(), []

    def import_counters(self):
        """The counters equal the link's current bytes, so later changes of its records decide the check."""
        random = self.admin_random
        link, start = random.choice(base.TAPS), random.choice(self.period[::INTERVAL_MS])
        if random.random() < 0.7:
            start = round_down(start, HOUR_MS)
        amounts, totals, rows = Counter(), [10**6, 10**6], []
        for tap, direction, record in list(self.pieces):
            amounts[round_down(record.start, INTERVAL_MS), direction] += record.byte_count * (tap == link)
        for time_ms in range(start, min(start + random.choice([1, 2]) * HOUR_MS, self.period.stop) + 1, INTERVAL_MS):
            rows.append(f"{format_time_ms(time_ms)},{totals[0]},{totals[1]}")
            totals = [totals[0] + amounts[time_ms, "in"] + 1, totals[1] + amounts[time_ms, "out"] + 1]
        name = f"{next(self.indexes)}-counters.csv"
        self.cluster.write_file(name, "\n".join(["time,ifHCInOctets,ifHCOutOctets", *rows]).encode())
        return ["counters", "import", "--link", link, self.cluster.directory / name]

    def set_tolerance(self):
        random = self.admin_random
        start = random.choice(self.period[::HOUR_MS])
        options = ["--from", format_time_ms(start), "--to", format_time_ms(start + random.choice([1, 3]) * HOUR_MS)]
        return ["links", "set-counter-tolerance", random.choice([3, 3, 30, 100]), random.choice(base.TAPS), *options]

    def apply_links(self):
        random = self.admin_random
        text = f'[link.{random.choice(base.TAPS)}]\ncapacity = "{random.choice([20, 100, 10_000])}M"\n'
        text += f"[group.peers]\nlinks = {json.dumps(random.sample(base.TAPS, 2))}\n"
        name = self.cluster.write_file(f"{next(self.indexes)}-links.toml", text.encode())
        start = format_time_ms(random.choice(self.period[::INTERVAL_MS]))
        return ["links", "apply", self.cluster.directory / name, "--from", start]

    def run_administrator(self):
        try:
            while not self.stop_admin.wait(self.admin_random.uniform(0.1, 1.5)):
                actions = [self.import_counters, self.import_counters, self.set_tolerance, self.apply_links]
                command = self.admin_random.choice(actions)()
                retry_command(self.cluster, *command)
                log_event(f"administrator: {' '.join(map(str, command))}")
                self.setting_commands.append(command)
        except BaseException as error:
            self.admin_errors.append(error)

    def restart_live_tap(self):
        """A restart makes intervals partial, unlike those of the reference cluster."""

    def read_feed(self):
        while True:
            page = self.query_json("versions", "feed", "--since", self.feed_since)
            self.feed_since = page["next_since"]
            self.feed_versions += [(entry["hour"], entry["version"]) for entry in page["versions"]]
            if not page["has_more"]:
                return

    def check_versions(self):
        super().check_versions()
        self.read_feed()
        if self.versions and self.random.random() < 0.3:
            query = ["statement", "--from", format_time_ms(START_MS), "--to", format_time_ms(START_MS + HOUR_MS)]
            result = self.query_json(*query)
            query += ["--as-of", result["range"]["as_of"], "--links-version", result["range"]["links_version"]]
            self.snapshots.append((query, result))
        if self.supervisor.store:
            time.sleep(self.random.choice([0, 0.5, 1]))
            local_from = get_status(self.cluster).get("local_from")
            self.counts["reads with evicted time"] += bool(local_from)

    def check_provisional(self, timeout=5):
        super().check_provisional(max(timeout, 20))

    def query_settled_results(self, cluster):
        options = ["--from", format_time_ms(START_MS), "--to", format_time_ms(self.period.stop)]
        results = {}
        for row in self.query_json("reconcile", *options, cluster=cluster)["rows"]:
            results[START_MS, "reconcile", json.dumps(row)] = 1
        statement = self.query_json("statement", *options, cluster=cluster)
        for row in [*statement["usage"], *statement["range"]["gaps"]]:
            results[START_MS, "statement", json.dumps(row)] = 1
        return Counter(results)

    def compare_with_reference_cluster(self):
        self.stop_admin.set()
        self.admin_thread.join()
        assert not self.admin_errors, self.admin_errors
        self.wait_until_idle()
        self.read_feed()
        assert len(set(self.feed_versions)) == len(self.feed_versions), "the feed repeated a version"
        assert set(self.versions) <= set(self.feed_versions), "the feed omitted a version"
        start_nodes, query_cells, compared = base.start_configured_nodes, self.query_cells, []

        def start_reference(reference, *arguments, **options):
            start_nodes(reference, *arguments, **options)
            for command in self.setting_commands:
                reference.run_command(*command)

        def compare_settings(grouping, cluster=None):
            if cluster and not compared:
                compared.append(cluster)
                differences = []

                def is_equal():
                    results = map(self.query_settled_results, (self.cluster, cluster))
                    differences[:] = list_differences("settings", *results)
                    return not differences

                assert poll_until(is_equal, 10, 2), "\n".join(differences)
            return query_cells(grouping, cluster)

        self.query_cells = compare_settings
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(base, "start_configured_nodes", start_reference)
            super().compare_with_reference_cluster()

    def run_load(self):
        self.admin_thread = threading.Thread(target=self.run_administrator)
        self.admin_thread.start()
        try:
            super().run_load()
        finally:
            self.stop_admin.set()
            self.admin_thread.join()


class GapLoad(StoredLoad):
    """Corrects time before, in and after a gap in the log, which an outage with full disks has caused."""

    def restart_with_disk_budget(self, size_bytes):
        names = self.supervisor.node_names
        for name in names:
            path = self.cluster.data_directory / f"{name}.toml"
            config = re.sub(r"(?m)^disk_budget_bytes = \d+\n", "", path.read_text())
            path.write_text(config.replace("[storage]\n", f"[storage]\ndisk_budget_bytes = {size_bytes}\n"))
        self.supervisor.restart_nodes(*names, downtime=0)

    def get_store_status(self):
        return (get_status(self.cluster).get("replication") or {}).get("object_store") or {}

    def send_hours(self, files, hours):
        for hour in hours:
            for tap in base.TAPS:
                self.send_records(
                    tap, files[hour, tap], START_MS + (hour + 1) * HOUR_MS - self.random.choice([0, 900_000])
                )
        self.wait_until_idle()

    def run_load(self):
        random, files, late = self.random, defaultdict(list), defaultdict(list)
        self.period, self.live_tap = range(START_MS, START_MS + 9 * HOUR_MS), None
        if self.live_process:
            self.live_process.terminate()
            self.live_process.wait()
        start_times = [choose_start_time(random, self.period) for _ in range(200)]
        for entry in generate_traffic(random, self.period, start_times):
            if random.random() < 0.05:
                late[random.randrange(3), entry.tap].append(entry)
            else:
                files[(entry.record.end - START_MS) // HOUR_MS, entry.tap].append(entry)
        late = [(tap, records) for (_, tap), records in late.items()]
        random.shuffle(late)
        operations = [self.move_records, self.withdraw_records] * 2 + [self.change_rules, self.import_networks]
        self.send_hours(files, range(4))
        for _ in range(random.choice([0, 3])):
            random.choice(operations)()
        self.wait_until_idle()
        self.cluster.wait_until(lambda: self.get_store_status().get("backlog_batch_count") == 0, "the uploads")
        time.sleep(4)
        self.supervisor.store.start_outage()
        self.send_hours(files, range(4, 6))
        self.restart_with_disk_budget(32_768)
        self.cluster.wait_until(lambda: self.get_store_status().get("gaps_ms"), "a gap", 160)
        self.restart_with_disk_budget(1 << 30)
        self.supervisor.store.end_outage()
        self.cluster.wait_until(self.get_store_status, "a leader")
        gaps = self.get_store_status()["gaps_ms"]
        log_event(f"gaps {gaps}, retained_from {get_status(self.cluster).get('retained_from')}")
        for hour in range(6, 9):
            self.send_hours(files, [hour])
            for _ in range(random.randint(3, 9)):
                if late and random.random() < 0.4:
                    self.send_records(*late.pop())
                else:
                    random.choice([*operations, self.resend_file])()
                time.sleep(random.choice([0, 0, 0.5]))
        for tap in base.TAPS:
            self.send_records(tap, [], self.period.stop + 30_000)
        self.wait_until_idle()
        expected_rows, differences = self.compute_rows(), []
        # A reclassification skips the gap.
        skipped = [range(gap["start"], gap["end"] + HOUR_MS) for gap in gaps if self.rule_changes or self.table_changes]
        skipped_texts = [format_time_ms(hour) for period in skipped for hour in period[::HOUR_MS]]

        def has_converged():
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(self, "query_json", query_with_notes)
                differences[:] = self.list_model_differences(expected_rows)
            return not differences

        def query_with_notes(*arguments, **options):
            result = StoredLoad.query_json(self, *arguments, **options)
            for report in result if arguments == ("report",) else []:
                if report["hour"] in skipped_texts or "never uploaded" in str(report["notes"]):
                    report["notes"].append("past retention")
            return result

        assert poll_until(has_converged, 20, 2), "\n".join(differences)
        self.supervisor.assert_no_crash()


def record_history(cluster):
    run_command = cluster.run_command

    def run_recorded_command(*arguments, **options):
        started_at = time.time()
        result = run_command(*arguments, **options)
        entry = {"start": started_at, "end": time.time(), "request": list(map(str, arguments))}
        entry |= {"status": result.returncode, "stdout": result.stdout[:4000], "stderr": result.stderr[-1000:]}
        with (cluster.directory / "history.jsonl").open("a") as file:
            file.write(json.dumps(entry) + "\n")
        return result

    cluster.run_command = run_recorded_command


@pytest.mark.slow
@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("seed", range(base.FIRST_SEED, base.FIRST_SEED + base.SEED_COUNT))
def test_stored_corrections_match_model(cluster, monkeypatch, seed, mode):
    monkeypatch.setattr(StoreSupervisor, "mode", mode)
    monkeypatch.setattr(base, "NetworkSupervisor", StoreSupervisor)
    record_history(cluster)
    load = (GapLoad if "gap" in mode else StoredLoad)(cluster, Random(f"{seed} {mode}"), mode)
    try:
        load.run_load()
    except (Exception, pytest.fail.Exception):
        if directory := os.environ.get("SPLITPATH_FAILURE_DIRECTORY"):
            shutil.copytree(
                cluster.directory, f"{directory}/{seed}-{mode}-{os.getpid()}", ignore_dangling_symlinks=True
            )
        raise
    finally:
        request_count = len((cluster.directory / "history.jsonl").read_text().splitlines())
        log_event(f"counts {json.dumps(load.counts | Counter(requests=request_count))}")
