//! What the first pass over a file learns about the times of its records.

use crate::scan_output::ScanOutput;
use crate::start_index::{StartIndex, StartIndexBuilder};
use crate::tally::get_digest_limit;
use fearless_simd::{Level, dispatch};
use hashbrown::HashMap;
use splitpath_netflow::FileFindings;
use splitpath_record::time::{HOUR_MS, SLICE_MS};
use splitpath_record::{
    CandidateFilter, MAX_RECORD_DURATION_MS, MAX_TIME_UNIT_MS, RecordDigest, SequenceSet, TimeFilter,
};
use std::ops::Range;

/// Records are grouped by their end, in steps of about one second.
const GROUP_SHIFT: u32 = 10;
const MAX_RANGE_COUNT: usize = 256;
/// The tail of a file has at most this multiple of the digests of a small file.
const TAIL_DIGEST_FACTOR: u64 = 8;

#[derive(Clone, Copy)]
struct EndGroup {
    min_start_ms: u64,
    min_end_ms: u64,
    max_end_ms: u64,
    record_count: u64,
}

impl EndGroup {
    const EMPTY: Self = Self {
        min_start_ms: u64::MAX,
        min_end_ms: u64::MAX,
        max_end_ms: 0,
        record_count: 0,
    };

    fn from_record(start_ms: u64, end_ms: u64) -> Self {
        Self {
            min_start_ms: start_ms,
            min_end_ms: end_ms,
            max_end_ms: end_ms,
            record_count: 1,
        }
    }

    #[inline(always)]
    fn from_times(times_ms: &[Range<u64>]) -> Self {
        (times_ms.iter()).fold(Self::EMPTY, |group, time_ms| {
            group.merge_with(Self::from_record(time_ms.start, time_ms.end))
        })
    }

    #[inline(always)]
    fn merge_with(self, other: Self) -> Self {
        Self {
            min_start_ms: self.min_start_ms.min(other.min_start_ms),
            min_end_ms: self.min_end_ms.min(other.min_end_ms),
            max_end_ms: self.max_end_ms.max(other.max_end_ms),
            record_count: self.record_count + other.record_count,
        }
    }
}

#[derive(Default)]
pub(super) struct FileTimesBuilder {
    start_index: StartIndexBuilder,
    end_index: StartIndexBuilder,
    /// By the index of the step, and by whether the records are candidates.
    groups: HashMap<(u64, bool), EndGroup>,
    has_seconds: bool,
    last_end_ms: u64,
    candidates: Vec<RecordDigest>,
    candidate_offsets: Vec<u64>,
}

impl FileTimesBuilder {
    /// Takes the records of `output`, which are those before `end_offset`.
    pub fn add_unit(&mut self, end_offset: u64, output: &mut ScanOutput) {
        let mut others = dispatch!(Level::new(), _ => EndGroup::from_times(&output.times_ms));
        if others.min_end_ms >> GROUP_SHIFT == others.max_end_ms >> GROUP_SHIFT {
            self.add_group(others, false);
        } else {
            for run in (output.times_ms).chunk_by(|left, right| left.end >> GROUP_SHIFT == right.end >> GROUP_SHIFT) {
                self.add_group(EndGroup::from_times(run), false);
            }
        }
        self.has_seconds =
            self.has_seconds || (output.times_ms.iter()).any(|time_ms| !time_ms.end.is_multiple_of(MAX_TIME_UNIT_MS));
        let last_ends_ms = [
            output.times_ms.last().map(|time_ms| time_ms.end),
            output.candidates.last().map(|record| record.end_ms),
        ];
        self.last_end_ms = last_ends_ms.into_iter().flatten().min().unwrap_or(self.last_end_ms);
        output.times_ms.clear();
        for record in output.candidates.drain(..) {
            others.min_start_ms = others.min_start_ms.min(record.get_start_ms());
            self.candidates.push(record);
            self.candidate_offsets.push(end_offset);
        }
        if self.candidates.len() >= CandidateFilter::get_capacity() {
            output.candidate_ends_ms = SequenceSet::default();
        }
        self.start_index.add_unit(end_offset, others.min_start_ms);
        self.end_index.add_unit(end_offset, others.min_end_ms);
    }

    fn add_group(&mut self, added: EndGroup, has_candidates: bool) {
        let group = self
            .groups
            .entry((added.min_end_ms >> GROUP_SHIFT, has_candidates))
            .or_insert(EndGroup::EMPTY);
        *group = group.merge_with(added);
    }

