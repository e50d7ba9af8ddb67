"""Records a short history on a local cluster, and shows that each check fails once that history is altered."""

import copy
import os
import socket
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path

from audit import checks, common_checks
from audit.analysis import Audit
from audit.checker import SCENARIO_CHECKS, Check
from audit.history import Batch, History, Isolation, Stream, load_history
from audit.probe_tap import ProbeTap
from audit.probes import LATE_TAP, PROBE_RULES, PROBE_TAPS, STDIN_TAP, Probes
from audit.reader import CommandEndpoint, Endpoint, HttpEndpoint, Reader
from audit.totals import OVERLOAD_LABEL, Json
from audit.workload import BULK_WORKLOAD_FILE_NAME, RULES_FILE_NAME, write_workload

BINARY = Path(os.environ.get("SPLITPATH_BINARY", "target/debug/splitpath")).resolve()
WORKLOAD_OPTIONS = "--taps 2 --rate 20 --start 2027-01-04T00:50:00Z --duration 20m --send-time 2s"
ROUND_COUNT = 6
LATE_ROUND = 2
CLUSTER_SIZE = 3
PORTS_PER_NODE = 4
PUBLICATION_TIMEOUT_S = 300


def find_free_ports(port_count: int) -> int:
    """Returns the first of `port_count` consecutive free ports below the ephemeral range."""
    for first_port in range(30_000 + os.getpid() % 100 * port_count, 32_000, port_count):
        with suppress(OSError), ExitStack() as sockets:
            for port in range(first_port, first_port + port_count):
                sockets.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port
    raise OSError(f"no {port_count} consecutive ports are free")


def start_cluster(directory: Path, taps: list[str], cleanup: ExitStack) -> tuple[Path, int]:
    """Returns the path of client.toml and the first port."""
    port, cluster_directory = find_free_ports(CLUSTER_SIZE * PORTS_PER_NODE), directory / "cluster"
    cleanup.callback(lambda: subprocess.run([BINARY, "cluster", "down", "--data-dir", cluster_directory]))
    options = f"--nodes {CLUSTER_SIZE} --base-port {port} --taps {','.join([*taps, *PROBE_TAPS])}".split()
    paths: list[str | Path] = ["--data-dir", cluster_directory, "--rules", directory / RULES_FILE_NAME]
    subprocess.run([BINARY, "cluster", "up", *options, *paths], check=True)
    return cluster_directory / "client.toml", port


def record_history(directory: Path, cleanup: ExitStack) -> History:
    schedule = write_workload(BINARY, directory, ROUND_COUNT, {LATE_ROUND: 0}, PROBE_RULES, WORKLOAD_OPTIONS.split())
    cluster_path, port = start_cluster(directory, schedule.bulk_taps, cleanup)

    def run_tap(name: str) -> None:
        history_path = directory / f"{name}.jsonl"
        if name in PROBE_TAPS:
            ProbeTap(Probes(schedule), name, BINARY, cluster_path, directory / name, history_path).send_rounds(0, 0)
        else:
            paths = ["--cluster", cluster_path, "--workload", directory / BULK_WORKLOAD_FILE_NAME]
            command = [BINARY, "fault-test", "tap", "--name", name, "--history", history_path, *paths]
            subprocess.run(list(map(str, command)), check=True)

    with ThreadPoolExecutor() as executor:
        list(executor.map(run_tap, [*schedule.bulk_taps, *PROBE_TAPS]))
    reader = Reader(directory / "reader.jsonl")
    endpoints: list[Endpoint] = [HttpEndpoint(f"http://127.0.0.1:{port + 1}"), CommandEndpoint(BINARY, cluster_path)]
    for endpoint in endpoints:
        thread = threading.Thread(target=reader.read_until_shutdown, args=[endpoint])
        thread.start()
        cleanup.callback(thread.join)
    cleanup.callback(reader.shutdown.set)

    deadline = time.monotonic() + PUBLICATION_TIMEOUT_S
    while time.monotonic() < deadline:
        time.sleep(1)
        history = load_history(directory.glob("*.jsonl"))
        audit = Audit(directory, history)
        is_complete = not any([*checks.check_final_versions(audit), *common_checks.check_version_chain(audit)])
        if is_complete and len({read.endpoint for read in history.reads if read.query}) == len(endpoints):
            break
    return history


def get_stream(history: History) -> Stream:
    return history.streams["link01"][0]


def get_batch(history: History) -> Batch:
    return get_stream(history).batches[0]


def get_report(history: History) -> Json:
    """Returns the last version of the first hour."""
    return min(history.reports.values(), key=lambda report: (report["hour"], -report["version"]))


def add_to_entry(entries: list[Json], name: str, field: str, amount: int) -> None:
    next(entry for entry in entries if name in (entry.get("label"), entry.get("tap")))[field] += amount


def drop_batch_after_one_copy(history: History) -> None:
    get_batch(history).node_count = 1


def save_during_isolation(history: History) -> None:
    history.isolations.append(Isolation(["link01"], 0, 2**60))


def resume_before_dropped_batches(history: History) -> None:
    history.streams["link01"].append(replace(get_stream(history), epoch=1, batches=[]))


