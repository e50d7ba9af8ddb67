"""The input of one audit: the generator's bulk traffic and the schedule of the probes."""

import json
import subprocess
import tomllib
from dataclasses import asdict, dataclass, field
from pathlib import Path

from audit.totals import HOUR_MS, JOIN_WINDOW_MS

SCHEDULE_FILE_NAME = "schedule.json"
BULK_WORKLOAD_FILE_NAME = "workload.json"
BULK_REPORT_FILE_NAME = "bulk-report.json"
LIVE_WORKLOAD_FILE_NAME = "workload.toml"
RULES_FILE_NAME = "rules.toml"
# The argument of `splitpath rules reclassify`. Renaming changes many rows, and has a known result.
RENAMED_RULES_FILE_NAME = "renamed-rules.toml"
RENAMED_LABELS = {"video-streaming": "renamed-video", "probe-web": "renamed-probe"}


@dataclass(frozen=True)
class Schedule:
    """Divides the trace into rounds. A probe tap runs one `splitpath tap` command per round."""

    seed: int
    start_ms: int
    duration_ms: int
    send_time_ms: int
    round_count: int
    # For each round that has late records, the earlier round in which those records start.
    late_rounds: dict[int, int]
    bulk_taps: list[str]
    live_taps: list[str] = field(default_factory=list)
    # How far the live taps' watermarks are behind the exporters' event time.
    watermark_delay_ms: int = 0
    # Otherwise no link can carry the probes' bytes, so their intervals are always partial.
    has_plausible_probes: bool = False

    def get_round_start_ms(self, round_index: int) -> int:
        return self.start_ms + self.duration_ms * round_index // self.round_count

    def get_watermark_ms(self, round_index: int) -> int:
        """Returns the watermark after `round_index`. The last one closes the trace's last hour."""
        end_ms = self.get_round_start_ms(round_index + 1)
        return end_ms if round_index + 1 < self.round_count else end_ms + -end_ms % HOUR_MS + JOIN_WINDOW_MS


def read_schedule(directory: Path) -> Schedule:
    fields = json.loads((directory / SCHEDULE_FILE_NAME).read_text())
    fields["late_rounds"] = {int(key): value for key, value in fields["late_rounds"].items()}
    return Schedule(**fields)


def write_schedule_and_rules(directory: Path, schedule: Schedule, probe_rules: str) -> None:
    (directory / SCHEDULE_FILE_NAME).write_text(json.dumps(asdict(schedule), indent=1))
    rules = probe_rules + (directory / RULES_FILE_NAME).read_text()
    (directory / RULES_FILE_NAME).write_text(rules)
    for old_label, new_label in RENAMED_LABELS.items():
        rules = rules.replace(f'label = "{old_label}"', f'label = "{new_label}"')
    (directory / RENAMED_RULES_FILE_NAME).write_text(rules)


def write_workload(
    binary: Path, directory: Path, round_count: int, late_rounds: dict[int, int], probe_rules: str, options: list[str]
) -> Schedule:
    """`options` are those of `splitpath fault-test prepare`."""
    command = [str(binary), "fault-test", "prepare", "--output-dir", str(directory), *options]
    bulk_taps = subprocess.check_output(command, text=True).strip().split(",")
    workload_path = directory / BULK_WORKLOAD_FILE_NAME
    bulk_report = subprocess.check_output([binary, "fault-test", "expected", "--workload", workload_path])
    (directory / BULK_REPORT_FILE_NAME).write_bytes(bulk_report)
    workload = json.loads(workload_path.read_text())
    seed, start_ms, duration_ms = (workload["trace"][key] for key in ("seed", "start_ms", "duration_ms"))
    schedule = Schedule(seed, start_ms, duration_ms, workload["send_time_ms"], round_count, late_rounds, bulk_taps)
    write_schedule_and_rules(directory, schedule, probe_rules)
    return schedule


def write_live_workload(
    binary: Path,
    directory: Path,
    round_count: int,
    late_rounds: dict[int, int],
    probe_rules: str,
    options: list[str],
    watermark_delay_ms: int,
    extra_taps: tuple[str, ...] = (),
    has_plausible_probes: bool = False,
) -> Schedule:
    """`options` are those of `splitpath bench prepare`."""
    command = [str(binary), "bench", "prepare", "--output-dir", str(directory), *options]
    taps = [*subprocess.check_output(command, text=True).strip().split(","), *extra_taps]
    trace = tomllib.loads((directory / LIVE_WORKLOAD_FILE_NAME).read_text())["trace"]
    seed, start_ms, duration_ms = (trace[key] for key in ("seed", "start_ms", "duration_ms"))
    schedule = Schedule(
        seed,
        start_ms,
        duration_ms,
        duration_ms,
        round_count,
        late_rounds,
        [],
        taps,
        watermark_delay_ms,
        has_plausible_probes,
    )
    write_schedule_and_rules(directory, schedule, probe_rules)
    return schedule
