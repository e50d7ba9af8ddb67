"""The command line: `python3 -m audit COMMAND --help`."""

import argparse
import logging
import os
import signal
import ssl
import sys
import threading
import time
from pathlib import Path

from audit import REPOSITORY_DIRECTORY
from audit.checker import load_audit, print_findings
from audit.client import record_command
from audit.deployment import write_deployment
from audit.history import append_event, get_time_ms
from audit.local_runs import LocalSettings, list_default_runs, run_all
from audit.machine import DISK_ACTIONS, MACHINE_ACTIONS, Machine
from audit.probe_tap import ProbeTap
from audit.probes import PROBE_RULES, PROBE_TAPS, Probes
from audit.random_load.injection import DEFAULT_FAULTS
from audit.reader import CommandEndpoint, Endpoint, HttpEndpoint, Reader
from audit.scenarios import SCENARIOS
from audit.totals import parse_time_ms
from audit.workload import read_schedule, write_live_workload, write_workload


def prepare_workload(arguments: argparse.Namespace) -> None:
    """Write the workload, its rules and its expected report, and print the tap names."""
    late_rounds = {int(sent): int(source) for sent, source in (text.split(":") for text in arguments.late)}
    if not all(0 <= source < sent - 1 < arguments.rounds - 1 for sent, source in late_rounds.items()):
        sys.exit(f"--late needs SOURCE + 1 < ROUND < {arguments.rounds}, got {arguments.late}")
    settings = (arguments.binary, arguments.workload_dir, arguments.rounds, late_rounds, PROBE_RULES, arguments.options)
    delay_s = arguments.live_watermark_delay
    schedule = write_workload(*settings) if delay_s is None else write_live_workload(*settings, delay_s * 1000)
    print(",".join([*schedule.bulk_taps, *schedule.live_taps, *PROBE_TAPS]))


def prepare_scenario(arguments: argparse.Namespace) -> None:
    """Write the workload, configuration and credentials of a scenario, and print the faults to inject from outside."""
    settings = (arguments.scenario, arguments.hosts, arguments.rate_per_node, arguments.seed)
    write_deployment(arguments.binary, arguments.workload_dir, *settings)
    print(*SCENARIOS[arguments.scenario].external_faults, sep="\n")


