//! Finds the records that smooth the 5-minute rates, and the exporters that exceed their active timeout.
//!
//! A long record can also repeat the start of an unread predecessor, or continue a flow that was idle. Its bytes then
//! belong to its last active timeout. Only a flow's first record shows how long the exporter holds a flow.

use super::{extend_range, get_record_times};
use crate::continuation::MAX_ACTIVE_TIMEOUT_MS;
use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{MIN_LONG_RECORD_MS, Record, compute_max_record_duration_ms};
use std::ops::Range;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LongRecords {
    /// How long the exporter has held a flow without a record, or 0.
    held_ms: u64,
    /// The end of the latest record of about that duration.
    held_until_ms: u64,
    /// Covers the recent records that were shortened to the active timeout while `held_ms` did not contradict it.
    shortened_ms: Option<Range<u64>>,
    /// The longest record of the current chunk that has bytes in several intervals.
    #[serde(skip)]
    pub max_duration_ms: u64,
    /// The end of a firewall's first long update since its latest one at a regular interval.
    #[serde(skip)]
    pub long_updates_since_ms: Option<u64>,
}

impl LongRecords {
    /// Takes a record whose bytes are spread over all of its time.
    #[inline(always)]
    pub fn add_record(&mut self, record: &Record) {
        let duration_ms = record.end_ms - record.start_ms;
        if duration_ms >= MIN_LONG_RECORD_MS && record.start_ms / INTERVAL_MS < (record.end_ms - 1) / INTERVAL_MS {
            self.max_duration_ms = self.max_duration_ms.max(duration_ms);
        }
    }

    /// Takes a flow's first record, which ends at `end_ms` and was held for at least `held_ms`. Returns the times of the
    /// earlier records that were wrongly shortened to `timeout_ms`.
    #[cold]
    pub fn add_held_flow(&mut self, end_ms: u64, held_ms: u64, timeout_ms: Option<u64>) -> Option<Range<u64>> {
        // No router has a longer timeout, so such a record can have a wrong start, and says nothing about others.
        if held_ms > compute_max_record_duration_ms(MAX_ACTIVE_TIMEOUT_MS) {
            return None;
        }
        if held_ms > self.held_ms || !self.is_current(end_ms) {
            (self.held_ms, self.held_until_ms) = (held_ms, end_ms);
        }
        let is_contradicted = timeout_ms.is_some_and(|timeout_ms| held_ms > compute_max_record_duration_ms(timeout_ms));
        let shortened_ms = self.shortened_ms.take_if(|_| is_contradicted)?;
        (end_ms <= shortened_ms.end + 2 * held_ms).then(|| shortened_ms.start - held_ms..shortened_ms.end)
    }

    fn is_current(&self, end_ms: u64) -> bool {
        end_ms.abs_diff(self.held_until_ms) <= 2 * self.held_ms
    }

    /// Returns whether the exporter is known to hold flows for as long as `record` lasts, against `timeout_ms`.
    #[cold]
    pub fn match_held_flows(&mut self, record: &Record, timeout_ms: Option<u64>) -> bool {
        let duration_ms = record.end_ms - record.start_ms;
        let is_held = self.is_current(record.end_ms)
            && duration_ms <= compute_max_record_duration_ms(self.held_ms)
            && self.held_ms > timeout_ms.map_or(0, compute_max_record_duration_ms);
        if is_held && 2 * duration_ms >= self.held_ms {
            self.held_until_ms = self.held_until_ms.max(record.end_ms);
        }
        is_held
    }

    /// Takes a record without a predecessor, after it was shortened.
    #[cold]
    pub fn add_shortened_record(&mut self, record: &Record) {
        (self.shortened_ms).take_if(|time_ms| record.end_ms.abs_diff(time_ms.end) > MAX_ACTIVE_TIMEOUT_MS);
        extend_range(&mut self.shortened_ms, get_record_times(record));
    }
}
