"""Shows that the checks of the random load and of the scenario `store` fail once a recorded history is altered."""

import copy
import json
import unittest
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any

from audit import checks, common_checks, test_checks, test_live_checks
from audit.analysis import Audit, Observations
from audit.checker import RANDOM_CHECKS, SCENARIO_CHECKS, Check
from audit.history import History, load_history
from audit.probes import FILE_TAP, STDIN_TAP, WATCH_TAP
from audit.provisional import check_provisional_traffic
from audit.random_load import bill_checks, cell_checks, request_checks
from audit.random_load.analysis import RandomAudit
from audit.router import TOTALS_TAP
from audit.scenarios import HOURS
from audit.test_checks import add_to_entry, get_report
from audit.totals import Json
from audit.write_recordings import HISTORY_FILE_NAME, RECORDINGS_DIRECTORY

Mutation = Callable[[History], object]
Mutations = dict[Check, list[Mutation]]


def find_operation(history: History, kind: str, text: str = "") -> Json:
    """Returns the last successful operation of `kind` whose request or body has `text`."""
    operations = (entry for entry in history.operations[kind] if entry.get("ok", True))
    matches = (entry for entry in operations if text in entry.get("request", "") + entry.get("body", ""))
    return max(matches, key=lambda entry: float(entry["start"]))


def change_fields(kind: str, text: str = "", **fields: object) -> Mutation:
    return lambda history: find_operation(history, kind, text).update(fields)


def change_body(kind: str, change: Callable[[Any], object], text: str = "") -> Mutation:
    def mutate_history(history: History) -> None:
        operation = find_operation(history, kind, text)
        change(body := json.loads(operation["body"]))
        operation["body"] = json.dumps(body)

    return mutate_history


def repeat_first_response(kind: str) -> Mutation:
    def mutate_history(history: History) -> None:
        first = min((entry for entry, _ in history.list_responses(kind)), key=lambda entry: float(entry["start"]))
        history.operations[kind].append(first | {"start": 2.0**40, "end": 2.0**40})

    return mutate_history


def change_row(amount: int = 1, **selection: str) -> Callable[[Json], None]:
    """Adds `amount` to the first row with the values of `selection`, and to the total."""

    def change(body: Json) -> None:
        next(row for row in body["rows"] if selection.items() <= row.items())["bytes"] += amount
        body["total_bytes"] += amount

    return change


def transfer_byte(body: Json) -> None:
    body["rows"][0]["bytes"] += 1
    body["rows"][1]["bytes"] -= 1


def relabel_row(label: str) -> Callable[[Json], None]:
    return lambda body: next(row for row in body["rows"] if row["link"] == "file1").update(label=label)


def get_tap(report: Json, name: str) -> Json:
    return dict(next(tap for tap in report["taps"] if tap["tap"] == name))


def change_tap(name: str, field: str, amount: int = 1) -> Mutation:
    return lambda history: add_to_entry(get_report(history)["taps"], name, field, amount)


def remove_commands(*prefix: str) -> Mutation:
    def mutate_history(history: History) -> None:
        history.commands = [command for command in history.commands if command not in history.list_commands(*prefix)]

    return mutate_history


def add_byte_without_move(history: History) -> None:
    change_tap("file1", "added_bytes")(history)
    change_tap("file1", "withdrawn_bytes")(history)


def copy_entity_tag(history: History) -> None:
    history.operations["traffic"].append(find_operation(history, "traffic") | {"body": "{}"})


def accept_revoked_token(history: History) -> None:
    next(entry for entry in history.operations["token_use"] if entry["is_revoked"])["ok"] = True


def delay_watermarks(history: History) -> None:
    for operation in history.operations["watermark"]:
        operation["start"] += 3600


def change_router_input(history: History) -> None:
    history.operations["router_records"][0]["records"][0][2] += 1


def misstate_withdrawals(history: History) -> None:
    for operation in history.operations["withdrawal"]:
        operation["summary"]["total_bytes"] += 1


def deny_cancellation(history: History) -> None:
    fields = {"reason": "ticket-0", "is_undone": True, "body": ""}
    history.operations["cancel"].append(find_operation(history, "verify") | fields)


def refuse_observed_write(history: History) -> None:
    capacity = history.list_responses("links")[-1][1]["capacities"]["file1"]
    for operation in (entry for entry in history.operations["write"] if entry["value"] == capacity):
        operation.update(ok=False, code=409)


def repeat_voiding(body: Json) -> None:
    for bill in body["bills"]:
        bill["voiding"] = {"reason": "void-0"}