def run_machine(arguments: argparse.Namespace) -> None:
    """Run one machine's part of a scenario. After a power loss, run it again."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    binary, data_directory, output_directory, previous_binary = (
        path.absolute()
        for path in (arguments.binary, arguments.data_dir, arguments.output_dir, arguments.previous_binary)
    )
    os.environ["PYTHONPATH"] = str(REPOSITORY_DIRECTORY)
    os.chdir(arguments.workload_dir)
    skipped_actions = () if arguments.dedicated else MACHINE_ACTIONS + DISK_ACTIONS * (not arguments.dedicated_disk)
    machine = Machine(arguments.index, binary, data_directory, output_directory, arguments.start_time, skipped_actions)
    machine.run_scenario(previous_binary if machine.deployment.scenario.starts_with_previous_release else binary)


def run_probe(arguments: argparse.Namespace) -> None:
    """Run one probe tap. After a crash, run it again."""
    probes = Probes(read_schedule(arguments.workload_dir))
    tap = ProbeTap(probes, arguments.name, arguments.binary, arguments.cluster, arguments.data_dir, arguments.history)
    tap.repeats_input = arguments.repeat_input
    tap.send_rounds(arguments.start_time, arguments.close_delay)


def read_reports(arguments: argparse.Namespace) -> None:
    """Read and record reports until terminated. The token is in the variable SPLITPATH_TOKEN."""
    context, token = ssl.create_default_context(cafile=arguments.ca_file), os.environ.get("SPLITPATH_TOKEN")
    endpoints: list[Endpoint] = [HttpEndpoint(url, token, context) for url in arguments.urls]
    reader = Reader(arguments.history)
    for endpoint in [*endpoints, CommandEndpoint(arguments.binary, arguments.cluster)]:
        threading.Thread(target=reader.read_until_shutdown, args=[endpoint]).start()
        if time_range := arguments.provisional_range:
            threading.Thread(target=reader.read_provisional_until_shutdown, args=[endpoint, *time_range]).start()


def record_isolation(arguments: argparse.Namespace) -> None:
    """Record that the taps can reach at most one node while this command runs."""
    start_ms = get_time_ms()
    time.sleep(arguments.seconds)
    append_event(arguments.history, "Isolation", taps=arguments.taps, start_ms=start_ms)


def run_recorded_command(arguments: argparse.Namespace) -> None:
    """Run a splitpath command, and record its arguments, times and output."""
    sys.exit(record_command(arguments.history, arguments.command)["code"])


def check_histories(arguments: argparse.Namespace) -> None:
    """Check the histories of all recorders against the promises."""
    sys.exit(not print_findings(load_audit(arguments.workload_dir, arguments.histories, arguments.lossy_hour)))


def run_locally(arguments: argparse.Namespace) -> None:
    """Run scenarios and random loads on this host, as root, and check their histories."""
    names = arguments.names or list_default_runs(arguments.seed)
    settings = LocalSettings(
        arguments.binary.resolve(),
        arguments.previous_binary.resolve(),
        arguments.output_dir.resolve(),
        arguments.rate_per_node,
        arguments.seed,
        arguments.duration,
        arguments.faults.split(","),
    )
    sys.exit(not run_all(names, settings, arguments.jobs))


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m audit")
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    for name, function, path_options in [
        ("prepare", prepare_workload, ["--binary", "--workload-dir"]),
        ("prepare-scenario", prepare_scenario, ["--binary", "--workload-dir"]),
        ("run", run_machine, ["--binary", "--previous-binary", "--workload-dir", "--data-dir", "--output-dir"]),
        ("probe", run_probe, ["--binary", "--workload-dir", "--cluster", "--history", "--data-dir"]),
        ("read", read_reports, ["--binary", "--cluster", "--history"]),
        ("isolation", record_isolation, ["--history"]),
        ("record", run_recorded_command, ["--history"]),
        ("check", check_histories, ["--workload-dir"]),
        ("run-local", run_locally, ["--binary", "--previous-binary", "--output-dir"]),
    ]:
        commands[name] = subparsers.add_parser(name, help=function.__doc__, description=function.__doc__)
        commands[name].set_defaults(function=function)
        for option in path_options:
            commands[name].add_argument(option, type=Path, required=True)
    commands["prepare"].add_argument("--rounds", type=int, default=90)
    commands["prepare"].add_argument(
        "--late", action="append", default=[], metavar="ROUND:SOURCE", help="in ROUND, send records of round SOURCE"
    )
    commands["prepare"].add_argument("options", nargs="*", help="after --: options of `splitpath fault-test prepare`")
    commands["prepare"].add_argument(
        "--live-watermark-delay", type=int, metavar="SECONDS", help="use live taps, and `splitpath bench prepare`"
    )
    commands["prepare-scenario"].add_argument("--rate-per-node", type=int, default=62_500, help="new flows per second")
    commands["prepare-scenario"].add_argument("--seed", type=int, default=1)
    commands["prepare-scenario"].add_argument("scenario", choices=SCENARIOS)
    commands["prepare-scenario"].add_argument("hosts", nargs="+", help="the gateways, then the client machine")
    commands["run"].add_argument("--index", type=int, required=True, help="this machine's index among the hosts")
    commands["run"].add_argument("--start-time", type=int, required=True, help="Unix time of the workload's start")
    commands["run"].add_argument(
        "--dedicated", action="store_true", help="also step this machine's clock, fill its disk and saturate its CPU"
    )
    commands["run"].add_argument("--dedicated-disk", action="store_true", help="also fill the disk of --data-dir")
    commands["probe"].add_argument("--repeat-input", action="store_true", help="send earlier records again")
    commands["record"].add_argument("command", nargs="+", help="after --: the command, with options as --NAME VALUE")
    commands["check"].add_argument(
        "--lossy-hour", action="append", default=[], type=parse_time_ms, help="an hour in which input was destroyed"
    )
    commands["probe"].add_argument("--name", choices=PROBE_TAPS, required=True)
    commands["probe"].add_argument("--start-time", type=float, required=True, help="Unix time of the workload's start")
    commands["probe"].add_argument("--close-delay", type=float, default=0, help="seconds of delay at each hour's close")
    commands["read"].add_argument("--ca-file", type=Path)
    commands["read"].add_argument("--provisional-range", nargs=2, metavar="TIME", help="also read provisional traffic")
    commands["read"].add_argument("urls", nargs="+")
    commands["isolation"].add_argument("--seconds", type=float, required=True)
    commands["isolation"].add_argument("taps", nargs="+")
    commands["check"].add_argument("histories", type=Path, nargs="+")
    local = commands["run-local"]
    local.add_argument("--rate-per-node", type=int, default=1000, help="new flows per second in a scenario")
    local.add_argument("--seed", type=int, default=1)
    local.add_argument("--jobs", type=int, default=len(SCENARIOS), help="simultaneous runs")
    local.add_argument("--duration", type=int, default=120, help="seconds of a random load")
    local.add_argument("--faults", default=DEFAULT_FAULTS, help="of a random load")
    local.add_argument(
        "names", nargs="*", help="scenarios, or random-SEED; default: all, and three seeds from --seed on"
    )
    return parser


if __name__ == "__main__":
    parsed_arguments = build_parser().parse_args()
    parsed_arguments.function(parsed_arguments)
