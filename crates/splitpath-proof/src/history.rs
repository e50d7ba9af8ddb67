//! The single ranges of a link, which only overlapping input and withdrawals need.

use crate::run::Run;
use serde::{Deserialize, Serialize};
use splitpath_record::time::{DAY_MS, INTERVAL_MS, align_down};
use splitpath_record::{MessageRange, join_ranges};
use std::collections::BTreeMap;
use std::ops::Range;

/// Saved ranges of one link, by the interval of their export time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeHistory(BTreeMap<u64, Vec<MessageRange>>);

impl RangeHistory {
    pub fn insert_range(&mut self, range: MessageRange) {
        let interval_ms = align_down(*range.export_time_ms.start(), INTERVAL_MS);
        self.0.entry(interval_ms).or_default().push(range);
    }

    pub fn merge_history(&mut self, other: Self) {
        for (interval_ms, ranges) in other.0 {
            self.0.entry(interval_ms).or_default().extend(ranges);
        }
    }

    pub fn count_ranges(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    /// Joins the parts that consecutive batches have of one range.
    pub fn join_parts(&mut self) {
        for ranges in self.0.values_mut() {
            ranges.sort_by_key(|range| range.stream);
            *ranges = join_ranges(ranges);
        }
    }

    /// Returns the ranges of each day of export time, by its start.
    pub fn split_by_day(&self) -> BTreeMap<u64, Self> {
        let mut days = BTreeMap::<u64, Self>::new();
        for (&interval_ms, ranges) in &self.0 {
            let day = days.entry(align_down(interval_ms, DAY_MS)).or_default();
            day.0.insert(interval_ms, ranges.clone());
        }
        days
    }

    /// Returns the ranges of the intervals that overlap `export_time_ms`, oldest interval first.
    pub(crate) fn list_ranges(&self, export_time_ms: Range<u64>) -> impl Iterator<Item = &MessageRange> {
        let intervals_ms = align_down(export_time_ms.start, INTERVAL_MS)..export_time_ms.end;
        self.0.range(intervals_ms).flat_map(|(_, ranges)| ranges)
    }

    /// Returns the ranges that can have a message of `run`.
    pub(crate) fn list_overlapping(&self, run: &Run) -> impl Iterator<Item = &MessageRange> {
        (self.list_ranges(run.first_ms..run.last_ms + 1)).filter(|range| Run::from(*range).may_share_message(run))
    }
}
