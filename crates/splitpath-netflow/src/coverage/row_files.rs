//! Marks the time of a file that is missing from a series of another collector's files.
//!
//! Rows have no sequence numbers, so the numbers in the file names show a gap, and the ends of the rows its time.

use super::mark_set::{MarkSet, remove_old_ranges};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{DAY_MS, HOUR_MS, INTERVAL_MS, parse_compact_time_ms};
use splitpath_record::{DatedQuality, SequenceSet};
use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::ops::Range;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A week of 5-minute files of one exporter. The marks of older files are final.
const MAX_ENTRY_COUNT: usize = 2048;
/// A file's number can be read as a counter, or as ending in HH, HHMM or HHMMSS, unless it is a whole date or timestamp.
const READING_COUNT: usize = 5;
/// An idle timeout, by which a row can end before those of an earlier file. Files that are further apart can reuse a name.
const MAX_IDLE_TIMEOUT_MS: u64 = HOUR_MS / 2;

/// The last number in a file's name, and the hash of the rest.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct FileNumber {
    series_id: u64,
    number: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct RowTimes {
    first_start_ms: u64,
    first_end_ms: u64,
    last_end_ms: u64,
}

/// The rows of one exporter in one file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct RowFile {
    name: Option<FileNumber>,
    exporter: Option<IpAddr>,
    /// `None` for a file without any record.
    times: Option<RowTimes>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RowFiles {
    /// In the order in which they were read.
    files: VecDeque<RowFile>,
    /// The times of files without rows, which can replace a missing one.
    replaced_ms: SequenceSet,
    /// Covers the files that were sent before this list began, or were dropped from it.
    unlisted_ms: SequenceSet,
    /// Their marks return only with a file next to their gap.
    withdrawn_intervals: SequenceSet,
    marks: MarkSet,
    /// A row has started at the end of its predecessor, so the rows after a missing file are spread over its time.
    pub(crate) has_continued_rows: bool,
}

/// The times of one file's rows, by exporter.
#[derive(Clone, Default)]
pub struct FileRows(BTreeMap<Option<IpAddr>, RowTimes>);

impl FileRows {
    pub(crate) fn add_row(&mut self, exporter: Option<IpAddr>, start_ms: u64, end_ms: u64) {
        let times = self.0.entry(exporter).or_insert(RowTimes {
            first_start_ms: start_ms,
            first_end_ms: end_ms,
            last_end_ms: end_ms,
        });
        times.first_start_ms = times.first_start_ms.min(start_ms);
        times.first_end_ms = times.first_end_ms.min(end_ms);
        times.last_end_ms = times.last_end_ms.max(end_ms);
    }
}

impl FileNumber {
    fn parse(name: &[u8]) -> Option<Self> {
        let (stem, suffix) = name.split_at(name.iter().rposition(u8::is_ascii_digit)? + 1);
        let digit_count = stem.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
        let (prefix, digits) = stem.split_at(stem.len() - digit_count);
        Some(Self {
            series_id: xxh3_64_with_seed(prefix, xxh3_64(suffix)),
            number: str::from_utf8(digits).ok()?.parse().ok()?,
        })
    }
}

/// Returns the distance from `previous` to `next` under each reading for which it is valid and positive.
fn measure_steps(previous: u64, next: u64) -> [Option<u64>; READING_COUNT] {
    if let Some((previous_ms, next_ms)) = parse_compact_time_ms(previous).zip(parse_compact_time_ms(next)) {
        // Like a time of day, a local time that steps back has a step of almost a day.
        let step_ms = (next_ms.checked_sub(previous_ms)).or((next_ms + DAY_MS).checked_sub(previous_ms));
        return [None, None, None, None, step_ms.filter(|&step_ms| step_ms > 0)];
    }
    let measure_clock_step = |minute_field_count: u32| {
        let parse_time = |mut number: u64| {
            let (mut time, mut unit) = (0, 1);
            for radix in std::iter::repeat_n(60, minute_field_count as usize).chain([24]) {
                time += unit * Some(number % 100).filter(|&field| field < radix)?;
                (number, unit) = (number / 100, unit * radix);
            }
            Some(time)
        };
        let day_length = 24 * 60u64.pow(minute_field_count);
        Some((parse_time(next)? + day_length - parse_time(previous)?) % day_length)
    };
    [
        next.checked_sub(previous),
        measure_clock_step(0),
        measure_clock_step(1),
        measure_clock_step(2),
        None,
    ]
    .map(|step| step.filter(|&step| step > 0))
}

