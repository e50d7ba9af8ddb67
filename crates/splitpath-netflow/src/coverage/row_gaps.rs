//! Finds the files that are missing from a series of another collector's files.
//!
//! Rows have no sequence numbers. If the rotation period is declared, each period needs a file. Otherwise a silence between
//! the rows of two files is a gap, unless the numbers in their names are consecutive.

use super::file_numbers::{FileNumber, SeriesSteps, is_between};
use super::file_rows::RowTimes;
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, MINUTE_MS, align_down};
use splitpath_record::{LinkExporters, SequenceSet};
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

/// An idle timeout, by which a row can end before those of an earlier file. Files that are further apart can reuse a name.
const MAX_IDLE_TIMEOUT_MS: u64 = HOUR_MS / 2;
/// How far apart the rows of two exporters can be in one hourly file, with that timeout.
const MAX_ANCHOR_DISTANCE_MS: u64 = HOUR_MS + MAX_IDLE_TIMEOUT_MS;

/// The rows of one exporter in one file.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RowFile {
    pub name: Option<FileNumber>,
    pub exporter: Option<IpAddr>,
    /// `None` for a file without any record.
    pub times: Option<RowTimes>,
    /// The further numbers of its name.
    #[serde(with = "splitpath_record::since_v5")]
    pub other_numbers: Vec<FileNumber>,
    /// The part of `times` with records on the link. `None` if an earlier release has listed the file.
    #[serde(with = "splitpath_record::since_v6")]
    pub record_ms: Option<SequenceSet>,
    /// A withdrawal has overlapped its records since it was last sent.
    #[serde(with = "splitpath_record::since_v6")]
    pub is_withdrawn: bool,
}

impl RowFile {
    pub fn get_record_ms(&self) -> SequenceSet {
        let row_ms = self.times.map(|times| (times.first_start_ms..times.last_end_ms).into());
        self.record_ms.clone().or(row_ms).unwrap_or_default()
    }

    fn iter_numbers(&self) -> impl Iterator<Item = &FileNumber> {
        self.name.iter().chain(&self.other_numbers)
    }

    fn find_number(&self, series_id: u64) -> Option<u64> {
        self.iter_numbers()
            .find(|name| name.series_id == series_id)
            .map(|name| name.number)
    }
}

/// The files of one exporter that have a number of one series.
struct Series {
    files: Vec<(u64, RowTimes)>,
    steps: SeriesSteps,
}

/// One or more missing files of an exporter.
pub(super) struct FileGap {
    pub exporter: Option<IpAddr>,
    /// The files before and after it.
    pub bounds: [RowTimes; 2],
    /// The time in which the collector wrote the missing files.
    pub time_ms: Range<u64>,
    /// How long before that time their rows can start.
    pub lead_ms: u64,
}

impl FileGap {
    fn new(exporter: Option<IpAddr>, bounds @ [previous, next]: [RowTimes; 2], period_ms: Option<u64>) -> Self {
        let start_ms = previous.get_received_ms()[1].clamp(previous.first_end_ms, previous.last_end_ms);
        let rotation_ms = match period_ms {
            Some(period_ms) => align_down(next.get_received_ms()[0], period_ms),
            None => align_down(next.received_ms[0], MINUTE_MS),
        };
        let end_ms = rotation_ms.clamp(next.first_end_ms, next.last_end_ms + HOUR_MS);
        Self {
            exporter,
            bounds,
            time_ms: start_ms..end_ms.max(previous.last_end_ms + 1),
            lead_ms: end_ms.saturating_sub(next.first_start_ms),
        }
    }
}

/// Returns whether a file fits between `previous` and `next`. Adjacent ones overlap by the exporter's idle timeout.
fn has_silence(previous: RowTimes, next: RowTimes) -> bool {
    let span_ms = [previous, next].map(|times| times.last_end_ms - times.first_end_ms);
    previous.last_end_ms + 1 + span_ms[0].min(span_ms[1]) / 2 < next.first_end_ms
}

pub(super) struct GapFinder<'a> {
    /// In the order in which they were read.
    files: Vec<&'a RowFile>,
    /// The result of `list_anchors`.
    anchors: OnceCell<Vec<Option<usize>>>,
}

