//! Finds how far back the records of some keys must be read to know their state, without a checkpoint.
//!
//! No flow outlives a gap that is longer than every timeout, so a key's records before such a gap do not matter.

use crate::KeyHash;
use splitpath_record::JoinSettings;
use splitpath_record::time::{INTERVAL_MS, align_down};
use std::collections::BTreeMap;
use std::ops::Range;

/// Reads backwards from one event time, until every key has a gap.
pub struct GapSearch {
    max_timeout_ms: u64,
    /// For each key, the earliest slice with a record that no gap separates from the start of the search.
    earliest_slices_ms: BTreeMap<KeyHash, u64>,
    scanned_from_ms: u64,
}

impl GapSearch {
    pub fn new(settings: &JoinSettings, keys: &[KeyHash], time_ms: u64) -> Self {
        Self {
            max_timeout_ms: settings.idle_timeout_ms.max(settings.request_timeout_ms),
            earliest_slices_ms: keys.iter().map(|&key| (key, time_ms)).collect(),
            scanned_from_ms: time_ms,
        }
    }

    /// Returns the earliest start of a record that can keep a flow live until `slice_ms`. A record ends in its
    /// interval.
    fn get_reach_ms(&self, slice_ms: u64) -> u64 {
        align_down(slice_ms.saturating_sub(self.max_timeout_ms + 1), INTERVAL_MS)
    }

    /// Returns the next time range to read, and the keys that have no gap yet. `None` ends the search.
    pub fn start_next_scan(&mut self) -> Option<(Range<u64>, Vec<KeyHash>)> {
        let time_ms = self.get_reach_ms(self.get_start_ms()?)..self.scanned_from_ms;
        let open = self
            .earliest_slices_ms
            .iter()
            .filter(|(_, slice_ms)| self.get_reach_ms(**slice_ms) < time_ms.end);
        let keys: Vec<_> = open.map(|(&key, _)| key).collect();
        self.scanned_from_ms = time_ms.start;
        (!keys.is_empty()).then_some((time_ms, keys))
    }

    /// Takes the slice and the key of all records that the last scan has found.
    pub fn finish_scan(&mut self, mut records: Vec<(u64, KeyHash)>) {
        records.sort_unstable();
        for (slice_ms, key) in records.into_iter().rev() {
            if self
                .earliest_slices_ms
                .get(&key)
                .is_some_and(|&earliest_ms| slice_ms >= self.get_reach_ms(earliest_ms))
            {
                self.earliest_slices_ms.insert(key, slice_ms);
            }
        }
    }

    /// After the last scan, returns the time from which an empty joiner reaches the true state of all keys.
    pub fn get_start_ms(&self) -> Option<u64> {
        self.earliest_slices_ms.values().copied().min()
    }
}
