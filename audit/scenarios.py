"""The scenarios: each is a cluster of its own, with a schedule of faults and commands.

A scenario has gateway machines, numbered from 0, and one client machine that never fails. Times are seconds from the
trace's start. The first hour's watermark is due at 210 s, or later if the taps add a delay for late records.
"""

from dataclasses import dataclass
from typing import Literal

from audit.probes import LATE_TAP, STDIN_TAP, WATCH_TAP
from audit.router import SAMPLED_TAP, TOTALS_TAP
from audit.workload import RENAMED_RULES_FILE_NAME

CLIENT = -1
HOURS = ("2027-01-04T00:00:00Z", "2027-01-04T01:00:00Z", "2027-01-04T02:00:00Z")
TRACE_OPTIONS = "--input ipfix-tcp --preset carrier --hot-key-share 0.1 --taps 4"
TRACE_OPTIONS += " --start 2027-01-04T00:57:30Z --duration 6m"
ROUND_COUNT = 36
# They are sent at 130, 260 and 320 s, and all belong to the first hour.
LATE_ROUNDS = {12: 5, 25: 10, 31: 8}
WATERMARK_DELAY_MS = 30_000
# This link's export is rotated into a watched directory on the client machine.
WATCHED_LINK = "link04"
# It has the records that `SAMPLED_TAP` receives in the first `REPEATED_DURATION_MS`.
REPEATED_FILE_NAME = "repeated.csv"
REPEATED_DURATION_MS = 160_000
NETWORKS_FILE_NAME = "networks.csv"
FIRST_HOUR_OPTIONS = f"--from {HOURS[0]} --to {HOURS[1]} --reason audit --confirm"
SETTING_COMMANDS = ("links list --format json", "contracts list --format json", "networks list")
# Each piped run of this tap is complete by itself.
STDIN_DECLARATION = f"exporters set --link {STDIN_TAP} --value is_continuous=false"
STEADY_LATENESS = "--late-one-in 100 --lateness 35s"


@dataclass(frozen=True)
class Step:
    time_s: int
    machine: int
    # The name of a method of `Machine` and its arguments, separated by spaces.
    action: str


@dataclass(frozen=True)
class ExternalFault:
    """A fault that no program on the machine can cause. Inject it with the hypervisor or the network."""

    start_s: int
    # None if it never ends.
    end_s: int | None
    kind: Literal[
        "power loss", "destruction", "partition", "one-way partition", "store outage", "slow disk", "slow network"
    ]
    machines: tuple[int, ...] = ()
    # The machines that get no packets from `machines` in a one-way partition.
    peers: tuple[int, ...] = ()
    detail: str = ""

    def __str__(self) -> str:
        period = f"from {self.start_s}" if self.end_s is None else f"{self.start_s}-{self.end_s}"
        parts = [f"of {list(self.machines)}" * bool(self.machines), f"to {list(self.peers)}" * bool(self.peers)]
        return " ".join(filter(None, [f"{period} s: {self.kind}", *parts, self.detail]))


@dataclass(frozen=True)
class Scenario:
    steps: list[Step]
    external_faults: tuple[ExternalFault, ...] = ()
    gateway_count: int = 3
    # Of each machine. The client machine then has a node that only votes.
    zones: tuple[str, ...] = ()
    # Otherwise the live taps run on the client machine.
    has_standbys: bool = True
    starts_with_previous_release: bool = False
    trace_options: str = ""
    engine_settings: str = ""
    has_object_store: bool = False
    has_plausible_probes: bool = False
    # The hours in which the faults destroy the only copy of some input.
    lossy_hours: tuple[str, ...] = ()


def interrupt_processes(
    start_s: int, end_s: int, machine: int, action: str, pattern: str = "node|tap-.*"
) -> list[Step]:
    return [Step(start_s, machine, f"{action}_processes {pattern}"), Step(end_s, machine, f"start_processes {pattern}")]


def step_clock(start_s: int, end_s: int, machine: int, offset_s: int) -> list[Step]:
    return [Step(start_s, machine, f"step_clock {offset_s}"), Step(end_s, machine, f"step_clock {-offset_s}")]