impl<'a> GapFinder<'a> {
    pub fn new(files: impl IntoIterator<Item = &'a RowFile>) -> Self {
        Self {
            files: Vec::from_iter(files),
            anchors: OnceCell::new(),
        }
    }

    pub fn find_gaps(&self, exporters: &LinkExporters) -> Vec<FileGap> {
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
                        .all(|(_, times)| times.get_opening_ms() >= next.first_end_ms)
                {
                    gaps.push(FileGap::new(exporter, [previous, next], None));
                }
            }
            files.sort_by_key(|(_, times)| times.get_received_ms());
            let mut received_until_ms = 0;
            for &[(previous_index, previous), (next_index, next)] in files.array_windows() {
                received_until_ms = received_until_ms.max(previous.get_received_ms()[1]);
                let period_ms = find_period_ms(received_until_ms);
                let missing_count = period_ms.map_or(0, |period_ms| {
                    (next.get_received_ms()[0] / period_ms).saturating_sub(received_until_ms / period_ms + 1)
                });
                if missing_count > 0 && self.count_idle_files([previous_index, next_index]) < missing_count {
                    gaps.push(FileGap::new(exporter, [previous, next], period_ms));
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

    /// Returns, for each file without rows, the file with rows whose series it has continued at its delivery.
    fn list_anchors(&self) -> Vec<Option<usize>> {
        let files = (self.files.iter().enumerate()).filter_map(|(index, file)| Some((index, file.times?)));
        let mut files = Vec::from_iter(files);
        files.sort_by_key(|(_, times)| times.last_end_ms);
        let all_series = self.collect_series(&files);
        let mut anchors = vec![None; self.files.len()];
        for index in (1..self.files.len()).filter(|&index| self.files[index].times.is_none()) {
            let is_successor = self
                .iter_shared_series([index - 1, index])
                .any(|(series_id, [previous, next])| {
                    (all_series.get(&series_id))
                        .is_some_and(|series| series.steps.may_be_consecutive(previous, next, false))
                });
            let anchor = self.files[index - 1]
                .times
                .map_or(anchors[index - 1], |_| Some(index - 1));
            anchors[index] = anchor.filter(|_| is_successor);
        }
        anchors
    }

    /// Returns whether the file at `index`, which has no rows and hence no time, can be one between those at `indexes`.
    /// Its name alone does not tell, because names such as `1000.json` are used again.
    fn may_lie_between(&self, index: usize, indexes: [usize; 2]) -> bool {
        let [previous, next] = indexes.map(|index| self.files[index]);
        let anchor = self.anchors.get_or_init(|| self.list_anchors())[index];
        if let Some(times) = anchor.and_then(|anchor| self.files[anchor].times)
            && let Some((previous_times, next_times)) = previous.times.zip(next.times)
        {
            return previous_times.first_end_ms < times.last_end_ms + MAX_ANCHOR_DISTANCE_MS
                && times.first_end_ms < next_times.last_end_ms + MAX_ANCHOR_DISTANCE_MS;
        }
        let has_namesake = |file: &RowFile| {
            (self.files.iter()).any(|other| {
                other.name == file.name
                    && other.times != file.times
                    && (other.times.is_none() || other.exporter == file.exporter)
            })
        };
        index > indexes[0].min(indexes[1]) || !(has_namesake(previous) || has_namesake(next))
    }

    /// Returns the files that lack the exporter of the files at `indexes`, and have no rows outside the time of those.
    fn iter_idle_files(&self, indexes: [usize; 2]) -> impl Iterator<Item = (usize, &RowFile)> {
        let [previous, next] = indexes.map(|index| self.files[index]);
        self.files.iter().copied().enumerate().filter(move |&(index, file)| {
            match (file.times, previous.times.zip(next.times)) {
                (Some(times), Some((previous_times, next_times))) => {
                    file.exporter != previous.exporter
                        && previous_times.last_end_ms < times.last_end_ms
                        && times.first_end_ms < next_times.first_end_ms
                }
                _ => self.may_lie_between(index, indexes),
            }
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
