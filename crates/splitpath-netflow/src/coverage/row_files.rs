//! Marks the time of a file that is missing from a series of another collector's files.
//!
//! Rows have no sequence numbers. If the rotation period is declared, each period needs a file. Otherwise a silence between
//! the rows of two files is a gap, unless the numbers in their names are consecutive.

use super::file_numbers::{FileNumber, SeriesSteps, is_between};
use super::mark_set::{MarkSet, remove_old_ranges};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, format_time};
use splitpath_record::{AlarmKind, DatedQuality, LinkExporters, SequenceSet};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::ops::Range;

/// A week of 5-minute files of one exporter. The marks of older files are final.
const MAX_ENTRY_COUNT: usize = 2048;
/// An idle timeout, by which a row can end before those of an earlier file. Files that are further apart can reuse a name.
const MAX_IDLE_TIMEOUT_MS: u64 = HOUR_MS / 2;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct RowTimes {
    first_start_ms: u64,
    first_end_ms: u64,
    last_end_ms: u64,
    /// When the collector received the first and the last row, which decides their file. 0 if that is unknown.
    #[serde(with = "splitpath_record::since_v5")]
    received_ms: [u64; 2],
}

/// The rows of one exporter in one file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct RowFile {
    name: Option<FileNumber>,
    exporter: Option<IpAddr>,
    /// `None` for a file without any record.
    times: Option<RowTimes>,
    /// The further numbers of its name.
    #[serde(with = "splitpath_record::since_v5")]
    other_numbers: Vec<FileNumber>,
}

impl RowFile {
    fn iter_numbers(&self) -> impl Iterator<Item = &FileNumber> {
        self.name.iter().chain(&self.other_numbers)
    }

    fn find_number(&self, series_id: u64) -> Option<u64> {
        self.iter_numbers()
            .find(|name| name.series_id == series_id)
            .map(|name| name.number)
    }
}

impl RowTimes {
    /// Returns the times at which the file was open for its first and its last row.
    fn get_received_ms(&self) -> [u64; 2] {
        self.received_ms
            .map(|time_ms| if time_ms > 0 { time_ms } else { self.last_end_ms })
    }
}

