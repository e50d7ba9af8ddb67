"""Randomised differential tests of late records and corrections against `reference/oracle.py`.

Each seed gives 4 cases: two scenarios, with and without faults. $SPLITPATH_FIRST_SEED (default 1) and
$SPLITPATH_SEED_COUNT (default 3) select the seeds. A seed determines the traffic, settings, operations and fault
sequence, but not their interleaving, so a failure may need several runs to recur. For example:

    SPLITPATH_FIRST_SEED=17 SPLITPATH_SEED_COUNT=1 pytest test_differential.py -k "hour_close and with_faults"

Event times are Unix milliseconds. Delays are in seconds.
"""

import os
import time
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from random import Random

import pytest

from cluster_driver import Cluster
from differential_driver import DifferentialDriver, InputFile, fork_random, run_concurrently
from expected_results import (
    ALL_TIME,
    HOUR_MS,
    INTERVAL_MS,
    JOIN_WINDOW_MS,
    START_MS,
    TAP_NAMES,
    TapRecord,
    get_close_time,
    round_down,
    split_records,
)
from random_traffic import JOIN_OFFSETS_MS, choose_start_time, generate_rules, generate_traffic

FIRST_SEED = int(os.environ.get("SPLITPATH_FIRST_SEED", "1"))
SEED_COUNT = int(os.environ.get("SPLITPATH_SEED_COUNT", "3"))
STEPS_PER_PHASE = 3
# In the hour close scenario, the maximum distance from a late record's start to its tap's watermark.
MAX_LATENESS_MS = 180_000

pytestmark = [
    pytest.mark.parametrize(
        "has_faults",
        [pytest.param(True, id="with_faults", marks=pytest.mark.slow), pytest.param(False, id="no_faults")],
    ),
    pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT)),
]


@dataclass
class Step:
    """One tap sends `records` with the new `watermark`, and each of `late_files` without advancing its watermark."""

    watermark: int
    records: list[TapRecord] = field(default_factory=list)
    late_files: defaultdict[int, list[TapRecord]] = field(default_factory=lambda: defaultdict(list))


# The steps by tap name. All taps have the same number of steps.
Schedule = dict[str, list[Step]]


class TapSender:
    """Performs the operations of one tap in sequence."""

    def __init__(self, driver: DifferentialDriver, tap: str, random: Random, *, has_withdrawals: bool) -> None:
        self.driver = driver
        self.tap = tap
        self.random = random
        self.has_withdrawals = has_withdrawals
        self.sent_files: list[InputFile] = []

    def run_steps(self, steps: Sequence[Step], kill_probability: float, delays: Sequence[float]) -> None:
        """Sleeps for one of `delays` before each file. With faults, kills the tap with `kill_probability` per file."""
        for step in steps:
            deliveries: list[tuple[list[TapRecord], int | None]] = [(step.records, step.watermark)]
            deliveries += [(records, None) for records in step.late_files.values()]
            self.random.shuffle(deliveries)
            for records, watermark in deliveries:
                time.sleep(self.random.choice(delays))
                self.send_file(self.write_file(records), watermark, kill_probability)
            if self.has_withdrawals and self.random.random() < 0.15:
                self.withdraw_random_period()
                for file in self.sent_files:
                    if self.random.random() < 0.3:
                        self.send_file(file, None, kill_probability)

    def write_file(self, records: list[TapRecord]) -> InputFile:
        """Writes `records` in random order, or in order of `end` as an exporter does."""
        records = self.random.sample(records, len(records))
        if self.random.random() < 0.5:
            records.sort(key=lambda entry: entry.record.end)
        file = self.driver.write_records(self.tap, records)
        if records:
            self.sent_files.append(file)
        return file

    def send_file(self, file: InputFile, watermark: int | None, kill_probability: float) -> None:
        watermark = watermark or self.driver.model.watermarks[self.tap]
        if self.driver.has_faults and len(file.records) > 3 and self.random.random() < kill_probability:
            self.driver.send_file_and_kill_tap(file, watermark, kill_delay=self.random.uniform(0, 1.2))
            if self.has_withdrawals and self.random.random() < 0.4:
                start = round_down(self.random.choice(file.records).record.start, INTERVAL_MS)
                period = range(start, start + self.random.choice([1, 3, 12]) * INTERVAL_MS)
                self.driver.withdraw_records(self.tap, period, has_partial_file=True)
        self.driver.send_file(file, watermark)

    def withdraw_random_period(self) -> None:
        """The period starts at most two intervals after the tap's watermark."""
        start = self.random.randrange(START_MS, self.driver.model.watermarks[self.tap] + 2 * INTERVAL_MS, INTERVAL_MS)
        interval_count = self.random.choice([1, 1, 2, 6, 12, 30])
        self.driver.withdraw_records(self.tap, range(start, start + interval_count * INTERVAL_MS))
        time.sleep(self.random.choice([0, 0, 0.3]))


