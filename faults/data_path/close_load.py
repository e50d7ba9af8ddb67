"""Sends dense generated traffic around the end of each hour, and injects faults at logged moments of the close.

Each report is compared with the generator's ground truth, and all groupings with a cluster without faults.
Requires root. Usage: SPLITPATH_BINARY=... unshare --mount --net python3 close_load.py SEED SECONDS [FAULT,...]
PYTHONPATH must have faults/ and faults/storage/.

$RATE (flows/s), $LATE (share), $RECLASSIFY (probability), $BUDGET (MiB), $DISK (image size), $DISK_MODES, $ZONES,
$BATCH_MS, and the JSON objects $ENGINE and $STORAGE replace the random or default values.

Two cases fail without a bug: `damage_files` waits only 14 s for the scrub, which is too short for thousands of
segments, and `lose_blobs` can move the floor past late records once the first checkpoint has expired.
"""

import fcntl
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from random import Random

from cluster_driver import Cluster, poll_until
from disk_faults import BASE_GROUP_ID, LIBRARY_SOURCE
from flow_encoding import DAY, HOUR, START, format_time
from random_traffic import generate_rules

FIRST_HOUR = START - 20 * DAY
IS_FAULT_HELD = bool(os.environ.get("HOLD"))
# Other values of [bootstrap.join]. They require $EXTREME.
JOIN_SETTINGS = json.loads(os.environ.get("JOIN", "{}"))
# With the path of the compiled extreme_records.c, that writes the input, and release 0.4.0 gives the expected results.
EXTREME_GENERATOR = os.environ.get("EXTREME")
SEND_SECONDS = int(os.environ.get("SEND_SECONDS", 5))
# The late records of an hour are sent this many hours later, also to the cluster without faults.
LATE_ROUND_COUNT = int(os.environ.get("LATE_ROUNDS", 0))
TAPS = ["link01", "link02", "link03"]
EXT4_IOC_SHUTDOWN = 0x8004587D
NO_LOG_FLUSH = 2
TRIGGERS = [
    "previewed a step",
    "stored a preview",
    "completed a preview",
    "storing a checkpoint",
    "committed a checkpoint",
    "committed a span",
    "joined a step",
    "joined a stage",
]
GROUPINGS = [
    "label,application,link,direction",
    "evidence,label,link,direction",
    "reverse-link,link,direction",
    "remote-as,label,link,direction",
]
GENERATOR_OPTIONS = [
    ("--hot-key-share", 0.2),
    ("--unique-name-share", 0.5),
    ("--split-share", 0.8),
    ("--ipv6-share", 0.95),
    ("--export-timeout", "10s"),
    ("--clock-skew", "9s"),
    ("--one-way-share", 0.8),
    ("--port-reuse-share", 0.8),
    ("--bypass-share", 0.2),
]
NETWORKS = "prefix,as,name\n" + "".join(
    f"198.{18 + index // 32}.{index % 32 * 8}.0/21,{100 + index},n{index}\n" for index in range(64)
)
NETWORKS += "2001:db8::/32,99,six\n"


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL)


def log_event(message):
    print(f"{time.strftime('%T')} {message}\n", end="", flush=True)


def count_rows(reports):
    return Counter(
        {
            (report["hour"], row["label"], name): row[name]
            for report in reports
            for row in report["rows"]
            for name in ("bytes", "packets", "flows")
        }
    )


