"""Sends one probe tap's records with the `splitpath tap` command, and records each command's start and success."""

import os
import random
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from audit.history import append_event, load_history
from audit.probes import CSV_HEADER, FILE_TAP, LATE_TAP, STDIN_TAP, WATCH_TAP, Probes
from audit.totals import HOUR_MS, JOIN_WINDOW_MS

KILL_PROBABILITY = 0.3
MAX_KILL_DELAY_S = 0.15
RETRY_DELAY_S = 0.5


def write_file_durably(path: Path, text: str) -> None:
    """The modification time is old, because a watched directory waits for recently modified files."""
    temporary_path = path.with_suffix(".tmp")
    with temporary_path.open("w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    os.utime(temporary_path, (time.time() - 60,) * 2)
    temporary_path.rename(path)


@dataclass
class ProbeTap:
    probes: Probes
    name: str
    binary: Path
    cluster_path: Path
    data_directory: Path
    history_path: Path
    # Each round also delivers records of earlier rounds, which must count once.
    repeats_input: bool = False

    def send_rounds(self, start_time_s: float, close_delay_s: float) -> None:
        """Sends the rounds that `history_path` does not list as saved. `close_delay_s` delays each hour's close."""
        schedule = self.probes.schedule
        rounds = load_history([self.history_path] if self.history_path.exists() else []).probe_rounds[self.name]
        first_index = max((index + 1 for index, entry in rounds.items() if entry.saved_ms), default=0)
        for index in range(first_index, schedule.round_count):
            due_time_s = start_time_s + schedule.send_time_ms / 1000 * (index + 1) / schedule.round_count
            previous_hour, hour = (
                (schedule.get_watermark_ms(index + step) - JOIN_WINDOW_MS) // HOUR_MS for step in (-1, 0)
            )
            time.sleep(max(0, due_time_s + close_delay_s * (hour > previous_hour) - time.time()))
            append_event(self.history_path, "ProbeStarted", tap=self.name, round=index)
            self.send_round(index)
            append_event(self.history_path, "ProbeSaved", tap=self.name, round=index)

    def send_round(self, round_index: int) -> None:
        text = self.probes.format_round(self.name, round_index)
        command = [str(self.binary), "tap", "--cluster", str(self.cluster_path), "--name", self.name]
        command += ["--spool-dir", str(self.data_directory / "spool")]
        command += ["--allow-future", "--until", str(self.probes.schedule.get_watermark_ms(round_index))]
        if self.repeats_input and self.name != LATE_TAP:
            rows = [*text.splitlines()[1:], *self.probes.format_round(self.name, round_index - 1).splitlines()[1:]]
            text = CSV_HEADER + "".join(f"{row}\n" for row in random.sample(rows, len(rows)))
        path = self.data_directory / "input" / f"round-{round_index}.csv"
        path.parent.mkdir(parents=True, exist_ok=True)
        write_file_durably(path, text)
        if self.name == STDIN_TAP:
            command += ["--stdin"]
            if not self.repeats_input:
                subprocess.run(command, input=text, text=True, check=True)
                return
        elif self.name == WATCH_TAP:
            command += ["--watch", str(path.parent), "--max-delay", "1s"]
        elif self.name == FILE_TAP and self.repeats_input:
            command += map(str, path.parent.glob("*.csv"))
        else:
            command += [str(path)]
        while True:
            timeout_s = random.uniform(0, MAX_KILL_DELAY_S) if random.random() < KILL_PROBABILITY else None
            try:
                subprocess.run(command, input=text, text=True, timeout=timeout_s, check=True)
                return
            except subprocess.TimeoutExpired:
                append_event(self.history_path, "ProbeKilled", tap=self.name, round=round_index)
            except subprocess.CalledProcessError:
                time.sleep(RETRY_DELAY_S)