    pub fn finish(mut self) -> FileTimes {
        let candidates = std::mem::take(&mut self.candidates);
        for record in &candidates {
            self.add_group(EndGroup::from_record(record.get_start_ms(), record.end_ms), true);
        }
        let mut groups = Vec::from_iter(self.groups);
        groups.sort_unstable_by_key(|&(key, _)| key);
        let time_ms = SequenceSet::from_iter(groups.iter().map(|((index, _), group)| {
            group
                .min_start_ms
                .max(group.min_end_ms.saturating_sub(MAX_RECORD_DURATION_MS))..(index + 1) << GROUP_SHIFT
        }));
        let other_groups = groups.iter().filter(|((_, has_candidates), _)| !has_candidates);
        let other_ends_ms =
            SequenceSet::from_iter(other_groups.map(|(_, group)| group.min_end_ms..group.max_end_ms + 1));
        let mut tail_count = 0;
        let last_body_group = groups.iter().rfind(|(_, group)| {
            tail_count += group.record_count;
            tail_count > TAIL_DIGEST_FACTOR * get_digest_limit()
        });
        let max_end_ms = groups.iter().fold(0, |end_ms, (_, group)| end_ms.max(group.max_end_ms));
        let min_end_ms = groups.first().map_or(0, |(_, group)| group.min_end_ms);
        FileTimes {
            is_ascending: self.last_end_ms >= min_end_ms.midpoint(max_end_ms),
            start_index: self.start_index.finish(),
            end_index: self.end_index.finish(),
            time_ms: time_ms.limit_range_count(MAX_RANGE_COUNT),
            candidates,
            candidate_offsets: self.candidate_offsets,
            other_ends_ms: other_ends_ms.limit_range_count(MAX_RANGE_COUNT),
            margin_ms: if self.has_seconds { 1000 } else { MAX_TIME_UNIT_MS },
            max_end_ms,
            record_count: groups.iter().map(|(_, group)| group.record_count).sum(),
            has_running_totals: false,
            has_repeated_starts: false,
            findings: FileFindings::default(),
            tail_from_ms: last_body_group.map_or(1, |((index, _), _)| (index + 1) << GROUP_SHIFT),
        }
    }
}

pub(super) struct FileTimes {
    pub start_index: StartIndex,
    /// Like `start_index`, for the ends of the records that are no candidates.
    pub end_index: StartIndex,
    /// Includes every record from its start to its end.
    pub time_ms: SequenceSet,
    /// The first of the records that end at a time with saved records, and the end of the unit of each.
    pub candidates: Vec<RecordDigest>,
    pub candidate_offsets: Vec<u64>,
    /// Includes the end of every other record.
    pub other_ends_ms: SequenceSet,
    /// By how much those ends can have been rounded.
    pub margin_ms: u64,
    pub max_end_ms: u64,
    pub record_count: u64,
    /// The last record ends in the later half of all ends.
    pub is_ascending: bool,
    pub has_running_totals: bool,
    /// The exporter state has seen repeated starts by the end of the file.
    pub has_repeated_starts: bool,
    pub findings: FileFindings,
    /// The records that end at or after this time are few enough to keep their digests. The next file overlaps them.
    pub tail_from_ms: u64,
}

impl FileTimes {
    /// Returns the time that the file's entry will have, in which only gaps of over an hour remain.
    pub fn get_entry_time_ms(&self) -> SequenceSet {
        let gaps_ms = self.time_ms.ranges().windows(2).map(|pair| pair[0].end..pair[1].start);
        let short_gaps_ms = gaps_ms.filter(|gap_ms| gap_ms.end - gap_ms.start <= HOUR_MS);
        self.time_ms
            .union(&short_gaps_ms.collect())
            .take_before(self.max_end_ms + 1)
    }

    /// Returns a filter for the saved pieces that the candidates after `offset` can repeat.
    pub fn build_candidate_filter(&self, offset: u64) -> CandidateFilter {
        let first_index = self
            .candidate_offsets
            .partition_point(|&end_offset| end_offset <= offset);
        let candidates = &self.candidates[first_index..];
        // Rows with swapped times have lost their ends.
        let lacks_ends = !candidates.is_empty() && candidates.iter().all(|record| record.duration_ms == 0);
        CandidateFilter::new(candidates.iter()).with_all_ends(lacks_ends && self.findings.has_inverted_rows)
    }

    /// Returns a filter for the saved pieces that the other records after `offset` can repeat.
    pub fn build_time_filter(&self, offset: u64) -> TimeFilter {
        if self.end_index.get_min_start_after(offset) == u64::MAX {
            return TimeFilter::default();
        }
        let select_later = |time_ms: SequenceSet, index: &StartIndex| {
            time_ms.difference(&(0..index.get_min_start_after(offset).saturating_sub(MAX_TIME_UNIT_MS)).into())
        };
        TimeFilter {
            slices_ms: select_later(self.time_ms.widen_ranges(self.margin_ms), &self.start_index)
                .align_ranges(SLICE_MS),
            ends_ms: select_later(self.other_ends_ms.widen_ranges(self.margin_ms), &self.end_index),
        }
    }
}
