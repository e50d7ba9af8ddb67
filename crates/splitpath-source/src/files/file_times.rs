//! What the first pass over a file learns about the times of its records.

use crate::start_index::{StartIndex, StartIndexBuilder};
use crate::tally::get_digest_limit;
use hashbrown::HashMap;
use splitpath_record::time::{INTERVAL_MS, SLICE_MS};
use splitpath_record::{MAX_RECORD_DURATION_MS, MAX_TIME_UNIT_MS, PieceFilter, SequenceSet};
use std::ops::Range;

/// Records are grouped by their end, in steps of about one second.
const GROUP_SHIFT: u32 = 10;
const MAX_RANGE_COUNT: usize = 256;
/// The tail of a file has at most this multiple of the digests of a small file.
const TAIL_DIGEST_FACTOR: u64 = 8;

#[derive(Clone, Copy)]
struct EndGroup {
    min_start_ms: u64,
    record_count: u64,
}

pub(super) struct FileTimesBuilder {
    start_index: StartIndexBuilder,
    end_index: StartIndexBuilder,
    groups: HashMap<u64, EndGroup>,
    has_whole_minutes: bool,
    max_end_ms: u64,
}

impl FileTimesBuilder {
    pub fn new() -> Self {
        Self {
            start_index: StartIndexBuilder::default(),
            end_index: StartIndexBuilder::default(),
            groups: HashMap::new(),
            has_whole_minutes: true,
            max_end_ms: 0,
        }
    }

    /// Adds the records before `end_offset`. Their times are not validated.
    pub fn add_unit(&mut self, end_offset: u64, times_ms: &[Range<u64>]) {
        let mut unit_start_ms = u64::MAX;
        let mut unit_end_ms = u64::MAX;
        for run in times_ms.chunk_by(|left, right| left.end >> GROUP_SHIFT == right.end >> GROUP_SHIFT) {
            let group_index = run[0].end >> GROUP_SHIFT;
            let min_end_ms = group_index << GROUP_SHIFT;
            let min_start_ms = run.iter().fold(u64::MAX, |min_ms, time_ms| min_ms.min(time_ms.start));
            self.max_end_ms = run
                .iter()
                .fold(self.max_end_ms, |max_ms, time_ms| max_ms.max(time_ms.end));
            self.has_whole_minutes =
                self.has_whole_minutes && run.iter().all(|time_ms| time_ms.end.is_multiple_of(MAX_TIME_UNIT_MS));
            let group = self.groups.entry(group_index).or_insert(EndGroup {
                min_start_ms: u64::MAX,
                record_count: 0,
            });
            group.min_start_ms = group
                .min_start_ms
                .min(min_start_ms.max(min_end_ms.saturating_sub(MAX_RECORD_DURATION_MS)));
            group.record_count += run.len() as u64;
            unit_start_ms = unit_start_ms.min(min_start_ms);
            unit_end_ms = unit_end_ms.min(min_end_ms);
        }
        self.start_index.add_unit(end_offset, unit_start_ms);
        self.end_index.add_unit(end_offset, unit_end_ms);
    }

    pub fn finish(self) -> FileTimes {
        let mut groups = Vec::from_iter(
            (self.groups.into_iter()).map(|(index, group)| (index << GROUP_SHIFT..(index + 1) << GROUP_SHIFT, group)),
        );
        groups.sort_unstable_by_key(|(ends_ms, _)| ends_ms.start);
        let time_ms = SequenceSet::from_iter(groups.iter().map(|(ends_ms, group)| group.min_start_ms..ends_ms.end));
        let ends_ms = SequenceSet::from_iter(groups.iter().map(|(ends_ms, _)| ends_ms.clone()));
        let mut tail_count = 0;
        let last_body_group = groups.iter().rfind(|(_, group)| {
            tail_count += group.record_count;
            tail_count > TAIL_DIGEST_FACTOR * get_digest_limit()
        });
        let margin_ms = if self.has_whole_minutes { MAX_TIME_UNIT_MS } else { 1000 };
        FileTimes {
            start_index: self.start_index.finish(),
            end_index: self.end_index.finish(),
            time_ms: time_ms.limit_range_count(MAX_RANGE_COUNT),
            ends_ms: ends_ms.widen_ranges(margin_ms).limit_range_count(MAX_RANGE_COUNT),
            max_end_ms: self.max_end_ms,
            has_running_totals: false,
            tail_from_ms: last_body_group.map_or(1, |(ends_ms, _)| ends_ms.end),
        }
    }
}

pub(super) struct FileTimes {
    pub start_index: StartIndex,
    /// Like `start_index`, for the ends.
    pub end_index: StartIndex,
    /// Includes every record from its start to its end.
    pub time_ms: SequenceSet,
    /// Includes the end of every record, and of the original if its times were rounded.
    ends_ms: SequenceSet,
    pub max_end_ms: u64,
    pub has_running_totals: bool,
    /// The records that end at or after this time are few enough to keep their digests. The next file overlaps them.
    pub tail_from_ms: u64,
}

impl FileTimes {
    /// Returns a filter for the saved pieces that overlap a record in time.
    pub fn build_overlap_filter(&self) -> PieceFilter {
        let intervals_ms = self.time_ms.align_ranges(INTERVAL_MS);
        PieceFilter {
            slices_ms: intervals_ms.clone(),
            ends_ms: intervals_ms,
            ..self.build_filter(0)
        }
    }

    /// Returns a filter for the saved pieces that the records after `offset` can repeat.
    pub fn build_filter(&self, offset: u64) -> PieceFilter {
        let select_later = |time_ms: &SequenceSet, index: &StartIndex| {
            time_ms.difference(&(0..index.get_min_start_after(offset).saturating_sub(MAX_TIME_UNIT_MS)).into())
        };
        PieceFilter {
            slices_ms: select_later(&self.time_ms.widen_ranges(MAX_TIME_UNIT_MS), &self.start_index)
                .align_ranges(SLICE_MS),
            ends_ms: select_later(&self.ends_ms, &self.end_index),
            min_key_hash: 0,
            max_key_hash: u64::MAX,
        }
    }
}