class CloseLoad:
    def __init__(self, cluster, reference, seed, fault_names):
        self.cluster, self.reference, self.seed = cluster, reference, seed
        self.random = random = Random(seed)
        self.expected_rows = Counter()
        self.fault_counts = Counter()
        self.processes = {}
        self.peak_mib = 0
        self.late_files = []
        self.zones = random.choice([None, None, ("east", "east", "west", "west", "office"), ("x", "y", "z")])
        self.zones = tuple(os.environ["ZONES"].split(",")) if "ZONES" in os.environ else self.zones
        self.indexes = list(range(1, (len(self.zones) if self.zones else random.choice([3, 3, 4, 5])) + 1))
        self.rate = int(os.environ.get("RATE", random.choice([1500, 3000])))
        self.late_share = float(os.environ.get("LATE", random.choice([0, 0.0005, 0.01])))
        storage = {
            "reserve_bytes": 16 << 20,
            "scrub_interval_ms": 2000,
            "scrub_bytes_per_second": 30_000_000,
            "segment_bytes": random.choice([1 << 20, 4 << 20]),
            "repair_delay_ms": random.choice([2000, 60_000]),
        }
        engine = {
            "checkpoint_bytes": random.choice([1 << 20, 6 << 20, 1 << 30]),
            "correction_interval_ms": 50,
            "commit_bytes": random.choice([1 << 20, 256 << 20]),
            "step_bytes": random.choice([1 << 19, 4 << 20]),
        }
        if budget_mib := int(os.environ.get("BUDGET", random.choice([0, 0, 64]))):
            engine |= {"memory_budget_bytes": budget_mib << 20}
        engine |= json.loads(os.environ.get("ENGINE", "{}"))
        storage |= json.loads(os.environ.get("STORAGE", "{}"))
        self.fault_names = fault_names or [
            "kill_node",
            "cut_power",
            "pause_node",
            "fail_disk",
            "cut_links",
            "fill_disk",
            "kill_two",
            "cut_all_power",
            "wipe_disk",
            "damage_files",
            "drain_node",
        ] + ["lose_zone"] * 3 * bool(self.zones)
        if IS_FAULT_HELD:
            self.fault_names = [
                name
                for name in self.fault_names
                if name not in ("kill_two", "cut_all_power", "wipe_disk", "damage_files", "drain_node")
            ]
        log_event(
            f"seed {seed}: {len(self.indexes)} nodes, {self.zones}, rate {self.rate}, late {self.late_share}, "
            f"{storage}, {engine}"
        )
        cluster.run_command("generate", "--output-dir", "trace", "--rate", 1, "--duration", "1s")
        rules = (cluster.directory / "trace/rules.toml").read_bytes()
        if EXTREME_GENERATOR:
            rules = generate_rules(random).encode()
            reference.binary = os.environ["SPLITPATH_0_4_BINARY"]
        for target in (cluster, reference):
            target.write_file("rules.toml", rules)
            target.write_file("networks.csv", NETWORKS.encode())
        cluster.write_file("other.toml", b'[[rule]]\nlabel = "download"\nmin_download_percent = 80\n')
        reference.start_nodes(*TAPS, node_count=2)
        reference.stop_nodes()
        for path in reference.data_directory.glob("node-*.toml"):
            path.write_text(path.read_text().replace("[engine]\n", "[engine]\ncorrection_interval_ms = 50\n"))
        reference.start_nodes()
        options = [
            "--nodes",
            len(self.indexes),
            "--taps",
            ",".join(TAPS),
            "--base-port",
            cluster.base_port,
            "--rules",
            "rules.toml",
        ]
        options += ["--zones", ",".join(self.zones)] if self.zones else []
        options += ["--vote-only", 5] if self.zones and "office" in self.zones else []
        cluster.run_command("cluster", "up", "--data-dir", "cluster", *options)
        for target in (cluster, reference):
            if JOIN_SETTINGS:
                target.stop_nodes()
                for path in target.data_directory.glob("node-*.toml"):
                    shutil.rmtree(path.with_suffix(""))
                    path.with_suffix("").mkdir()
                    config = path.read_text()
                    for key, value in JOIN_SETTINGS.items():
                        config = re.sub(rf"{key} = \d+", f"{key} = {value}", config)
                    path.write_text(config)
                target.permit_creation("cluster/node-1")
                if target is reference:
                    target.start_nodes()
            if not EXTREME_GENERATOR:
                target.run_command("networks", "import", "networks.csv", "--from", format_time(FIRST_HOUR - DAY))
        cluster.stop_nodes()
        self.library_path = cluster.directory / "disk_faults.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-o", self.library_path, "-"],
            input=LIBRARY_SOURCE.encode(),
            check=True,
        )
        for index in self.indexes:
            path = cluster.data_directory / f"node-{index}.toml"
            config = re.sub(r"compute_threads = \d+", f"compute_threads = {random.choice([1, 2, 3])}", path.read_text())
            for table, settings in (("[engine]\n", engine), ("[storage]\n", storage)):
                config = config.replace(table, table + "".join(f"{key} = {value}\n" for key, value in settings.items()))
            path.write_text(config)
            original = self.get_directory(index).rename(cluster.directory / f"old-{index}")
            self.get_directory(index).mkdir()
            run_program(
                "mkfs.ext4", "-q", "-m0", "-b4096", cluster.directory / f"disk-{index}", os.environ.get("DISK", "400M")
            )
            self.mount_disk(index)
            cluster.resources.callback(subprocess.run, ["umount", "--lazy", self.get_directory(index)])
            shutil.copytree(original, self.get_directory(index), dirs_exist_ok=True)
            run_program("sync", "--file-system", self.get_directory(index))
        self.start_nodes(*self.indexes)
        cluster.wait_until(cluster.has_leader, "a leader")

    def get_directory(self, index):
        return self.cluster.data_directory / f"node-{index}"

    def get_log_path(self, index):
        return self.cluster.directory / f"node-{index}.log"

    def mount_disk(self, index):
        run_program("mount", "-o", "loop,discard", self.cluster.directory / f"disk-{index}", self.get_directory(index))

    def start_nodes(self, *indexes):
        cluster = self.cluster
        for index in indexes:
            environment = {"LD_PRELOAD": str(self.library_path), "DISK_FAULT_PATH": f"disk-fault-{index}"}
            command = [
                cluster.binary,
                "node",
                "--config",
                f"cluster/node-{index}.toml",
                "--log",
                "splitpath=info,splitpath_engine=debug",
            ]
            with self.get_log_path(index).open("ab") as log:
                process = subprocess.Popen(
                    command,
                    cwd=cluster.directory,
                    env=cluster.environment | environment,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    group=BASE_GROUP_ID + index,
                )
            cluster.resources.callback(process.wait)
            cluster.resources.callback(process.kill)
            self.processes[index] = process

    def kill_nodes(self, *indexes):
        for index in indexes:
            self.processes[index].kill()
        for index in indexes:
            self.processes[index].wait()

    def get_status(self):
        result = self.cluster.run_command("status", "--format", "json", check=False, timeout=120)
        return {} if result.returncode else json.loads(result.stdout)

    def has_two_copies(self):
        replication = self.get_status().get("replication")
        deficits = (
            "under_replicated_batch_count",
            "under_replicated_blob_count",
            "unreachable_nodes",
            "missing_archive_copy_count",
        )
        return bool(replication) and not any(replication[name] for name in deficits)

    def wait_until_replicated(self, delay=4):
        time.sleep(delay)
        assert poll_until(self.has_two_copies, 90, 0.5), "status does not show two copies"

    def wait_randomly(self):
        """With $HOLD, a fault lasts until the hour has been checked."""
        if IS_FAULT_HELD:
            self.checked_event.wait()
        else:
            time.sleep(self.random.choice([0.05, 0.5, 2, 7]))

    # Faults. Each one returns after it has been undone.

    def kill_node(self, *indexes):
        self.kill_nodes(*indexes)
        self.wait_randomly()
        self.start_nodes(*indexes)

    def kill_two(self, index):
        self.kill_node(index)
        other = self.wait_for_trigger(self.random.choice(["loaded a checkpoint", "committed a span"]), 3)
        self.kill_node(other)

    def cut_power(self, *indexes):
        for index in indexes:
            self.processes[index].send_signal(signal.SIGSTOP)
        for index in indexes:
            assert self.get_directory(index).is_mount()
            descriptor = os.open(self.get_directory(index), os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
            os.close(descriptor)
        self.kill_nodes(*indexes)
        for index in indexes:
            run_program("umount", self.get_directory(index))
            self.mount_disk(index)
        self.wait_randomly()
        self.start_nodes(*indexes)

    def cut_all_power(self, _):
        self.cut_power(*self.indexes)

    def lose_zone(self, index):
        self.cut_power(*(other for other in self.indexes if self.zones[other - 1] == self.zones[index - 1]))

    def pause_node(self, index):
        self.processes[index].send_signal(signal.SIGSTOP)
        self.wait_randomly()
        self.processes[index].send_signal(signal.SIGCONT)

    def cut_links(self, index):
        rules = "add table ip test; add chain ip test output { type filter hook output priority 0; };"
        for peer in self.indexes:
            for source, destination in ((index, peer), (peer, index)):
                if self.random.random() < 0.8:
                    port = self.cluster.base_port + 4 * (destination - 1)
                    rules += f"add rule ip test output meta skgid {BASE_GROUP_ID + source} tcp dport {port} drop;"
        run_program("nft", rules)
        self.wait_randomly()
        self.wait_randomly()
        run_program("nft", "delete table ip test")

    def fail_disk(self, index):
        mode = self.random.choice(
            os.environ.get("DISK_MODES", "flaky,flaky-writes,hung,full-writes,failed,slow").split(",")
        )
        log_event(f"  {mode}")
        path = self.cluster.directory / f"disk-fault-{index}"
        path.write_text(f"{mode} node-{index}/")
        self.wait_randomly()
        self.wait_randomly()
        path.unlink()

    def fill_disk(self, index):
        path = self.get_directory(index) / "filler"
        usage = os.statvfs(path.parent)
        free_bytes = usage.f_bavail * usage.f_frsize - self.random.choice([0, 100_000, 3 << 20, 20 << 20])
        subprocess.run(["fallocate", "-l", str(max(free_bytes, 1)), path], stderr=subprocess.DEVNULL)
        self.wait_randomly()
        if self.random.random() < 0.4:
            self.kill_node(index)
        self.wait_randomly()
        path.unlink(missing_ok=True)

    def wipe_disk(self, index):
        """Restarts the node with an empty disk, or with the disk that the previous call removed."""
        self.kill_nodes(index)
        source, previous = self.cluster.directory / f"old-{index}", self.cluster.directory / "previous"
        previous.mkdir()
        for name in ("control", "storage", "reports"):
            with suppress(FileNotFoundError):
                shutil.move(self.get_directory(index) / name, previous / name)
        if self.random.random() < 0.5:
            log_event("  old disk")
            shutil.copytree(source, self.get_directory(index), dirs_exist_ok=True)
        run_program("sync", "--file-system", self.get_directory(index))
        shutil.rmtree(source)
        previous.rename(source)
        self.start_nodes(index)
        self.wait_until_replicated(6)

    def damage_files(self, index):
        for path in list(self.get_directory(index).glob("storage/*/*")):
            with suppress(FileNotFoundError), path.open("r+b") as file:
                offset = self.random.randrange(max(1, path.stat().st_size))
                match self.random.randrange(6):
                    case 0:
                        path.unlink()
                    case 1:
                        file.truncate(offset)
                    case 2 | 3:
                        file.seek(offset)
                        file.write(self.random.randbytes(4))
        self.wait_until_replicated(14)

    def lose_blobs(self, _):
        """Deletes every copy of some totals, checkpoint parts, patches and manifests.

        Ledger pages start with a letter.
        """
        paths = [
            path
            for index in self.indexes
            for path in self.get_directory(index).glob("storage/blobs/*")
            if not path.suffix
        ]
        times = {}
        for path in paths:
            with suppress(FileNotFoundError), path.open("rb") as file:
                if file.read(1) <= b"\x05":
                    times[path.name] = path.stat().st_mtime
        names = sorted(times, key=times.get)
        count = min(len(names), self.random.choice([1, 3, 10, len(names)]))
        selected = set(names[len(names) - count :] if self.random.random() < 0.5 else self.random.sample(names, count))
        log_event(f"  {count} of {len(names)} blobs")
        for path in paths:
            if path.name in selected:
                path.unlink(missing_ok=True)
        if self.random.random() < 0.3:
            self.kill_node(self.random.choice(self.indexes))

    def drain_node(self, index):
        self.cluster.run_command("nodes", "drain", f"node-{index}", "--timeout", "3s", check=False, timeout=120)
        assert poll_until(
            lambda: not self.cluster.run_command("nodes", "undrain", f"node-{index}", check=False).returncode, 90
        )

    def skip_fault(self, _):
        pass

    def wait_for_trigger(self, trigger, timeout, stop_event=None):
        """Returns the node that logs `trigger` first, or a random one after `timeout`."""
        with ExitStack() as stack:
            logs = {index: stack.enter_context(self.get_log_path(index).open("rb")) for index in self.indexes}
            for log in logs.values():
                log.seek(0, os.SEEK_END)
            deadline = time.monotonic() + timeout
            while time.monotonic() < deadline and not (stop_event and stop_event.is_set()):
                for index, log in logs.items():
                    if trigger.encode() in log.read():
                        self.fault_counts[f"at `{trigger}`"] += 1
                        return index
                time.sleep(0.002)
        return self.random.choice(self.indexes)

    def inject_fault(self, stop_event):
        name, trigger = self.random.choice(self.fault_names), self.random.choice(TRIGGERS[:3] * 2 + TRIGGERS)
        if name in ("wipe_disk", "damage_files"):
            self.wait_until_replicated(0)
        if trigger not in TRIGGERS[:3]:
            time.sleep(self.random.random() * 3)
        index = self.wait_for_trigger(trigger, SEND_SECONDS + 3, stop_event)
        index = index if self.random.random() < 0.6 else self.random.choice(self.indexes)
        log_event(f"{name} {index} at `{trigger}`")
        getattr(self, name)(index)
        self.fault_counts[name] += 1

    # Input

    def send_file(self, cluster, tap, path, *options):
        for _ in range(5):
            result = cluster.run_command("tap", "--name", tap, *options, path, check=False, timeout=200)
            if not result.returncode:
                return
            log_event(f"tap {tap} failed: {result.stderr[-300:]!r}")
        raise AssertionError(f"{path} was not saved")

    def retry_command(self, *arguments):
        assert poll_until(lambda: not self.cluster.run_command(*arguments, check=False, timeout=120).returncode, 90), (
            arguments
        )

    def run_round(self, number):
        random, cluster = self.random, self.cluster
        hour_end = FIRST_HOUR + (number + 1) * HOUR
        start, trace = hour_end - random.choice([60, 90, 120]), cluster.directory / "trace"
        shutil.rmtree(trace)
        options = [value for option in random.sample(GENERATOR_OPTIONS, 2) for value in option]
        duration = 150 + JOIN_SETTINGS.get("join_window_ms", 30_000) // 1000
        seed, until = self.seed * 1000 + number, ["--until", format_time(hour_end + 1800)]
        if EXTREME_GENERATOR:
            trace.mkdir()
            subprocess.run(
                [EXTREME_GENERATOR, *map(str, (seed, start * 1000, duration * 1000, self.rate * duration))],
                cwd=trace,
                check=True,
            )
            until.append("--allow-duplicates")
        else:
            cluster.run_command(
                "generate",
                "--output-dir",
                trace,
                "--taps",
                len(TAPS),
                "--rate",
                self.rate,
                "--duration",
                f"{duration}s",
                "--start",
                format_time(start),
                "--seed",
                seed,
                *options,
                timeout=200,
            )
            self.expected_rows.update(count_rows(json.loads((trace / "expected.json").read_text())))
        for tap in TAPS * (not LATE_ROUND_COUNT):
            self.send_file(self.reference, tap, trace / f"{tap}.csv", *until)
        late_tap = random.choice(TAPS) if self.late_share else None
        if late_tap:
            # A late record with the key, times and bytes of a saved one would be repeated input.
            is_unique = "$8 > 1e6 && $8 < 1e9" if EXTREME_GENERATOR else "$3 != 47"
            program = (
                'NR == 1 { print > "a"; print > "b"; next } '
                f"{{ print > ({is_unique} && $1 < {(hour_end - 20) * 1000} && rand() < {self.late_share} "
                '? "b" : "a") }'
            )
            subprocess.run(["awk", "-F,", program, f"{late_tap}.csv"], cwd=trace, check=True)
            (trace / "a").rename(trace / f"{late_tap}.csv")
            self.late_files.append((late_tap, (trace / "b").rename(cluster.directory / f"late-{number}.csv")))
        late_tap, late_path = self.late_files.pop(0) if len(self.late_files) > LATE_ROUND_COUNT else (None, None)
        for tap in TAPS * bool(LATE_ROUND_COUNT):
            self.send_file(self.reference, tap, trace / f"{tap}.csv", *until)
            if tap == late_tap:
                self.send_file(self.reference, tap, late_path, "--allow-duplicates")

        def send_paced(tap):
            path = trace / f"{tap}.csv"
            rate = path.stat().st_size // 100 // SEND_SECONDS
            self.send_file(
                cluster,
                tap,
                path,
                "--rate",
                rate * (2 if tap == late_tap else 1),
                "--batch-interval-ms",
                os.environ.get("BATCH_MS", 100),
                *until,
            )
            if tap == late_tap:
                time.sleep(random.random())
                self.send_file(cluster, tap, late_path, "--allow-duplicates")

        def reclassify_flows():
            time.sleep(random.random() * 4)
            options = [
                "--from",
                format_time(hour_end - random.choice([300, 3900])),
                "--until",
                format_time(hour_end + 300),
            ]
            log_event("reclassify")
            self.retry_command("rules", "reclassify", "other.toml", *options)
            time.sleep(random.random() * 2)
            self.retry_command("rules", "reclassify", "rules.toml", *options)

        stop_event, self.checked_event = threading.Event(), threading.Event()
        with ThreadPoolExecutor(5) as executor:
            fault = executor.submit(self.inject_fault, stop_event)
            tasks = [executor.submit(send_paced, tap) for tap in TAPS]
            tasks += (
                [executor.submit(reclassify_flows)]
                if random.random() < float(os.environ.get("RECLASSIFY", 0.25))
                else []
            )
            try:
                for task in tasks:
                    task.result()
                stop_event.set()
                if IS_FAULT_HELD:
                    self.check_hours(hour_end)
            except BaseException:
                log_event(cluster.run_command("status", check=False, timeout=120).stdout)
                raise
            finally:
                self.checked_event.set()
            fault.result()
        for index, process in self.processes.items():
            assert process.poll() is None, f"node-{index} exited with status {process.returncode}"
            self.peak_mib = max(
                self.peak_mib, int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
            )
        self.wait_until_replicated(3) if IS_FAULT_HELD else self.check_hours(hour_end)

    def check_hours(self, end):
        started_at = time.monotonic()
        expected = Counter({key: value for key, value in self.expected_rows.items() if key[0] < format_time(end)[:13]})
        differences = []

        def has_converged():
            nonlocal expected
            if JOIN_SETTINGS or EXTREME_GENERATOR or LATE_ROUND_COUNT:
                self.reference.wait_until_published()
                expected = count_rows(self.reference.query_json("report"))
            result = self.cluster.run_command("report", "--format", "json", check=False, timeout=120)
            actual = count_rows(json.loads(result.stdout or "[]"))
            differences[:] = [
                (key, actual[key], expected[key])
                for key in sorted({*actual, *expected})
                if actual[key] != expected[key]
            ]
            return not differences

        assert poll_until(has_converged, 75, 0.5), f"{len(differences)} rows differ: {differences[:6]}"
        delay = time.monotonic() - started_at
        for grouping in GROUPINGS[: 1 if EXTREME_GENERATOR else None]:
            options = [
                "traffic",
                "--from",
                format_time(max(FIRST_HOUR, end - (3 + LATE_ROUND_COUNT) * HOUR)),
                "--to",
                format_time(end),
                "--step",
                "5m",
                "--group-by",
                grouping,
                "--format",
                "json",
            ]

            def has_equal_rows(options=options):
                rows = [
                    json.loads(target.run_command(*options, check=False, timeout=120).stdout or "{}").get("rows")
                    for target in (self.cluster, self.reference)
                ]
                rows = [
                    sorted(str({key: value for key, value in row.items() if value is not None}) for row in table or [])
                    for table in rows
                ]
                differences[:] = [pair for pair in zip(rows[0], rows[1], strict=False) if pair[0] != pair[1]]
                return rows[0] and rows[0] == rows[1]

            assert poll_until(has_equal_rows, 30, 1), f"{grouping}: {differences[:4]}"
        log_event(f"match until {format_time(end)} after {delay:.1f} s, peak {self.peak_mib} MiB")

    def run_load(self, duration):
        deadline, round_count = time.monotonic() + duration, 0
        while time.monotonic() < deadline:
            self.run_round(round_count)
            round_count += 1
        self.wait_until_replicated(0)
        self.cluster.run_command("versions", "verify")
        logs = "".join(self.get_log_path(index).read_text(errors="replace") for index in self.indexes)
        assert "panicked" not in logs
        markers = {
            text: logs.count(text)
            for text in ("completed a preview", "sum of the previews", "fewer partitions", "cannot spill")
        }
        markers["spilled steps"] = len(re.findall(r"spilled_bytes=[1-9]", logs))
        log_event(f"PASSED {round_count} hours, {dict(self.fault_counts)}, {markers}")


def main():
    for kind in ("mnt", "net"):
        assert Path(f"/proc/self/ns/{kind}").readlink() != Path(f"/proc/{os.getppid()}/ns/{kind}").readlink(), (
            "use `unshare --mount --net`"
        )
    run_program("ip", "link", "set", "lo", "up")
    directory = Path(tempfile.mkdtemp(prefix=f"close-{sys.argv[1]}-"))
    (directory / "reference").mkdir()
    with ExitStack() as resources:
        cluster = Cluster(directory, range(23000, 23050), resources)
        reference = Cluster(directory / "reference", range(23050, 23100), resources)
        try:
            fault_names = sys.argv[3].split(",") if len(sys.argv) > 3 else []
            CloseLoad(cluster, reference, int(sys.argv[1]), fault_names).run_load(float(sys.argv[2]))
        except BaseException:
            log_event(f"FAILED, see {directory}\n{cluster.run_command('status', check=False).stdout}")
            raise
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
