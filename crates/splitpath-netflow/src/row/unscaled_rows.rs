//! Finds the rows that another collector may have left unscaled although their exporter samples, as nfcapd does from its
//! start until the next options record.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// Beyond it, the half of the scopes that have had no row for longest are dropped.
const MAX_SCOPE_COUNT: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
struct ScopeTimes {
    /// Covers the ends of the scaled rows.
    scaled_ms: Option<Range<u64>>,
    /// Covers the unscaled rows that `add_row` has not returned.
    unscaled_ms: Option<Range<u64>>,
    latest_end_ms: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UnscaledRows {
    /// By `CollectedRow::sampling_scope`.
    scopes: BTreeMap<u64, ScopeTimes>,
}

fn extend_range(range: &mut Option<Range<u64>>, added: Range<u64>) {
    let range = range.get_or_insert(added.clone());
    *range = range.start.min(added.start)..range.end.max(added.end);
}

impl UnscaledRows {
    /// Once `scope` has had a scaled row, returns the times of its unscaled ones since the last call.
    pub fn add_row(&mut self, scope: u64, is_scaled: bool, time_ms: Range<u64>) -> Option<Range<u64>> {
        let times = self.scopes.entry(scope).or_default();
        times.latest_end_ms = times.latest_end_ms.max(time_ms.end);
        match is_scaled {
            true => extend_range(&mut times.scaled_ms, time_ms.end..time_ms.end),
            false => extend_range(&mut times.unscaled_ms, time_ms),
        }
        let unscaled_ms = times.unscaled_ms.take_if(|_| times.scaled_ms.is_some());
        if self.scopes.len() > MAX_SCOPE_COUNT {
            let mut scopes = Vec::from_iter(std::mem::take(&mut self.scopes));
            scopes.sort_by_key(|(_, times)| times.latest_end_ms);
            self.scopes.extend(scopes.drain(MAX_SCOPE_COUNT / 2..));
        }
        unscaled_ms
    }
}
