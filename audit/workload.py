"""The input of one audit: the generator's bulk traffic and the schedule of the probes."""

import json
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path

from audit.totals import HOUR_MS, JOIN_WINDOW_MS

SCHEDULE_FILE_NAME = "schedule.json"
BULK_WORKLOAD_FILE_NAME = "workload.json"
BULK_REPORT_FILE_NAME = "bulk-report.json"
RULES_FILE_NAME = "rules.toml"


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


def write_workload(
    binary: Path, directory: Path, round_count: int, late_rounds: dict[int, int], probe_rules: str, options: list[str]
) -> Schedule:
    """`options` are those of `splitpath fault-test prepare`."""
    command = [str(binary), "fault-test", "prepare", "--output-dir", str(directory), *options]
    bulk_taps = subprocess.check_output(command, text=True).strip().split(",")
    workload_path, rules_path = directory / BULK_WORKLOAD_FILE_NAME, directory / RULES_FILE_NAME
    bulk_report = subprocess.check_output([binary, "fault-test", "expected", "--workload", workload_path])
    (directory / BULK_REPORT_FILE_NAME).write_bytes(bulk_report)
    rules_path.write_text(probe_rules + rules_path.read_text())
    workload = json.loads(workload_path.read_text())
    seed, start_ms, duration_ms = (workload["trace"][key] for key in ("seed", "start_ms", "duration_ms"))
    schedule = Schedule(seed, start_ms, duration_ms, workload["send_time_ms"], round_count, late_rounds, bulk_taps)
    (directory / SCHEDULE_FILE_NAME).write_text(json.dumps(asdict(schedule), indent=1))
    return schedule