/// Returns whether one of `steps` is that of `min_steps` across the hour that daylight saving time skips or repeats.
fn is_clock_change(steps: [Option<u64>; READING_COUNT], min_steps: [Option<u64>; READING_COUNT]) -> bool {
    // The readings that cannot be a short counter, with their units in an hour.
    [(2, 60), (3, 3600), (4, HOUR_MS)]
        .into_iter()
        .any(|(index, hour_length)| {
            (steps[index].zip(min_steps[index]))
                .is_some_and(|(step, min_step)| [hour_length, 23 * hour_length].contains(&(step - min_step)))
        })
}

/// Returns whether a file fits between `previous` and `next`. Adjacent ones overlap by the exporter's idle timeout.
fn has_silence(previous: RowTimes, next: RowTimes) -> bool {
    let span_ms = [previous, next].map(|times| times.last_end_ms - times.first_end_ms);
    previous.last_end_ms + 1 + span_ms[0].min(span_ms[1]) / 2 < next.first_end_ms
}

fn to_intervals(time_ms: &Range<u64>) -> Range<u64> {
    time_ms.start / INTERVAL_MS..time_ms.end.div_ceil(INTERVAL_MS)
}

impl RowFiles {
    /// Adds the file `name`, whose records on the link are in `record_ms`. Returns the new marks and retractions.
    /// `live_ms` has the times of the link's live input.
    pub fn add_file(
        &mut self,
        name: &[u8],
        rows: FileRows,
        record_ms: &SequenceSet,
        live_ms: &SequenceSet,
    ) -> Vec<DatedQuality> {
        let name = FileNumber::parse(name);
        let create_file = |exporter, times| RowFile { name, exporter, times };
        let mut added = Vec::from_iter(
            rows.0
                .into_iter()
                .map(|(exporter, times)| create_file(exporter, Some(times))),
        );
        if added.is_empty() && record_ms.is_empty() {
            added.push(create_file(None, None));
        } else if added.is_empty() {
            self.replaced_ms = self.replaced_ms.union(record_ms);
            let dropped_ms = (0..remove_old_ranges(&mut self.replaced_ms)).into();
            self.unlisted_ms = self.unlisted_ms.union(&dropped_ms);
        }
        self.files.retain(|file| !added.contains(file));
        self.files.extend(added.iter().cloned());
        let mut intervals = SequenceSet::default();
        for bounds @ [previous, next] in self.find_gaps() {
            let lead_ms = next.first_end_ms - next.first_start_ms;
            // The middle of a long gap is unmeasured, or marked as the silence of one exporter.
            let (start_ms, end_ms) = (previous.last_end_ms, next.first_end_ms);
            let margin_ms = (lead_ms + 2 * INTERVAL_MS).min(end_ms - start_ms);
            let ends_ms = [
                start_ms.saturating_sub(lead_ms)..start_ms + margin_ms,
                end_ms - margin_ms..end_ms + lead_ms * u64::from(self.has_continued_rows),
            ];
            let mut gap = SequenceSet::from_iter(ends_ms.iter().map(to_intervals));
            if !self.unlisted_ms.is_disjoint(&(start_ms + 1..end_ms).into()) {
                gap = gap.intersection(&self.marks.intervals);
            }
            if added
                .iter()
                .flat_map(|file| &file.times)
                .any(|times| bounds.contains(times))
            {
                self.withdrawn_intervals = self.withdrawn_intervals.difference(&gap);
            }
            let middle_ms = previous.last_end_ms.midpoint(next.first_end_ms);
            if !self.replaced_ms.contains(middle_ms) && !live_ms.contains(middle_ms) {
                intervals = intervals.union(&gap);
            }
        }
        let mut changes = Vec::new();
        self.marks
            .replace_intervals(intervals.difference(&self.withdrawn_intervals), &mut changes);
        let dropped = self.files.drain(..self.files.len().saturating_sub(MAX_ENTRY_COUNT));
        for times in dropped.filter_map(|file| file.times) {
            self.unlisted_ms.insert_range(times.first_end_ms..times.last_end_ms + 1);
            let near = to_intervals(&(times.first_start_ms.saturating_sub(1)..times.last_end_ms + 1));
            let kept = self
                .marks
                .intervals
                .ranges()
                .iter()
                .filter(|marked| marked.end <= near.start || near.end <= marked.start);
            self.marks.intervals = kept.cloned().collect();
        }
        self.unlisted_ms = self.unlisted_ms.limit_range_count(1);
        changes
    }