def remove_voidings(body: Json) -> None:
    for bill in body["bills"]:
        bill["voiding"] = None


def confirm_missing_bill(history: History) -> None:
    operation = history.list_responses("issue")[0][0]
    operation["body"] = json.dumps({"effects": [{"bill_number": 10**6, "error": None}]})


def revert_statement(history: History) -> None:
    change_body("statement", lambda body: body["range"]["versions"][0].update(version=0))(history)
    find_operation(history, "statement")["start"] = 2.0**40


RANDOM_MUTATIONS: Mutations = {
    common_checks.check_internal_errors: [
        change_fields("links", code=500),
        change_fields("tap", error="panicked"),
        lambda history: history.log_errors.append("panicked"),
    ],
    common_checks.check_outcomes: [change_tap("file1", "bytes")],
    common_checks.check_added_bytes: [add_byte_without_move],
    common_checks.check_pending_corrections: [
        lambda history: get_report(history)["notes"].append("await a correction")
    ],
    common_checks.check_entity_tags: [copy_entity_tag],
    common_checks.check_revocations: [accept_revoked_token],
    cell_checks.check_cells: [
        change_body("traffic", change_row(link="file1")),
        change_body("traffic", relabel_row("wrong")),
        lambda history: history.operations["delivery"].pop(0),
    ],
    cell_checks.check_traffic_equals_reports: [change_body("traffic", lambda body: body["rows"].clear())],
    cell_checks.check_publication_times: [delay_watermarks],
    cell_checks.check_withdrawn_bytes: [misstate_withdrawals],
    cell_checks.check_router: [change_router_input],
    cell_checks.check_final_rules: [change_body("traffic", relabel_row("video-g1"))],
    request_checks.check_listed_versions: [
        change_body("final_versions", lambda entries: entries.pop()),
        change_body("feed", lambda body: body["versions"].pop(), '"hour"'),
    ],
    request_checks.check_atomic_publications: [change_body("report", lambda reports: reports.pop(0))],
    request_checks.check_publication_order: [repeat_first_response("report"), revert_statement],
    request_checks.check_reproductions: [change_body("reproduction", lambda body: body.update(usage=None))],
    request_checks.check_progress: [
        change_fields("links", end=2.0**40),
        change_fields("delivery", failure="refused"),
        change_fields("verify", ok=False),
        change_fields("quiescence", is_caught_up=False),
        lambda history: history.operations["replication_timeout"].append({"kind": "replication_timeout"}),
    ],
    request_checks.check_logs: [lambda history: history.log_errors.append(" ERROR ")],
    request_checks.check_cancellations: [deny_cancellation],
    request_checks.check_registers: [
        change_body("links", lambda body: body["capacities"].update(file1=1)),
        repeat_first_response("links"),
        repeat_first_response("contracts"),
        refuse_observed_write,
    ],
    bill_checks.check_bill_lists: [
        change_body("bills", lambda body: body["bills"][0].update(number=10**6)),
        change_body("bills", lambda body: body["bills"][0].update(total="-1")),
        change_body("bills", repeat_voiding),
        change_body("bills", remove_voidings),
        repeat_first_response("bills"),
    ],
    bill_checks.check_bill_effects: [confirm_missing_bill],
    bill_checks.check_charges: [change_body("bill", lambda body: body["charges"].update(total="-1"))],
    bill_checks.check_statements: [
        change_body("statement", lambda body: body["usage"][0].update(billable_bits_per_second=1))
    ],
}


def forget_restored_versions(history: History) -> None:
    history.reads.append(
        replace(history.reads[-1], requested_ms=2**60, received_ms=2**60, query=(HOURS[0], 1), report_hashes=[])
    )


def undo_move(history: History) -> None:
    for tap in get_report(history)["taps"]:
        tap["added_bytes"] = 0


def keep_moved_direction(body: Json) -> None:
    next(row for row in body["rows"] if (row["link"], row["time"]) == (TOTALS_TAP, HOURS[0]))["direction"] = "out"


def lose_capacity(history: History) -> None:
    command = max(history.list_commands("links", "list"), key=lambda command: command.started_ms)
    command.output = command.output.replace("link01", "link02")


def end_outage_at_close(history: History) -> None:
    first_read_ms = min(read.received_ms for read in history.reads if read.report_hashes)
    next(fault for fault in history.operations["fault"] if fault["fault"] == "store outage")["end"] = (
        first_read_ms - 1
    ) / 1000


def mark_probe_partial(history: History) -> None:
    for command in history.list_commands("statement"):
        rows = [
            row | {"partial_sample_count": int(row["name"] == FILE_TAP)} for row in json.loads(command.output)["usage"]
        ]
        command.output = json.dumps({"usage": rows})