/// The files of one exporter that have a number of one series.
struct Series {
    files: Vec<(u64, RowTimes)>,
    steps: SeriesSteps,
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
    pub(crate) fn add_row(&mut self, exporter: Option<IpAddr>, start_ms: u64, end_ms: u64, received_ms: Option<u64>) {
        let times = self.0.entry(exporter).or_insert(RowTimes {
            first_start_ms: start_ms,
            first_end_ms: end_ms,
            last_end_ms: end_ms,
            received_ms: [0; 2],
        });
        if let Some(received_ms) = received_ms {
            let [first_ms, last_ms] = times.received_ms;
            let first_ms = if first_ms > 0 {
                first_ms.min(received_ms)
            } else {
                received_ms
            };
            times.received_ms = [first_ms, last_ms.max(received_ms)];
        }
        times.first_start_ms = times.first_start_ms.min(start_ms);
        times.first_end_ms = times.first_end_ms.min(end_ms);
        times.last_end_ms = times.last_end_ms.max(end_ms);
    }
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
        exporters: &LinkExporters,
    ) -> Vec<DatedQuality> {
        let numbers = FileNumber::list_numbers(name);
        let create_file = |exporter, times| RowFile {
            name: Some(numbers[0]),
            exporter,
            times,
            other_numbers: numbers[1..].to_vec(),
        };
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
        for bounds @ [previous, next] in self.find_gaps(exporters) {
            let lead_ms = next.first_end_ms - next.first_start_ms;
            // The middle of a long gap is unmeasured, or marked as the silence of one exporter.
            let (start_ms, end_ms) = (previous.last_end_ms, next.first_end_ms.max(previous.last_end_ms + 1));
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

    /// Returns the alarm that lasts while a listed gap is marked.
    pub fn describe_gaps(&self) -> Option<(AlarmKind, String)> {
        let first_ms = self.marks.intervals.ranges().last()?.start * INTERVAL_MS;
        let text = format!(
            "a file of nfdump is missing after {}, so intervals are partial until it is sent. If the link was only idle, \
             declare file_period with `splitpath exporters set`; the next file then lifts the marks",
            format_time(first_ms)
        );
        Some((AlarmKind::LostInput, text))
    }

    /// Returns the rows on both sides of each missing file.
    fn find_gaps(&self, exporters: &LinkExporters) -> Vec<[RowTimes; 2]> {
        let mut files_by_exporter = BTreeMap::<_, Vec<_>>::new();
        for (index, file) in self.files.iter().enumerate() {
            let files = files_by_exporter.entry(file.exporter).or_default();
            files.extend(file.times.map(|times| (index, times)));
        }
        let mut gaps = Vec::new();
        for (exporter, mut files) in files_by_exporter {
            files.sort_by_key(|&(index, times)| (times.last_end_ms, self.files[index].name.map(|name| name.number)));
            let all_series = self.collect_series(&files);
            let find_period_ms = |time_ms| exporters.find_profile(exporter, None, time_ms)?.file_period_ms;
            for (pair_index, &[(previous_index, previous), (next_index, next)]) in files.array_windows().enumerate() {
                let indexes = [previous_index, next_index];
                if has_silence(previous, next)
                    && find_period_ms(previous.get_received_ms()[1]).is_none()
                    && !self.are_numbered_consecutively(indexes, [previous, next], &all_series)
                    && files[pair_index + 1..]
                        .iter()
                        .all(|(_, times)| times.first_end_ms >= next.first_end_ms)
                {
                    gaps.push([previous, next]);
                }
            }
            files.sort_by_key(|(_, times)| times.get_received_ms());
            let mut received_until_ms = 0;
            for &[(previous_index, previous), (next_index, next)] in files.array_windows() {
                received_until_ms = received_until_ms.max(previous.get_received_ms()[1]);
                let missing_count = find_period_ms(received_until_ms).map_or(0, |period_ms| {
                    (next.get_received_ms()[0] / period_ms).saturating_sub(received_until_ms / period_ms + 1)
                });
                if missing_count > 0 && self.count_idle_files([previous_index, next_index]) < missing_count {
                    gaps.push([previous, next]);
                }
            }
        }
        gaps
    }

    /// `files` has the index and the times of each file of one exporter, in the order of those times.
    fn collect_series(&self, files: &[(usize, RowTimes)]) -> BTreeMap<u64, Series> {
        let mut files_by_series = BTreeMap::<_, Vec<_>>::new();
        for &(index, times) in files {
            for name in self.files[index].iter_numbers() {
                files_by_series
                    .entry(name.series_id)
                    .or_default()
                    .push((name.number, times));
            }
        }
        let create_series = |(series_id, files): (_, Vec<(u64, _)>)| {
            let steps = SeriesSteps::new(&Vec::from_iter(files.iter().map(|&(number, _)| number)));
            (series_id, Series { files, steps })
        };
        files_by_series.into_iter().map(create_series).collect()
    }

    /// Returns the id and both numbers of each series that has the files at `indexes`.
    fn iter_shared_series(&self, [previous, next]: [usize; 2]) -> impl Iterator<Item = (u64, [u64; 2])> {
        self.files[previous].iter_numbers().filter_map(move |name| {
            Some((
                name.series_id,
                [name.number, self.files[next].find_number(name.series_id)?],
            ))
        })
    }

    /// Returns the files that lack the exporter of the files at `indexes`, and have no rows outside the time of those.
    fn iter_idle_files(&self, indexes: [usize; 2]) -> impl Iterator<Item = (usize, &RowFile)> {
        let [previous, next] = indexes.map(|index| &self.files[index]);
        self.files
            .iter()
            .enumerate()
            .filter(move |(_, file)| match (file.times, previous.times.zip(next.times)) {
                (Some(times), Some((previous_times, next_times))) => {
                    file.exporter != previous.exporter
                        && previous_times.last_end_ms < times.last_end_ms
                        && times.first_end_ms < next_times.first_end_ms
                }
                _ => true,
            })
    }

    /// Returns the number of such files between those at `indexes`: by their numbers, or else in the order of their delivery.
    fn count_idle_files(&self, indexes: [usize; 2]) -> u64 {
        let shared_series = Vec::from_iter(self.iter_shared_series(indexes));
        let is_inside = |(index, file): &(usize, &RowFile)| match &shared_series[..] {
            [] => {
                (indexes[0] + 1..indexes[1]).contains(index)
                    && indexes.iter().all(|&other| self.files[other].name != file.name)
            }
            _ => shared_series.iter().any(|&(series_id, [previous, next])| {
                file.find_number(series_id)
                    .is_some_and(|number| is_between(previous, number, next))
            }),
        };
        let names = self
            .iter_idle_files(indexes)
            .filter(is_inside)
            .flat_map(|(_, file)| file.name);
        BTreeSet::from_iter(names.map(|name| (name.series_id, name.number))).len() as u64
    }

    /// Returns whether a series has a file for each step between the files at `indexes`, whose times are `previous` and `next`.
    fn are_numbered_consecutively(
        &self,
        indexes: [usize; 2],
        [previous, next]: [RowTimes; 2],
        all_series: &BTreeMap<u64, Series>,
    ) -> bool {
        let may_change_clock = next.first_end_ms <= previous.last_end_ms + HOUR_MS / 2;
        self.iter_shared_series(indexes)
            .any(|(series_id, [first_number, last_number])| {
                let Series { files, steps } = &all_series[&series_id];
                // If an exporter has few rows, the order of their ends can differ from that of the files.
                let is_reordered_neighbour = |&(number, times): &(u64, RowTimes)| {
                    previous.last_end_ms < times.last_end_ms + MAX_IDLE_TIMEOUT_MS
                        && times.first_end_ms < next.first_end_ms + MAX_IDLE_TIMEOUT_MS
                        && (steps.is_successor(first_number, number)
                            || steps.is_successor(number, first_number) && times.last_end_ms > previous.last_end_ms)
                };
                if steps.may_be_consecutive(first_number, last_number, may_change_clock)
                    || files.iter().any(is_reordered_neighbour)
                {
                    return true;
                }
                let mut numbers = Vec::from_iter(
                    self.iter_idle_files(indexes)
                        .filter_map(|(_, file)| file.find_number(series_id)),
                );
                numbers.retain(|&number| is_between(first_number, number, last_number));
                numbers.sort_by_key(|&number| (number < first_number, number));
                numbers.dedup();
                let chain = [&[first_number], &numbers[..], &[last_number]].concat();
                // The steps of a series with two files are those of its chain.
                let chain_steps = SeriesSteps::new(&chain);
                let steps = if files.len() == 2 { &chain_steps } else { steps };
                (chain.array_windows())
                    .all(|&[previous, next]| steps.may_be_consecutive(previous, next, may_change_clock))
            })
    }
}