    /// Takes the times of the link's earlier files, unless the list has begun.
    pub fn set_earlier_times(&mut self, time_ms: SequenceSet) {
        if self.files.is_empty() {
            self.unlisted_ms = time_ms;
        }
    }

    pub(crate) fn remove_withdrawn_times(&mut self, withdrawn_ms: &SequenceSet) {
        let withdrawn = self
            .marks
            .intervals
            .intersection(&withdrawn_ms.ranges().iter().map(to_intervals).collect());
        self.marks.intervals = self.marks.intervals.difference(&withdrawn);
        self.withdrawn_intervals = self.withdrawn_intervals.union(&withdrawn);
        remove_old_ranges(&mut self.withdrawn_intervals);
    }

    /// Returns the rows on both sides of each missing file.
    fn find_gaps(&self) -> Vec<[RowTimes; 2]> {
        let mut all_series = BTreeMap::<_, Vec<_>>::new();
        for file in &self.files {
            if let Some((name, times)) = file.name.zip(file.times) {
                all_series
                    .entry((name.series_id, file.exporter))
                    .or_default()
                    .push((name.number, times));
            }
        }
        let mut gaps = Vec::new();
        for ((series_id, exporter), mut series) in all_series {
            series.sort_by_key(|&(number, times)| (times.last_end_ms, number));
            let pairs = Vec::from_iter(
                series
                    .array_windows()
                    .map(|&[previous, next]| (previous, next, measure_steps(previous.0, next.0))),
            );
            let min_steps: [_; READING_COUNT] =
                std::array::from_fn(|index| pairs.iter().filter_map(|(.., steps)| steps[index]).min());
            // Rounds to whole files, because names with seconds have jitter.
            let skips_file = |steps: [_; READING_COUNT], index: usize| {
                steps[index] > min_steps[index].map(|min_step| min_step + min_step / 2)
            };
            let is_successor = |number, next_number| {
                let steps = measure_steps(number, next_number);
                (steps.iter().rposition(Option::is_some)).is_some_and(|index| !skips_file(steps, index))
            };
            let silent_pairs = pairs
                .iter()
                .filter(|(previous, next, _)| has_silence(previous.1, next.1));
            for &((number, previous), (_, next), steps) in silent_pairs {
                let readings = || (0..READING_COUNT).filter(|&index| steps[index].is_some());
                let silence_ms = previous.last_end_ms + 1..next.first_end_ms;
                let fills_gap = |file: &RowFile| match file.times {
                    Some(times) if times.last_end_ms < silence_ms.start || silence_ms.end <= times.first_end_ms => {
                        false
                    }
                    Some(_) if file.exporter == exporter => true,
                    _ => file.name.is_some_and(|name| {
                        let own_steps = measure_steps(number, name.number);
                        name.series_id == series_id
                            && readings().any(|index| own_steps[index].is_some() && own_steps[index] < steps[index])
                    }),
                };
                // If an exporter has few rows, the order of their ends can differ from that of the files.
                let is_reordered_neighbour = |&(other_number, times): &(u64, RowTimes)| {
                    previous.last_end_ms < times.last_end_ms + MAX_IDLE_TIMEOUT_MS
                        && times.first_end_ms < next.first_end_ms + MAX_IDLE_TIMEOUT_MS
                        && (is_successor(number, other_number)
                            || is_successor(other_number, number) && times.last_end_ms > previous.last_end_ms)
                };
                if readings().next().is_some()
                    && readings().all(|index| skips_file(steps, index))
                    && !series.iter().any(is_reordered_neighbour)
                    && !(silence_ms.end < silence_ms.start + HOUR_MS / 2 && is_clock_change(steps, min_steps))
                    && !self.files.iter().any(fills_gap)
                {
                    gaps.push([previous, next]);
                }
            }
        }
        gaps
    }
}
