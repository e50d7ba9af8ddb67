//! Marks the time of a file that is missing from a series of another collector's files.
//!
//! Any input explains only its own time, and only until it is withdrawn.

use super::file_numbers::FileNumber;
use super::file_rows::{FileRows, RowTimes};
use super::mark_set::MarkSet;
use super::row_gaps::{FileGap, GapFinder, RowFile};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{INTERVAL_MS, format_time};
use splitpath_record::{AlarmKind, DatedQuality, LinkExporters, SequenceSet};
use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::ops::Range;

/// A week of 5-minute files of one exporter. The marks of older files are final. It also bounds the ranges of each set.
const MAX_ENTRY_COUNT: usize = 2048;
/// Beyond this, the shortest silences in the `record_ms` of an entry are filled.
const MAX_RECORD_RANGE_COUNT: usize = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RowFiles {
    /// In the order in which they were read.
    files: VecDeque<RowFile>,
    /// The times of files without rows, which can replace a missing one.
    replaced_ms: SequenceSet,
    /// The times of the files that were sent before this list began, or were dropped from it.
    unlisted_ms: SequenceSet,
    /// Their marks return only with a file next to their gap.
    withdrawn_intervals: SequenceSet,
    marks: MarkSet,
    /// A row has started at the end of its predecessor, so the rows after a missing file are spread over its time.
    pub(crate) has_continued_rows: bool,
}

/// What else is known about the link of a file.
pub struct LinkHistory<'a> {
    /// The times in which live input counts.
    pub live_ms: SequenceSet,
    /// The times of all withdrawals that were not cancelled.
    pub withdrawn_ms: SequenceSet,
    pub exporters: &'a LinkExporters,
}

fn to_intervals(time_ms: &Range<u64>) -> Range<u64> {
    time_ms.start / INTERVAL_MS..time_ms.end.div_ceil(INTERVAL_MS)
}

fn collect_intervals<'a>(files: impl IntoIterator<Item = &'a RowFile>) -> SequenceSet {
    (files.into_iter())
        .flat_map(|file| Vec::from_iter(file.get_record_ms().ranges().iter().map(to_intervals)))
        .collect()
}

/// Returns the intervals from each retirement of `exporter` in a withdrawn range to the end of that range, or to the first
/// of its `counted` files after the retirement, or to its return in `withdrawn_intervals`. That of one domain says nothing
/// about rows, which name none.
fn list_retired_intervals(
    exporter: Option<IpAddr>,
    counted: &[&RowFile],
    withdrawn_intervals: &SequenceSet,
    history: &LinkHistory,
) -> SequenceSet {
    (history.exporters.retirements.iter())
        .filter(|retirement| retirement.address == exporter && retirement.domain.is_none())
        .filter_map(|retirement| {
            let first_interval = retirement.time_ms.div_ceil(INTERVAL_MS);
            let returns = (withdrawn_intervals.ranges().iter()).filter(|intervals| intervals.start > first_interval);
            let end_ms = (counted.iter().flat_map(|file| file.times))
                .filter(|times| times.last_end_ms > first_interval * INTERVAL_MS)
                .map(|times| times.first_start_ms)
                .chain(returns.map(|intervals| intervals.start * INTERVAL_MS))
                .fold(history.withdrawn_ms.find_first_missing(retirement.time_ms), u64::min);
            Some(first_interval..end_ms / INTERVAL_MS).filter(|intervals| !intervals.is_empty())
        })
        .collect()
}

impl RowFiles {
    /// Adds the file `name`, whose records on the link are in `record_ms`. Returns the new marks and retractions.
    pub fn add_file(
        &mut self,
        name: &[u8],
        rows: &FileRows,
        record_ms: &SequenceSet,
        history: &LinkHistory,
    ) -> Vec<DatedQuality> {
        let added_times = self.insert_entries(name, rows, record_ms);
        let other_ms = self.replaced_ms.union(&history.live_ms);
        let gaps = GapFinder::new(&self.files).find_gaps(history.exporters);
        let mut intervals = SequenceSet::default();
        for gap in &gaps {
            if added_times.iter().any(|times| gap.bounds.contains(times)) {
                let edges = self.list_edge_intervals(gap, &SequenceSet::default());
                self.withdrawn_intervals = self.withdrawn_intervals.difference(&edges);
            }
            intervals = intervals.union(&self.list_edge_intervals(gap, &other_ms));
        }
        let unsent_intervals = self.list_unsent_intervals(&other_ms, history);
        let intervals = intervals.difference(&self.withdrawn_intervals).union(&unsent_intervals);
        let changes = self.marks.replace_all_intervals(intervals);
        self.drop_old_entries(&gaps, &history.withdrawn_ms);
        changes
    }

