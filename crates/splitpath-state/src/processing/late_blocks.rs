//! The blocks that were saved after their event time had been planned. Each is queued once, until a correction counts
//! it.

use super::plan::BlockSelection;
use serde::{Deserialize, Serialize};
use splitpath_record::SequenceSet;
use splitpath_record::time::INTERVAL_MS;
use std::ops::{Range, RangeInclusive};

/// Beyond this, the shortest times between the ranges of `LateBlocks::intervals_ms` are included too.
pub(super) const MAX_INTERVAL_RANGE_COUNT: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateBlocks {
    /// None of these blocks is counted.
    pub blocks: BlockSelection,
    /// The part of `blocks.time_ms` that has blocks.
    pub slices_ms: Range<u64>,
    /// The log of their time is gone, so they are joined only with each other.
    pub is_expired: bool,
    /// They were saved while this hour was the first open one, so its version 1 waits for them.
    pub withheld_hour_ms: Option<u64>,
    /// The wall times at which the first and the last of them were queued.
    pub queued_at_ms: RangeInclusive<u64>,
    /// Includes each interval of `slices_ms` that has blocks. `None` before cluster version 6.
    #[serde(with = "splitpath_record::since_v6")]
    pub intervals_ms: Option<SequenceSet>,
}

impl LateBlocks {
    /// Returns the parts of `slices_ms` that can have blocks.
    pub fn get_occupied_ms(&self) -> SequenceSet {
        let slices_ms = SequenceSet::from(self.slices_ms.clone());
        match &self.intervals_ms {
            Some(intervals_ms) => slices_ms.intersection(intervals_ms),
            None => slices_ms,
        }
    }

    /// Returns the part in `time_ms`, unless it has no blocks.
    pub(super) fn select_time(&self, time_ms: Range<u64>) -> Option<Self> {
        let intersect = |range: &Range<u64>| range.start.max(time_ms.start)..range.end.min(time_ms.end);
        let blocks = BlockSelection {
            time_ms: intersect(&self.blocks.time_ms),
            ..self.blocks.clone()
        };
        Some(Self {
            blocks,
            slices_ms: intersect(&self.slices_ms),
            ..self.clone()
        })
        .filter(|part| !part.slices_ms.is_empty())
    }

    /// Adds `other` if it differs only in its batches, and returns whether it does.
    pub(super) fn try_merge(&mut self, other: &Self) -> bool {
        let get_key = |late: &Self| {
            (
                late.blocks.stream,
                late.blocks.time_ms.clone(),
                late.is_expired,
                late.withheld_hour_ms,
            )
        };
        if get_key(self) != get_key(other) {
            return false;
        }
        if self.intervals_ms.is_some() || other.intervals_ms.is_some() {
            let intervals_ms = (self.get_occupied_ms().union(&other.get_occupied_ms())).align_ranges(INTERVAL_MS);
            self.intervals_ms = Some(intervals_ms.limit_range_count(MAX_INTERVAL_RANGE_COUNT));
        }
        self.blocks.sequences = self.blocks.sequences.union(&other.blocks.sequences);
        self.slices_ms = self.slices_ms.start.min(other.slices_ms.start)..self.slices_ms.end.max(other.slices_ms.end);
        self.queued_at_ms = *self.queued_at_ms.start()..=*other.queued_at_ms.end();
        true
    }
}