# Corrections: large watermark steps, and records that are up to hours late


def choose_watermark(random: Random, period: range) -> int:
    if random.random() < 0.5:
        return random.choice(period[::1000])
    return random.choice(period[::HOUR_MS]) + random.choice([0, 29_000, 30_000, 31_000, 60_000, HOUR_MS - 60_000])


def schedule_corrections(random: Random, period: range, phase_count: int) -> Schedule:
    """Returns the steps of `phase_count` phases. All hours of `period` close before the last phase."""
    watermarks = sorted(choose_watermark(random, period) for _ in range((phase_count - 1) * STEPS_PER_PHASE - 1))
    watermarks += [period.stop + JOIN_WINDOW_MS] * (STEPS_PER_PHASE + 1)
    schedule = {tap: [Step(watermark) for watermark in watermarks] for tap in TAP_NAMES}

    start_times = [choose_start_time(random, period) for _ in range(random.choice([5, 30, 150, 400]))]
    late_probability = random.choice([0.002, 0.02, 0.1, 0.4])
    # Delays a whole side of a flow key: none of its records is sent before the step with this index.
    first_step_by_side: defaultdict[object, int] = defaultdict(
        lambda: random.randrange(len(watermarks)) if random.random() < late_probability else 0
    )
    for entry in generate_traffic(random, period, start_times):
        due_index = bisect_right(watermarks, entry.record.start)
        index = max(due_index, first_step_by_side[entry.record.source, entry.record.destination])
        if index == due_index and random.random() < late_probability:
            index = random.randrange(due_index + 1, len(watermarks))
        elif index == due_index and random.random() < 0.05:
            index = random.randint(0, due_index)
        step = schedule[entry.tap][index]
        records = step.late_files[random.randrange(2)] if index > due_index else step.records
        records.append(entry)
    return schedule


def reclassify_random_periods(driver: DifferentialDriver, random: Random, period: range) -> None:
    for _ in range(random.choice([0, 0, 1, 2])):
        time.sleep(random.uniform(0, 4 if driver.has_faults else 1))
        start = random.choice(period[::INTERVAL_MS])
        end = random.choice([start + random.choice([1, 2, 12, 20]) * INTERVAL_MS, ALL_TIME.stop])
        rules_period = range(start, end) if random.random() < 0.8 else ALL_TIME
        driver.reclassify_flows(generate_rules(random), rules_period, is_dry_run=random.random() < 0.2)


def test_corrections_match_oracle(cluster: Cluster, seed: int, has_faults: bool) -> None:
    """After late files, withdrawals, resends and rule changes, results equal the oracle's."""
    check_random_corrections(cluster, Random(f"corrections {seed} {has_faults}"), has_faults, {})


def check_random_corrections(cluster: Cluster, random: Random, has_faults: bool, settings: dict[str, int]) -> None:
    engine_settings = {"correction_interval_ms": random.choice([1, 5, 20]), **settings}
    if random.random() < 0.2:
        engine_settings["max_classification_lag_ms"] = random.choice([1, 5, 30])
    driver = DifferentialDriver(cluster, random, has_faults, engine_settings)
    senders = {tap: TapSender(driver, tap, fork_random(random), has_withdrawals=True) for tap in TAP_NAMES}
    period = range(START_MS, START_MS + random.randint(2, 6) * HOUR_MS)
    phase_count = random.randint(3, 5)
    schedule = schedule_corrections(random, period, phase_count)
    delays = [0, 0, 0.02, 0.1, 0.3, 1.5 if has_faults else 0]

    for phase_index in range(phase_count):
        phase = slice(phase_index * STEPS_PER_PHASE, (phase_index + 1) * STEPS_PER_PHASE)
        tasks = [
            partial(sender.run_steps, schedule[tap][phase], kill_probability=0.3, delays=delays)
            for tap, sender in senders.items()
        ]
        with driver.run_background_tasks():
            run_concurrently([*tasks, partial(reclassify_random_periods, driver, fork_random(random), period)])
        # Without a comparison, the next phase starts while corrections are pending.
        if phase_index == phase_count - 1 or random.random() < 0.7:
            driver.assert_results_match()
    driver.check_version_history()


# Hour close: small watermark steps, and records that are at most MAX_LATENESS_MS late


