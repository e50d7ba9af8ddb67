//! How far back the flows reach that a domain had not yet exported when it fell silent.

use crate::continuation::MAX_ACTIVE_TIMEOUT_MS;
use serde::{Deserialize, Serialize};
use splitpath_record::SequenceSet;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

const INTERVALS_PER_HOUR: u64 = HOUR_MS / INTERVAL_MS;

/// By the hour of their end, the most interval boundaries that one record has crossed, if that is more than one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RecordSpans(BTreeMap<u64, u64>);

/// As for a sequence gap, the records of the last one to two hours show the active timeout.
fn get_recent_hours(silent_since: u64) -> RangeInclusive<u64> {
    let hour = silent_since.saturating_sub(1) / INTERVALS_PER_HOUR;
    hour.saturating_sub(1)..=hour
}

impl RecordSpans {
    pub fn add_record(&mut self, intervals: RangeInclusive<u64>) {
        self.insert_span(
            intervals.end() / INTERVALS_PER_HOUR,
            intervals.end() - intervals.start(),
        );
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn merge_with(&mut self, other: &Self) {
        other.0.iter().for_each(|(&hour, &span)| self.insert_span(hour, span));
    }

    fn insert_span(&mut self, hour: u64, span: u64) {
        let max_span = self.0.entry(hour).or_default();
        *max_span = span.max(*max_span);
    }

    /// Returns the number of intervals before `silent_since` in which an unexported flow can have begun.
    pub fn count_unexported_intervals(&self, silent_since: u64) -> u64 {
        let spans = self.0.range(get_recent_hours(silent_since)).map(|(_, &span)| span);
        // A longer record is a first running total, or has a wrong start.
        1 + spans.max().unwrap_or(1).min(MAX_ACTIVE_TIMEOUT_MS / INTERVAL_MS)
    }

    /// Keeps the hours that a silence after a range of `received_intervals` needs.
    pub fn remove_old_hours(&mut self, received_intervals: &SequenceSet) {
        let ranges = received_intervals.ranges();
        (self.0).retain(|hour, _| ranges.iter().any(|range| get_recent_hours(range.end).contains(hour)));
    }
}
