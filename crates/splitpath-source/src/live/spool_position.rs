//! How much of each run's spool is saved. The cluster keeps this, so it stays right if the spool is old or empty.

use super::spool_directory::SegmentId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub(super) const POSITION_TAG: &[u8] = b"L\x01";
/// The number of runs that stay listed after their segments are deleted.
const MAX_DELETED_RUN_COUNT: usize = 8;

/// The end of a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SpoolOffset {
    pub segment: SegmentId,
    pub offset: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SpoolPosition {
    /// The end of what was read of each run, in the order of reading.
    run_ends: Vec<SpoolOffset>,
    /// An unlisted run up to this id may have been saved. A later one has not.
    max_unlisted_run_id: u64,
    /// The frames before which the decoder's state was found to be out of date, with the time of that discovery.
    pub state_resets: BTreeMap<SpoolOffset, u64>,
}

impl SpoolPosition {
    pub fn get_last_offset(&self) -> Option<SpoolOffset> {
        self.run_ends.last().copied()
    }

    fn find_run(&self, run_id: u64) -> Option<usize> {
        self.run_ends.iter().rposition(|end| end.segment.run_id == run_id)
    }

    /// Returns false if it is unknown how much of the run was saved.
    pub fn identifies_run(&self, run_id: u64) -> bool {
        run_id > self.max_unlisted_run_id || self.find_run(run_id).is_some()
    }

    /// Returns whether the first `offset` bytes of `segment` were read.
    pub fn covers_segment(&self, segment: SegmentId, offset: u64) -> bool {
        self.find_run(segment.run_id).is_some_and(|index| SpoolOffset { segment, offset } <= self.run_ends[index])
    }

    /// Moves past the frame that ends at `end`. Returns false if the position was already past it.
    pub fn advance_to(&mut self, end: SpoolOffset) -> bool {
        let is_new = !self.covers_segment(end.segment, end.offset);
        if is_new {
            self.run_ends.retain(|listed| listed.segment.run_id != end.segment.run_id);
            self.run_ends.push(end);
        }
        is_new
    }

    /// Bounds the position's size, given the spool's `segments`.
    pub fn remove_old_runs(&mut self, segments: &BTreeMap<SegmentId, u64>) {
        let is_deleted = |end: &SpoolOffset| segments.keys().all(|segment| segment.run_id != end.segment.run_id);
        let old_count = self.run_ends.len().saturating_sub(MAX_DELETED_RUN_COUNT);
        let removed = self.run_ends.extract_if(..old_count, |end| is_deleted(end));
        self.max_unlisted_run_id = removed.fold(self.max_unlisted_run_id, |max_id, end| max_id.max(end.segment.run_id));
        self.state_resets.retain(|reset, _| self.run_ends.iter().any(|end| end.segment.run_id == reset.segment.run_id));
    }
}