def schedule_hour_closes(random: Random, hours: Sequence[int]) -> Schedule:
    """Returns steps of 5 to 45 s around the close of each of `hours`, and a last step that closes the next hour."""
    period = range(hours[0], hours[-1] + 2 * HOUR_MS)
    watermarks: dict[str, list[int]] = {tap: [] for tap in TAP_NAMES}
    start_times = [choose_start_time(random, period) for _ in range(20)]
    for hour in hours:
        hour_end = hour + HOUR_MS
        for tap in TAP_NAMES:
            watermarks[tap].append(hour_end - MAX_LATENESS_MS - 1000 * random.randrange(60))
        while min(watermarks[tap][-1] for tap in TAP_NAMES) < get_close_time(hour) + MAX_LATENESS_MS:
            for tap in TAP_NAMES:
                watermarks[tap].append(watermarks[tap][-1] + 1000 * random.randint(5, 45))
        start_times += [hour_end + random.randrange(-INTERVAL_MS, 60_000) for _ in range(random.choice([40, 100]))]
        start_times += [hour_end + offset_ms for offset_ms in JOIN_OFFSETS_MS]
    for tap in TAP_NAMES:
        watermarks[tap].append(period.stop + JOIN_WINDOW_MS)
    schedule = {tap: [Step(watermark) for watermark in watermarks[tap]] for tap in TAP_NAMES}

    late_probability = random.choice([0.1, 0.3, 0.6])
    for entry in generate_traffic(random, period, start_times):
        index = bisect_right(watermarks[entry.tap], entry.record.start)
        # The last step that begins with a watermark at most MAX_LATENESS_MS after the record's start.
        last_index = bisect_right(watermarks[entry.tap][:-1], entry.record.start + MAX_LATENESS_MS)
        if index < last_index and random.random() < late_probability:
            index = random.choice([index + 1, random.randint(index + 1, last_index)])
        schedule[entry.tap][index].records.append(entry)
    return schedule


def find_closing_index(schedule: Schedule, hour: int) -> int:
    """Returns the index of the step in which the last tap reaches the close time of `hour`."""
    return max(sum(step.watermark < get_close_time(hour) for step in steps) for steps in schedule.values())


def split_closing_step(schedule: Schedule, hour: int) -> None:
    """Moves the records of the step that closes `hour` to a new step before it, which does not advance watermarks."""
    index = find_closing_index(schedule, hour)
    for steps in schedule.values():
        steps[index : index + 1] = [
            Step(steps[index - 1].watermark, steps[index].records),
            Step(steps[index].watermark),
        ]


def clear_packets_after_close(schedule: Schedule, hour: int) -> None:
    """Sets `packet_count` to 0 in the step that closes `hour` and all later steps.

    Version 1 may contain any subset of those records. Without packets, they cannot compensate for a missing record.
    """
    index = find_closing_index(schedule, hour)
    for steps in schedule.values():
        for step in steps[index:]:
            step.records = [entry._replace(record=entry.record._replace(packet_count=0)) for entry in step.records]


def count_packets_by_tap(schedule: Schedule, hour: int) -> Counter[str]:
    records = (entry for steps in schedule.values() for step in steps for entry in step.records)
    packet_counts: Counter[str] = Counter()
    for tap, _, piece in split_records(records):
        if round_down(piece.start, HOUR_MS) == hour:
            packet_counts[tap] += piece.packet_count
    return packet_counts


def test_first_version_has_records_saved_before_hour_close(cluster: Cluster, seed: int, has_faults: bool) -> None:
    """A late record is counted and joined in version 1 if it is saved before its hour closes.

    At the close of the first hour, input stops until version 1 is published, so its rows must equal the oracle's.
    At the close of the second, late records keep arriving, so only the packet counts of version 1 are determined.
    """
    random = Random(f"hour close {seed} {has_faults}")
    # With a long interval, late records are still uncorrected when the hour closes.
    engine_settings = {"correction_interval_ms": random.choice([5, 2000, 10_000])}
    driver = DifferentialDriver(cluster, random, has_faults, engine_settings)
    senders = {tap: TapSender(driver, tap, fork_random(random), has_withdrawals=False) for tap in TAP_NAMES}
    first_hour, second_hour = START_MS, START_MS + HOUR_MS
    schedule = schedule_hour_closes(random, [first_hour, second_hour])
    split_closing_step(schedule, first_hour)
    clear_packets_after_close(schedule, second_hour)
    delays = [0, 0, 0.02, 0.1, 0.6 if has_faults else 0.2]

    def run_in_lockstep(step_indexes: range) -> None:
        with driver.run_background_tasks():
            for index in step_indexes:
                tasks = [
                    partial(sender.run_steps, [schedule[tap][index]], kill_probability=0.1, delays=delays)
                    for tap, sender in senders.items()
                ]
                run_concurrently(tasks)

    resume_index = find_closing_index(schedule, first_hour) + 1
    run_in_lockstep(range(resume_index))
    driver.assert_first_version_matches(first_hour)

    run_in_lockstep(range(resume_index, len(schedule[TAP_NAMES[0]])))
    report = driver.wait_for_first_version(second_hour)
    actual_packets = Counter({tap["tap"]: tap["packets"] for tap in report["taps"]})
    expected_packets = count_packets_by_tap(schedule, second_hour)
    assert actual_packets == expected_packets, f"packets by tap in version 1 of {report['hour']}"
    assert sum(row["packets"] for row in report["rows"]) == expected_packets.total()

    driver.assert_results_match()
    driver.check_version_history()
