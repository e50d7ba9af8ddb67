"""Records a live tap, a withdrawal and a reclassification, and shows that their checks fail on an altered history."""

import copy
import json
import socket
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from audit import checks, common_checks, test_checks
from audit.analysis import Audit
from audit.checker import SCENARIO_CHECKS, Check
from audit.client import record_command
from audit.history import Command, History, Isolation, get_time_ms, load_history, read_events
from audit.probe_tap import ProbeTap
from audit.probes import LATE_TAP, PROBE_RULES, PROBE_TAPS, Probes
from audit.reader import CommandEndpoint, Reader
from audit.test_checks import (
    BINARY,
    LATE_ROUND,
    PUBLICATION_TIMEOUT_S,
    add_to_entry,
    get_report,
    start_cluster,
)
from audit.totals import HOUR_MS, parse_time_ms
from audit.workload import LIVE_WORKLOAD_FILE_NAME, RENAMED_RULES_FILE_NAME, write_live_workload

# TCP, because a busy machine may drop datagrams.
WORKLOAD_OPTIONS = "--input ipfix-tcp --taps 1 --rate 20 --start 2024-01-04T00:00:00Z --duration 61s"
FIRST_HOUR_MS = parse_time_ms("2024-01-04T00:00:00Z")
LIVE_TAP = "link01"
LIVE_PROCESS = f"{LIVE_TAP}@localhost"


