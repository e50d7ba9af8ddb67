//! Which late blocks a track has not read. A release of lost data adds them to the hours that it cannot recompute.

use super::plan::{BlockSelection, LogPosition};
use serde::{Deserialize, Serialize};
use splitpath_record::StreamId;
use std::collections::BTreeMap;
use std::sync::Arc;

/// For some event times, the first batch of each stream whose blocks before that time were not read.
///
/// The batch counts do not decrease with the time, and a stream without one has the count 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SkippedBlocks(BTreeMap<u64, Arc<BTreeMap<StreamId, u64>>>);

impl SkippedBlocks {
    /// Records that the event time before `until_ms` was planned without the batches beyond `position`.
    pub(super) fn record_position(&mut self, until_ms: u64, position: &LogPosition) {
        let list_counts = || position.iter().map(|(&stream, position)| (stream, position.batch_count)).collect();
        self.0.entry(until_ms).or_insert_with(|| Arc::new(list_counts()));
    }

    pub(super) fn retain_times(&mut self, is_retained: impl Fn(u64) -> bool) {
        self.0.retain(|&until_ms, _| is_retained(until_ms));
    }

    /// Returns a count such that no later batch of `stream` was read for the time before `until_ms`, if one is known.
    pub fn find_read_count(&self, stream: StreamId, until_ms: u64) -> Option<u64> {
        self.0.range(until_ms..).next().map(|(_, counts)| counts.get(&stream).copied().unwrap_or(0))
    }

    /// Returns the skipped blocks in `time_ms` among the first `batch_count` batches of `stream`, each once.
    pub fn select_blocks(
        &self,
        stream: StreamId,
        batch_count: u64,
        time_ms: std::ops::Range<u64>,
    ) -> Vec<BlockSelection> {
        let (mut selections, mut start_ms) = (Vec::new(), time_ms.start);
        for (&until_ms, counts) in self.0.range(start_ms..) {
            let (first_sequence, end_ms) = (counts.get(&stream).copied().unwrap_or(0), until_ms.min(time_ms.end));
            if first_sequence < batch_count && start_ms < end_ms {
                let sequences = (first_sequence..batch_count).into();
                selections.push(BlockSelection { stream, sequences, time_ms: start_ms..end_ms });
            }
            start_ms = start_ms.max(end_ms);
        }
        selections
    }
}