    /// Appends the entries of a file in place of those of its earlier delivery, and returns their times.
    fn insert_entries(&mut self, name: &[u8], rows: &FileRows, record_ms: &SequenceSet) -> Vec<RowTimes> {
        let numbers = FileNumber::list_numbers(name);
        let idle_file = RowFile {
            name: Some(numbers[0]),
            exporter: None,
            times: None,
            other_numbers: numbers[1..].to_vec(),
            record_ms: None,
            is_withdrawn: false,
        };
        let mut added = Vec::from_iter(rows.iter_times().map(|(exporter, times)| {
            let row_ms =
                (rows.collect_row_ms(exporter)).intersection(&(times.first_start_ms..times.last_end_ms + 1).into());
            RowFile {
                exporter,
                times: Some(times),
                record_ms: Some(
                    record_ms
                        .intersection(&row_ms)
                        .limit_range_count(MAX_RECORD_RANGE_COUNT),
                ),
                ..idle_file.clone()
            }
        }));
        let added_times = Vec::from_iter(added.iter().flat_map(|file| file.times));
        if added.is_empty() && record_ms.is_empty() {
            // An idle file of the same name that precedes a file with rows can be that of another day.
            let idle_files = self.files.iter().rev().take_while(|file| file.times.is_none());
            if let Some(distance) = idle_files.into_iter().position(|file| file.name == idle_file.name) {
                self.files.remove(self.files.len() - 1 - distance);
            }
            added.push(idle_file);
        } else if added.is_empty() {
            self.replaced_ms = self.replaced_ms.union(record_ms).limit_range_count(MAX_ENTRY_COUNT);
        } else {
            let get_key = |file: &RowFile| (file.name, file.exporter, file.times);
            // An entry stays before the idle files that it dates.
            for index in 1..self.files.len() {
                let is_copy = |file: &RowFile| get_key(file) == get_key(&self.files[index - 1]);
                if self.files[index].times.is_none()
                    && let Some(added_index) = added.iter().position(is_copy)
                {
                    self.files[index - 1] = added.remove(added_index);
                }
            }
            (self.files).retain(|file| added.iter().all(|other| get_key(other) != get_key(file)));
        }
        self.files.extend(added);
        added_times
    }

    /// Returns the intervals at those ends of `gap` that neither `other_ms` nor unlisted files continue.
    /// The middle of a long gap is unmeasured, or marked as the silence of one exporter.
    fn list_edge_intervals(&self, gap: &FileGap, other_ms: &SequenceSet) -> SequenceSet {
        let (Range { start, end }, lead_ms) = (gap.time_ms.clone(), gap.lead_ms);
        let silence_start_ms = gap.bounds[0].last_end_ms;
        let margin_ms = (lead_ms + 2 * INTERVAL_MS).min(end - silence_start_ms);
        let depth_ms = (end - silence_start_ms).min(INTERVAL_MS) / 2;
        let lag_ms = lead_ms * u64::from(self.has_continued_rows);
        let edges = [
            (
                start.saturating_sub(lead_ms)..silence_start_ms + margin_ms,
                silence_start_ms + depth_ms,
            ),
            (end - margin_ms..end + lag_ms, end - depth_ms),
        ];
        let unlisted_ms = (self.unlisted_ms).intersection(&(silence_start_ms + 1..gap.bounds[1].first_end_ms).into());
        let mut intervals = SequenceSet::default();
        for (edge_ms, _) in edges.into_iter().filter(|(_, inner_ms)| !other_ms.contains(*inner_ms)) {
            let edge = SequenceSet::from(to_intervals(&edge_ms));
            intervals = intervals.union(&match unlisted_ms.is_disjoint(&edge_ms.into()) {
                true => edge,
                false => edge.intersection(&self.marks.intervals),
            });
        }
        intervals
    }