def wait_until(is_satisfied: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PUBLICATION_TIMEOUT_S
    while not is_satisfied():
        if time.monotonic() > deadline:
            raise TimeoutError(f"is_satisfied was false for {PUBLICATION_TIMEOUT_S} s")
        time.sleep(0.2)


def is_listening(port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def record_history(directory: Path, cleanup: ExitStack) -> History:
    schedule = write_live_workload(
        BINARY, directory, LATE_ROUND + 1, {LATE_ROUND: 0}, PROBE_RULES, WORKLOAD_OPTIONS.split(), HOUR_MS
    )
    cluster_path, port = start_cluster(directory, schedule.live_taps, cleanup)
    tap_port, cluster_option = port + test_checks.PORTS_PER_NODE - 1, f"--cluster={cluster_path}"
    reader = Reader(directory / "reader.jsonl")

    def run_recorded(*arguments: object) -> None:
        if not record_command(directory / "commands.jsonl", [str(BINARY), *map(str, arguments)])["ok"]:
            raise RuntimeError(f"splitpath failed with the arguments {arguments}")

    def read_latest_version() -> int:
        reader.record_read(CommandEndpoint(BINARY, cluster_path), None)
        return len(reader.known_versions)

    # An exporter that is behind its schedule sends faster than real time.
    start_ms = get_time_ms() - schedule.duration_ms
    command = [str(BINARY), "tap", cluster_option, f"--name={LIVE_TAP}", f"--listen-tcp=127.0.0.1:{tap_port}"]
    command += ["--report-saves", "--field=inspected=30000", f"--spool-dir={directory / 'spool'}"]
    command += [f"--max-delay={start_ms - schedule.start_ms + schedule.watermark_delay_ms}ms"]
    saves_file = cleanup.enter_context((directory / f"{LIVE_PROCESS}.jsonl").open("w"))
    cleanup.callback(cleanup.enter_context(subprocess.Popen(command, stdout=saves_file)).kill)
    wait_until(lambda: is_listening(tap_port))

    def run_tap(name: str) -> None:
        if name in PROBE_TAPS:
            history_path = directory / f"{name}.jsonl"
            ProbeTap(Probes(schedule), name, BINARY, cluster_path, directory / name, history_path).send_rounds(0, 0)
        else:
            options = ["--name", name, "--to", f"127.0.0.1:{tap_port}", "--real-time-from", start_ms]
            run_recorded("bench", "export", "--workload", directory / LIVE_WORKLOAD_FILE_NAME, *options)

    with ThreadPoolExecutor() as executor:
        list(executor.map(run_tap, [LIVE_TAP, *PROBE_TAPS]))
    # The watermark passes this time once the tap has saved all input that has arrived.
    drained_ms = get_time_ms() - start_ms + schedule.start_ms - schedule.watermark_delay_ms
    wait_until(lambda: any(save["watermark_ms"] > drained_ms for save in read_events(Path(saves_file.name))))
    # The tap is still running, so only the operator knows that its exporter has ended.
    run_recorded("exporters", "retire", cluster_option, "--link", LIVE_TAP, "127.0.0.1/0")
    run_recorded("tap", cluster_option, "--name", LIVE_TAP, "--until", schedule.get_watermark_ms(LATE_ROUND))
    wait_until(lambda: read_latest_version() == 1)
    run_recorded("contracts", "set", cluster_option, LIVE_TAP, "--currency=USD", "--price=1", "--direction-rule=sum")
    bill_options = [cluster_option, LIVE_TAP, "--month=2024-01", "--format=json"]
    run_recorded("bills", "issue", *bill_options, "--allow-incomplete")
    hour_options = [cluster_option, "--from", FIRST_HOUR_MS, "--to", FIRST_HOUR_MS + HOUR_MS]
    run_recorded("records", "withdraw", *hour_options, "--tap", LATE_TAP, "--reason", "audit", "--confirm")
    wait_until(lambda: read_latest_version() == 2)
    run_recorded("rules", "reclassify", cluster_option, directory / RENAMED_RULES_FILE_NAME)
    wait_until(lambda: read_latest_version() == 3)
    run_recorded("statement", *hour_options, "--format", "json")
    run_recorded("bills", "show", *bill_options)
    run_recorded("versions", "feed", cluster_option, "--format=json")
    return load_history(directory.glob("*.jsonl"))


def change_coverage(history: History, **counts: int) -> None:
    command = history.list_commands("statement")[0]
    command.output = json.dumps({"usage": [row | counts for row in json.loads(command.output)["usage"]]})


def mark_interval_partial(history: History) -> None:
    change_coverage(history, partial_sample_count=1)


def mark_interval_unmeasured(history: History) -> None:
    change_coverage(history, measured_sample_count=0)


def lose_exported_byte(history: History) -> None:
    add_to_entry(get_report(history)["taps"], LIVE_TAP, "bytes", -1)


def lose_declared_byte(history: History) -> None:
    lose_exported_byte(history)
    mark_interval_unmeasured(history)


def repeat_byte_after_loss(history: History) -> None:
    add_to_entry(get_report(history)["taps"], LIVE_TAP, "bytes", 1)
    mark_interval_unmeasured(history)


def save_during_isolation(history: History) -> None:
    history.isolations.append(Isolation([LIVE_PROCESS], 0, 2**60))


def delay_closing_command(history: History) -> None:
    history.list_commands("tap")[0].started_ms = 2**60


def remove_administrator_commands(history: History) -> None:
    history.commands = [command for command in history.commands if command.arguments[0] not in ("records", "rules")]


def remove_corrections(history: History) -> None:
    for read in history.reads:
        read.report_hashes = [key for key in read.report_hashes if history.reports[key]["version"] == 1]


def withdraw_byte_of_live_tap(history: History) -> None:
    add_to_entry(get_report(history)["taps"], LIVE_TAP, "withdrawn_bytes", 1)


def ignore_withdrawal_of_live_tap(history: History) -> None:
    command = history.list_commands("records", "withdraw")[0]
    arguments = [LIVE_TAP if argument == LATE_TAP else argument for argument in command.arguments]
    history.commands.append(replace(command, arguments=arguments))


def miscount_withdrawn_bytes(history: History) -> None:
    add_to_entry(get_report(history)["taps"], LATE_TAP, "withdrawn_bytes", -1)


def replace_reason(history: History) -> None:
    get_report(history)["reason"] = "late records"


def restore_labels_without_reason(history: History) -> None:
    min(history.reports.values(), key=lambda report: report["version"])["taps"][0]["outcomes"]["shed_bytes"] = 1


def keep_old_rules(history: History) -> None:
    get_report(history)["rules_digests"].append("old digest")


def keep_undeclared_old_label(history: History) -> None:
    add_to_entry(get_report(history)["rows"], "renamed-probe", "bytes", -1)
    get_report(history)["rows"].append({"label": "probe-web", "bytes": 1, "packets": 0, "flows": 0})


def publish_unchanged_version(history: History) -> None:
    history.reports["unchanged"] = get_report(history) | {"version": get_report(history)["version"] + 1}
    history.reads.append(replace(history.reads[-1], report_hashes=["unchanged"]))


def reuse_bill_number(history: History) -> None:
    command = history.list_commands("bills", "issue")[0]
    history.commands.append(replace(command, output=command.output.replace(LIVE_TAP, LATE_TAP)))


def edit_bill(history: History) -> None:
    command = history.list_commands("bills", "show")[0]
    command.output = command.output.replace("USD", "EUR")


def reuse_publication_number(history: History) -> None:
    command = history.list_commands("versions", "feed")[0]
    history.commands.append(replace(command, output=command.output.replace(get_report(history)["digest"], "other")))


def crash_node(history: History) -> None:
    history.failure_counts["node"] += 1


def lose_second_version(history: History) -> None:
    """Inserts a backup before version 2 is first read, and a restore after that."""
    read_ms = min(
        read.received_ms for read in history.reads for key in read.report_hashes if history.reports[key]["version"] == 2
    )
    history.commands += [Command(["backup"], 0, read_ms - 1, ""), Command(["restore"], read_ms + 1, 2**60, "")]


def continue_from_backup(history: History) -> None:
    lose_second_version(history)
    first_report = min(history.reports.values(), key=lambda report: report["version"])
    get_report(history).update(version=1000, previous_digest=first_report["digest"])


def reuse_lost_version_number(history: History) -> None:
    continue_from_backup(history)
    get_report(history)["version"] = 2


MUTATIONS: dict[Check, list[Callable[[History], None]]] = {
    checks.check_isolated_taps: [save_during_isolation],
    checks.check_taps_equal_input: [lose_exported_byte],
    checks.check_coverage: [mark_interval_partial, mark_interval_unmeasured],
    checks.check_declared_losses: [lose_exported_byte, repeat_byte_after_loss],
    checks.check_withdrawals: [
        remove_administrator_commands,
        remove_corrections,
        withdraw_byte_of_live_tap,
        ignore_withdrawal_of_live_tap,
        miscount_withdrawn_bytes,
    ],
    checks.check_reclassification: [remove_administrator_commands, remove_corrections, keep_old_rules],
    checks.check_bills: [reuse_bill_number, edit_bill],
    common_checks.check_publications: [reuse_publication_number],
    common_checks.check_processes: [crash_node],
    common_checks.check_version_chain: [lose_second_version, reuse_lost_version_number],
    checks.check_labels: [keep_undeclared_old_label],
    checks.check_watermarks: [delay_closing_command],
    checks.check_correction_causes: [replace_reason, publish_unchanged_version, restore_labels_without_reason],
}


class LiveChecksTest(unittest.TestCase):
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
        lossy_hours = [FIRST_HOUR_MS] if check is checks.check_declared_losses else []
        return list(check(Audit(self.directory, history, lossy_hours)))

    def test_recorded_history_has_no_violation(self) -> None:
        self.assertEqual(
            [text for check in SCENARIO_CHECKS for text in self.list_violations(check, lambda _: None)], []
        )

    def test_each_check_fails_on_an_altered_history(self) -> None:
        for check, mutations in MUTATIONS.items():
            for mutate_history in mutations:
                with self.subTest(check=check.__name__, mutation=mutate_history.__name__):
                    self.assertNotEqual(self.list_violations(check, mutate_history), [])

    def test_declared_loss_is_allowed(self) -> None:
        self.assertEqual(self.list_violations(checks.check_declared_losses, lose_declared_byte), [])

    def test_restore_may_skip_version_numbers(self) -> None:
        self.assertEqual(self.list_violations(common_checks.check_version_chain, continue_from_backup), [])