def add_unproven_probe_interval(status: Json) -> None:
    next(tap for tap in status["taps"] if tap["name"] == STDIN_TAP)["unproven"].append({"from": HOURS[0]})


STORE_MUTATIONS: Mutations = {
    common_checks.check_added_bytes: [remove_commands("records", "move")],
    common_checks.check_read_order: [forget_restored_versions],
    common_checks.check_revocations: [accept_revoked_token],
    common_checks.check_groupings: [
        change_body("grouping", change_row(), "evidence"),
        change_body("grouping", lambda body: body["rows"].pop(), "--top"),
        change_body("grouping", transfer_byte, "label --step"),
        change_body("grouping", transfer_byte, "link --step"),
    ],
    checks.check_moves: [
        change_tap(WATCH_TAP, "added_bytes"),
        undo_move,
        change_body("grouping", keep_moved_direction, "link,direction"),
    ],
    checks.check_withdrawals: [change_tap(STDIN_TAP, "withdrawn_bytes", -1)],
    checks.check_taps_equal_input: [remove_commands("records", "move")],
    checks.check_coverage: [mark_probe_partial],
    checks.check_probe_marks: [
        lambda history: get_tap(get_report(history), FILE_TAP)["source_quality"].update(lost_records=1),
        lambda history: get_report(history)["notes"].append(f'Data loss: 1 batch of tap "{FILE_TAP}"'),
        change_body("status", add_unproven_probe_interval),
    ],
    check_provisional_traffic: [
        change_body("provisional", change_row(1, link=FILE_TAP, time="2027-01-04T01:01:00Z")),
        change_body("provisional", lambda body: body.update(total_bytes=0)),
        lambda history: change_body("provisional", change_row(-1, link="link01"), find_complete_answer(history))(
            history
        ),
    ],
    checks.check_restored_settings: [lose_capacity],
    checks.check_store_outages: [end_outage_at_close],
    checks.check_recording: [lambda history: history.operations["provisional"].clear()],
}


def find_complete_answer(history: History) -> str:
    """Returns the last provisional traffic that covers the first hour."""
    return [str(entry["body"]) for entry, body in history.list_responses("provisional") if body["from"] == HOURS[0]][-1]


def create_store_audit(history: History) -> Audit:
    return Audit(RECORDINGS_DIRECTORY / "store", history)


class RecordingsTest(unittest.TestCase):
    def assert_mutations_fail(
        self, name: str, create_audit: Callable[[History], Observations], all_checks: list[Check], mutations: Mutations
    ) -> None:
        recorded_history = load_history([RECORDINGS_DIRECTORY / name / HISTORY_FILE_NAME])
        audit = create_audit(recorded_history)
        self.assertEqual([violation for check in all_checks for violation in check(audit)], [])
        for check, check_mutations in mutations.items():
            for index, mutate_history in enumerate(check_mutations):
                with self.subTest(check=check.__name__, mutation=index):
                    mutate_history(history := copy.deepcopy(recorded_history))
                    self.assertNotEqual(list(check(create_audit(history))), [])

    def test_each_check_of_the_random_load_fails_on_an_altered_history(self) -> None:
        self.assert_mutations_fail("random", RandomAudit, RANDOM_CHECKS, RANDOM_MUTATIONS)

    def test_each_check_of_the_store_scenario_fails_on_an_altered_history(self) -> None:
        self.assert_mutations_fail("store", create_store_audit, SCENARIO_CHECKS, STORE_MUTATIONS)

    def test_impossible_records_declare_no_loss(self) -> None:
        """The second hour lacks bytes of `WATCH_TAP`, and has a partial interval."""
        audit = create_store_audit(load_history([RECORDINGS_DIRECTORY / "store" / HISTORY_FILE_NAME]))
        audit.schedule = replace(audit.schedule, has_plausible_probes=False)
        self.assertEqual(list(checks.check_declared_losses(audit)), [])
        audit.versions[-1].report["notes"].clear()
        self.assertIn(WATCH_TAP, "".join(checks.check_declared_losses(audit)))

    def test_every_check_has_a_mutation(self) -> None:
        tables: list[Iterable[Check]] = [
            test_checks.MUTATIONS,
            test_live_checks.MUTATIONS,
            RANDOM_MUTATIONS,
            STORE_MUTATIONS,
        ]
        self.assertEqual(set[Check]().union(*tables), {*SCENARIO_CHECKS, *RANDOM_CHECKS})
