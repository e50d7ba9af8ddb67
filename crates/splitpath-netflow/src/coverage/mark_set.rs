//! The intervals that one cause has marked as partial, and whose marks can still be lifted.

use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{DatedQuality, SequenceSet, append_mark_changes};

/// Bounds the size of a live position, which holds these sets.
const MAX_RANGE_COUNT: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct MarkSet {
    pub intervals: SequenceSet,
    /// The marks before this interval are final, and are not listed.
    first_interval: u64,
}

impl MarkSet {
    pub fn finalize_before(&mut self, interval: u64) {
        self.first_interval = self.first_interval.max(interval);
        self.intervals.take_before(interval);
    }

    /// Appends the marks and retractions to `changes` after which exactly `intervals` are marked.
    pub fn replace_intervals(&mut self, mut intervals: SequenceSet, changes: &mut Vec<DatedQuality>) {
        intervals.take_before(self.first_interval);
        append_changes(&self.intervals, &intervals, changes);
        self.first_interval = self.first_interval.max(remove_old_ranges(&mut intervals));
        self.intervals = intervals;
    }

    /// Like `replace_intervals`, for a set that no position holds. It makes no mark final, and returns the changes.
    pub fn replace_all_intervals(&mut self, intervals: SequenceSet) -> Vec<DatedQuality> {
        let mut changes = Vec::new();
        append_changes(&self.intervals, &intervals, &mut changes);
        self.intervals = intervals;
        changes
    }
}

/// Like `append_mark_changes`, for the numbers of intervals.
pub(super) fn append_changes(marked: &SequenceSet, intervals: &SequenceSet, changes: &mut Vec<DatedQuality>) {
    let [marked_ms, intervals_ms] = [marked, intervals].map(|set| {
        SequenceSet::from_iter((set.ranges().iter()).map(|range| range.start * INTERVAL_MS..range.end * INTERVAL_MS))
    });
    append_mark_changes(&marked_ms, &intervals_ms, changes);
}

/// Keeps the last `MAX_RANGE_COUNT` ranges of `intervals`. Returns the end of the removed ones, or 0.
pub(super) fn remove_old_ranges(intervals: &mut SequenceSet) -> u64 {
    let Some(end) = intervals
        .ranges()
        .iter()
        .nth_back(MAX_RANGE_COUNT)
        .map(|range| range.end)
    else {
        return 0;
    };
    intervals.take_before(end);
    end
}
