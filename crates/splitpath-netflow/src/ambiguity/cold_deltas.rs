//! Finds the deltas that were spread over the time of a predecessor which the decoder has not read.
//!
//! If an exporter repeats starts, a delta begins at the end of its flow's previous record. Without that record and an
//! active timeout, its start is unknown. Only later records show that starts are repeated, and how long a delta lasts.

use super::{extend_range, get_record_times};
use crate::continuation::{MAX_ACTIVE_TIMEOUT_MS, compute_max_delta_duration_ms};
use serde::{Deserialize, Serialize};
use splitpath_record::Record;
use splitpath_record::time::INTERVAL_MS;
use std::ops::Range;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ColdDeltas {
    /// Covers the records whose predecessors can be in unread messages, while one of them outlasts any delta.
    undecided_ms: Option<Range<u64>>,
    max_undecided_duration_ms: u64,
    /// The longest record that can have no unread predecessor.
    max_known_duration_ms: u64,
    /// Covers the records of `add_last_record` whose bytes can belong to either of two intervals.
    last_records_ms: Option<Range<u64>>,
    /// One of those is too long for one delta, so it has repeated its start.
    has_long_last_record: bool,
    /// The current chunk has such a record of an exporter that is known to repeat starts.
    #[serde(skip)]
    pub has_cold_row: bool,
}

impl ColdDeltas {
    #[inline(always)]
    pub fn add_record(&mut self, record: &Record, may_lack_predecessor: bool) {
        let duration_ms = record.end_ms - record.start_ms;
        // The next record of an undecided one would have shown a repeated start by now.
        let is_expired = |time_ms: &mut Range<u64>| record.end_ms > time_ms.end + MAX_ACTIVE_TIMEOUT_MS;
        if self.undecided_ms.take_if(is_expired).is_some() {
            self.max_undecided_duration_ms = 0;
        }
        if may_lack_predecessor {
            extend_range(&mut self.undecided_ms, get_record_times(record));
            self.max_undecided_duration_ms = self.max_undecided_duration_ms.max(duration_ms);
        } else {
            self.max_known_duration_ms = self.max_known_duration_ms.max(duration_ms);
        }
        if self.max_known_duration_ms > 0
            && self.max_undecided_duration_ms <= compute_max_delta_duration_ms(self.max_known_duration_ms)
        {
            self.discard_undecided_records();
        }
    }

    #[inline(always)]
    pub fn discard_undecided_records(&mut self) {
        (self.undecided_ms, self.max_undecided_duration_ms) = (None, 0);
    }

    /// Takes a delta without a predecessor that may end its flow. It then covers only a part of `active_timeout_ms`.
    /// Its times are exact to `jitter_ms`. If it lasts beyond `max_duration_ms`, it has repeated its start.
    pub fn add_last_record(
        &mut self,
        record: &Record,
        [active_timeout_ms, jitter_ms, max_duration_ms]: [u64; 3],
        has_repeated_starts: bool,
    ) {
        let is_expired = |time_ms: &mut Range<u64>| record.end_ms.abs_diff(time_ms.end) > MAX_ACTIVE_TIMEOUT_MS;
        self.last_records_ms.take_if(is_expired);
        let duration_ms = record.end_ms - record.start_ms;
        let start_ms = if duration_ms > compute_max_delta_duration_ms(active_timeout_ms) {
            record.end_ms - active_timeout_ms
        } else {
            record.start_ms
        };
        let is_whole = duration_ms.next_multiple_of(active_timeout_ms.max(1)) - duration_ms <= jitter_ms;
        if duration_ms > active_timeout_ms && !is_whole && start_ms / INTERVAL_MS < (record.end_ms - 1) / INTERVAL_MS {
            if has_repeated_starts {
                self.has_cold_row = true;
            } else {
                extend_range(&mut self.last_records_ms, start_ms..record.end_ms);
                self.has_long_last_record |= duration_ms > max_duration_ms;
            }
        }
    }

    /// Returns the times of those records, once their starts are known to be repeated.
    pub fn take_last_times(&mut self, has_repeated_starts: bool) -> Option<Range<u64>> {
        let is_repeated = std::mem::take(&mut self.has_long_last_record) || has_repeated_starts;
        self.last_records_ms.take_if(|_| is_repeated)
    }

    /// Decides the records of an exporter that repeats starts. Returns their times if one exceeds `min_duration_ms`.
    pub fn take_cold_times(&mut self, min_duration_ms: u64) -> Option<Range<u64>> {
        let time_ms = self.undecided_ms.take_if(|_| self.max_known_duration_ms > 0)?;
        (std::mem::take(&mut self.max_undecided_duration_ms) > min_duration_ms).then_some(time_ms)
    }
}