def save_batch_twice(history: History) -> None:
    get_stream(history).batches.append(get_batch(history))


def remove_byte_from_row(history: History) -> None:
    add_to_entry(get_report(history)["rows"], "probe-web", "bytes", -1)


def remove_byte_everywhere(history: History) -> None:
    remove_byte_from_row(history)
    add_to_entry(get_report(history)["taps"], STDIN_TAP, "bytes", -1)
    get_report(history)["total_bytes"] -= 1


def cover_unsaved_batch(history: History) -> None:
    add_to_entry(get_report(history)["batches"], "link01", "end_sequence", 10_000)


def omit_covered_batch(history: History) -> None:
    add_to_entry(get_report(history)["batches"], "link01", "start_sequence", 1)


def remove_late_records(history: History) -> None:
    get_report(history)["taps"] = [tap for tap in get_report(history)["taps"] if tap["tap"] != LATE_TAP]
    history.probe_rounds[LATE_TAP][LATE_ROUND].saved_ms = 1


def remove_all_reads(history: History) -> None:
    history.reads.clear()


def relabel_byte(history: History) -> None:
    remove_byte_from_row(history)
    add_to_entry(get_report(history)["rows"], "probe-video", "bytes", 1)


def count_flow_twice(history: History) -> None:
    add_to_entry(get_report(history)["rows"], "probe-web", "flows", 1)


def delay_probe_watermark(history: History) -> None:
    history.probe_rounds[STDIN_TAP][ROUND_COUNT - 1].started_ms += 10**9


def delay_bulk_watermark(history: History) -> None:
    get_stream(history).batches[-1].dropped_ms = 2**60


def edit_version(history: History) -> None:
    history.reports["edited"] = get_report(history) | {"notes": ["edited"]}
    history.reads.append(replace(history.reads[-1], report_hashes=["edited"]))


def break_digest_chain(history: History) -> None:
    get_report(history)["previous_digest"] = "another digest"


def answer_with_old_listing(history: History) -> None:
    history.reads.append(replace(history.reads[-1], requested_ms=2**60, query=None, report_hashes=[]))


def lose_old_version(history: History) -> None:
    query = (get_report(history)["hour"], 1)
    history.reads.append(replace(history.reads[-1], requested_ms=2**60, query=query, report_hashes=[]))


def shed_byte(history: History, label: str = OVERLOAD_LABEL) -> None:
    remove_byte_from_row(history)
    add_to_entry(get_report(history)["rows"], label, "bytes", 1)
    get_report(history)["taps"][0]["outcomes"]["shed_bytes"] += 1


def shed_byte_into_application(history: History) -> None:
    shed_byte(history, "probe-video")


def shed_without_counting_flow(history: History) -> None:
    shed_byte(history)
    add_to_entry(get_report(history)["rows"], "probe-web", "flows", -1)


MUTATIONS: dict[Check, list[Callable[[History], None]]] = {
    checks.check_two_acknowledgements: [drop_batch_after_one_copy],
    checks.check_isolated_taps: [save_during_isolation],
    checks.check_resume_points: [resume_before_dropped_batches],
    checks.check_input_saved_once: [save_batch_twice],
    common_checks.check_rows_equal_taps: [remove_byte_from_row],
    checks.check_taps_equal_input: [remove_byte_everywhere],
    checks.check_covered_batches: [cover_unsaved_batch, omit_covered_batch],
    checks.check_final_versions: [remove_late_records, remove_all_reads],
    checks.check_labels: [relabel_byte, count_flow_twice],
    checks.check_watermarks: [delay_probe_watermark, delay_bulk_watermark],
    checks.check_late_records: [remove_late_records],
    common_checks.check_version_chain: [edit_version, break_digest_chain],
    common_checks.check_read_order: [answer_with_old_listing, lose_old_version],
    checks.check_shed_bytes: [shed_byte_into_application, shed_without_counting_flow],
    checks.check_restored_labels: [shed_byte],
}


class ChecksTest(unittest.TestCase):
    directory: Path
    history: History

    @classmethod
    def setUpClass(cls) -> None:
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        with ExitStack() as cleanup:
            cls.history = record_history(cls.directory, cleanup)

    def list_violations(self, check: Check, mutate_history: Callable[[History], None]) -> list[str]:
        history = copy.deepcopy(self.history)
        mutate_history(history)
        return list(check(Audit(self.directory, history)))

    def test_recorded_history_has_no_violation(self) -> None:
        audit = Audit(self.directory, self.history)
        self.assertEqual([violation for check in SCENARIO_CHECKS for violation in check(audit)], [])

    def test_each_check_fails_on_an_altered_history(self) -> None:
        for check, mutations in MUTATIONS.items():
            for mutate_history in mutations:
                with self.subTest(check=check.__name__, mutation=mutate_history.__name__):
                    self.assertNotEqual(self.list_violations(check, mutate_history), [])

    def test_shedding_into_the_overload_row_is_allowed(self) -> None:
        self.assertEqual(self.list_violations(checks.check_shed_bytes, shed_byte), [])