    /// Returns the withdrawn intervals for which some files were sent again, and which lack others.
    fn list_unsent_intervals(&self, other_ms: &SequenceSet, history: &LinkHistory) -> SequenceSet {
        let (withdrawn, counted): (Vec<_>, Vec<_>) = self.files.iter().partition(|file| file.is_withdrawn);
        let candidates = SequenceSet::from_iter(history.withdrawn_ms.ranges().iter().map(to_intervals))
            .intersection(&collect_intervals(withdrawn.iter().copied()))
            .intersection(&collect_intervals(counted.iter().copied()));
        if candidates.is_empty() {
            return candidates;
        }
        let gaps = GapFinder::new(counted.iter().copied()).find_gaps(history.exporters);
        let explained_ms = other_ms.union(&self.unlisted_ms);
        let explained = SequenceSet::from_iter(explained_ms.ranges().iter().map(to_intervals));
        let mut intervals = SequenceSet::default();
        for exporter in BTreeSet::from_iter(withdrawn.iter().map(|file| file.exporter)) {
            let [withdrawn, counted] = [&withdrawn, &counted]
                .map(|files| Vec::from_iter(files.iter().copied().filter(|file| file.exporter == exporter)));
            let mut missing = SequenceSet::default();
            for gap in gaps.iter().filter(|gap| gap.exporter == exporter) {
                let inner = gap.time_ms.start.div_ceil(INTERVAL_MS)..gap.time_ms.end / INTERVAL_MS;
                missing = (missing.union(&SequenceSet::from(inner).difference(&explained)))
                    .union(&self.list_edge_intervals(gap, other_ms));
            }
            // No gap shows the first and the last files of a series. An exporter without any other file may not belong
            // to the link, and a file with the same name may have corrected times.
            let counted_times = counted.iter().flat_map(|file| file.times);
            let counted_ms =
                SequenceSet::from_iter(counted_times.map(|times| times.first_end_ms..times.last_end_ms + 1));
            let is_outside = |file: &&RowFile| {
                let middle_ms = file
                    .times
                    .map_or(0, |times| times.first_end_ms.midpoint(times.last_end_ms));
                !(counted_ms.is_empty()
                    || counted_ms.get_bounds().contains(&middle_ms)
                    || explained_ms.contains(middle_ms))
                    && counted.iter().all(|other| other.name != file.name)
            };
            let outside_intervals = collect_intervals(withdrawn.iter().copied().filter(is_outside));
            let withdrawn_intervals = collect_intervals(withdrawn);
            let unsent = outside_intervals.union(&missing.intersection(&withdrawn_intervals));
            let retired_intervals = list_retired_intervals(exporter, &counted, &withdrawn_intervals, history);
            intervals = intervals.union(&unsent.difference(&retired_intervals));
        }
        intervals.intersection(&candidates)
    }

    /// Moves the entries beyond `MAX_ENTRY_COUNT` to `unlisted_ms`, which makes the marks beside them final.
    fn drop_old_entries(&mut self, gaps: &[FileGap], withdrawn_ms: &SequenceSet) {
        while self.files.len() > MAX_ENTRY_COUNT
            && let Some(file) = self.files.pop_front()
        {
            let Some(times) = file.times else { continue };
            // Without a gap, the series is complete up to the exporter's next file.
            let others = (self.files.iter()).filter(|other| other.exporter == file.exporter);
            let next_ms = (others.flat_map(|other| other.times))
                .filter(|other| other.last_end_ms > times.last_end_ms && gaps.iter().all(|gap| gap.bounds[0] != times))
                .map(|other| other.first_end_ms)
                .min();
            let mut time_ms = SequenceSet::from(times.first_end_ms..next_ms.unwrap_or(0).max(times.last_end_ms + 1));
            if file.is_withdrawn {
                time_ms = time_ms.difference(withdrawn_ms);
            } else {
                let near = to_intervals(&(times.first_start_ms.saturating_sub(1)..times.last_end_ms + 1));
                let marked = self.marks.intervals.ranges().iter().cloned();
                self.marks.intervals =
                    (marked.filter(|marked| marked.end <= near.start || near.end <= marked.start)).collect();
            }
            self.unlisted_ms = self.unlisted_ms.union(&time_ms).limit_range_count(MAX_ENTRY_COUNT);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Takes the times of the link's input before the list begins.
    pub fn set_earlier_times(&mut self, time_ms: &SequenceSet) {
        self.unlisted_ms = time_ms.limit_range_count(MAX_ENTRY_COUNT);
    }

    pub(crate) fn remove_withdrawn_times(&mut self, withdrawn_ms: &SequenceSet) {
        let withdrawn = self
            .marks
            .intervals
            .intersection(&withdrawn_ms.ranges().iter().map(to_intervals).collect());
        self.marks.intervals = self.marks.intervals.difference(&withdrawn);
        self.withdrawn_intervals = self.withdrawn_intervals.union(&withdrawn);
        if let Some(dropped) = self.withdrawn_intervals.ranges().iter().nth_back(MAX_ENTRY_COUNT) {
            self.withdrawn_intervals.take_before(dropped.end);
        }
        self.replaced_ms = self.replaced_ms.difference(withdrawn_ms);
        self.unlisted_ms = self.unlisted_ms.difference(withdrawn_ms);
        for file in &mut self.files {
            file.is_withdrawn |= !withdrawn_ms.is_disjoint(&file.get_record_ms());
        }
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
}