def fill_disk(start_s: int, end_s: int, *machines: int) -> list[Step]:
    actions = [(start_s, "fill_disk"), (end_s, "free_disk")]
    return [Step(time_s, machine, action) for machine in machines for time_s, action in actions]


def repeat_on_gateways(time_s: int, action: str) -> list[Step]:
    return [Step(time_s, machine, action) for machine in range(Scenario.gateway_count)]


def run_command(time_s: int, arguments: str, machine: int = CLIENT) -> Step:
    return Step(time_s, machine, f"submit_command {arguments}")


def issue_bill(time_s: int, link: str) -> list[Step]:
    return [
        run_command(time_s, f"contracts set {link} --currency USD --price 0.20 --direction-rule sum"),
        run_command(time_s, f"bills issue {link} --month 2027-01 --allow-incomplete --format json"),
    ]


def show_bill(time_s: int, link: str) -> Step:
    return run_command(time_s, f"bills show {link} --month 2027-01 --format json")


def list_settings(time_s: int) -> list[Step]:
    return [run_command(time_s, arguments) for arguments in SETTING_COMMANDS]


def repeat_live_input(time_s: int) -> Step:
    return run_command(time_s, f"tap --name {SAMPLED_TAP} {REPEATED_FILE_NAME}")


SCENARIOS = {
    "takeover": Scenario(
        [
            *interrupt_processes(20, 23, 0, "stop"),
            *interrupt_processes(50, 65, 1, "kill"),
            *interrupt_processes(90, 110, 2, "pause"),
            Step(130, 0, "record_isolation 50"),
            *interrupt_processes(148, 155, CLIENT, "kill"),
            repeat_live_input(175),
            *interrupt_processes(185, 200, 1, "kill"),
            Step(186, 1, "delete_data node|spool-.*"),
            *repeat_on_gateways(310, f"replace_standby {SAMPLED_TAP}"),
            *repeat_on_gateways(315, f"kill_active_tap {SAMPLED_TAP}"),
        ],
        (
            ExternalFault(135, 155, "partition", (0,)),
            ExternalFault(240, 255, "power loss", (2,)),
            ExternalFault(280, 282, "power loss", (0,)),
        ),
        trace_options=STEADY_LATENESS,
    ),
    "corrections": Scenario(
        [
            *step_clock(10, 30, 1, 7200),
            *step_clock(20, 40, 2, -7200),
            *fill_disk(45, 65, 0, 1, 2),
            # Shedding needs a backlog of several slices, and the live watermarks are 90 s behind.
            *interrupt_processes(25, 245, CLIENT, "pause", STDIN_TAP),
            *repeat_on_gateways(240, "saturate_cpu 25"),
            *issue_bill(265, TOTALS_TAP),
            run_command(275, f"records withdraw --tap {LATE_TAP} {FIRST_HOUR_OPTIONS}"),
            run_command(290, f"rules reclassify {RENAMED_RULES_FILE_NAME}"),
            repeat_live_input(330),
            show_bill(360, TOTALS_TAP),
        ],
        (ExternalFault(95, 98, "power loss", (0, 1, 2)), ExternalFault(305, 308, "power loss", (1,))),
        has_standbys=False,
        trace_options=STEADY_LATENESS,
        engine_settings="max_classification_lag_ms = 50",
    ),
    "disks": Scenario(
        [
            *fill_disk(30, 70, 0),
            *fill_disk(195, 225, 2),
            repeat_live_input(200),
            *step_clock(250, 270, 1, 7200),
            *step_clock(285, 305, 2, -7200),
        ],
        (ExternalFault(100, 145, "slow disk", (1,), detail="with 20 operations and 2 MiB per second"),),
    ),
    "upgrade": Scenario(
        [
            Step(40, 0, "upgrade_binary"),
            Step(80, 1, "upgrade_binary"),
            *interrupt_processes(120, 135, 2, "kill"),
            Step(230, 2, "upgrade_binary"),
            Step(250, CLIENT, "upgrade_binary"),
            run_command(275, "nodes finish-upgrade"),
            run_command(275, STDIN_DECLARATION),
            *interrupt_processes(300, 315, 0, "kill"),
            repeat_live_input(330),
        ],
        starts_with_previous_release=True,
    ),
    "restore": Scenario(
        [
            # The new standby lacks the previous total of most flows.
            *repeat_on_gateways(70, f"replace_standby {TOTALS_TAP}"),
            *repeat_on_gateways(72, f"kill_active_tap {TOTALS_TAP}"),
            *repeat_on_gateways(95, "start_processes tap-.*"),
            *issue_bill(230, TOTALS_TAP),
            run_command(245, "backup backup.tar.gz", machine=0),
            *issue_bill(255, SAMPLED_TAP),
            run_command(280, "versions feed --format json"),
            *repeat_on_gateways(285, "kill_processes node|tap-.*"),
            *repeat_on_gateways(286, "delete_data node|spool-.*"),
            Step(288, 0, "restore_backup backup.tar.gz"),
            *repeat_on_gateways(290, "start_processes node|tap-.*"),
            run_command(300, "release-lost-data --confirm"),
            run_command(300, "versions verify"),
            *issue_bill(330, "link01"),
            Step(345, CLIENT, f"resend_files {LATE_TAP}"),
            show_bill(360, TOTALS_TAP),
        ],
        lossy_hours=HOURS[:2],
    ),
    "store": Scenario(
        [
            run_command(1, f"networks import --from {HOURS[0]} {NETWORKS_FILE_NAME}"),
            # The declarations of the destination apply to the records that are moved there.
            run_command(1, STDIN_DECLARATION.replace(STDIN_TAP, WATCH_TAP)),
            run_command(20, "links set-capacity 1T link01"),
            *interrupt_processes(120, 130, 0, "kill"),
            *issue_bill(226, TOTALS_TAP),
            run_command(226, f"records move --tap {STDIN_TAP} --to-tap {WATCH_TAP} {FIRST_HOUR_OPTIONS}"),
            run_command(
                226, f"records move --tap {TOTALS_TAP} --to-tap {TOTALS_TAP} --reverse-direction {FIRST_HOUR_OPTIONS}"
            ),
            run_command(226, f"records withdraw --tap {LATE_TAP} {FIRST_HOUR_OPTIONS}"),
            Step(226, CLIENT, "revoke_token"),
            *list_settings(235),
            run_command(295, "versions feed --format json"),
            *repeat_on_gateways(300, "kill_processes node|tap-.*"),
            *repeat_on_gateways(301, "delete_data node|spool-.*"),
            Step(302, 0, "restore_backup"),
            *repeat_on_gateways(306, "start_processes node|tap-.*"),
            run_command(312, "release-lost-data --confirm"),
            run_command(312, "versions verify"),
            *list_settings(350),
            run_command(350, "links confirm-restore"),
            Step(355, CLIENT, "use_revoked_token"),
            show_bill(360, TOTALS_TAP),
        ],
        (
            ExternalFault(50, 60, "power loss", (1,)),
            ExternalFault(170, 225, "store outage"),
            ExternalFault(262, 264, "power loss", (2,)),
        ),
        has_object_store=True,
        has_plausible_probes=True,
        lossy_hours=HOURS[1:2],
    ),
    "rebalance": Scenario(
        [
            run_command(60, f"records withdraw --tap {WATCHED_LINK} {FIRST_HOUR_OPTIONS}"),
            Step(70, CLIENT, "resend_watched_files"),
            *interrupt_processes(82, 92, 1, "kill", "node"),
            Step(110, 3, "change_membership drain"),
            Step(180, 3, "change_membership undrain"),
            Step(230, 2, "corrupt_files"),
            run_command(235, f"rules reclassify {RENAMED_RULES_FILE_NAME}"),
            *interrupt_processes(300, 305, 2, "kill", "node"),
            repeat_live_input(330),
        ],
        (ExternalFault(195, 220, "one-way partition", (0,), (1, 2)),),
        gateway_count=4,
    ),
    "zone": Scenario(
        [*step_clock(15, 35, 1, 7200), *step_clock(25, 45, 2, -7200), repeat_live_input(300)],
        (
            ExternalFault(0, None, "slow network", detail="with a round trip of 80 ms between east and west"),
            ExternalFault(60, 90, "partition", (2, 3)),
            ExternalFault(207, None, "destruction", (2, 3)),
        ),
        gateway_count=4,
        zones=("east", "east", "west", "west", "office"),
    ),
}
