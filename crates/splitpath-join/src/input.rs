//! The input with which a joiner advances.

use crate::frame::IndexedFrame;
use crate::head_volumes::{HeadRange, HeadVolumes, MeasuredHeads};
use crate::spill::{
    JoinMemory, MemoryPool, SpilledFrame, attach_reservation, count_unreserved_bytes, reserve_or_spill_frames,
};
use crate::{JoinError, KeyHash};
use bytes::Bytes;
use std::sync::Arc;

/// Validated frames, and the volumes of the heads that their combined records do not show.
#[derive(Clone, Default)]
pub struct JoinInput {
    pub(crate) frames: Vec<IndexedFrame>,
    pub(crate) spilled_frames: Vec<SpilledFrame>,
    pub(crate) measured_heads: MeasuredHeads,
}

impl JoinInput {
    /// Adds `encoded`, which is a concatenation of frames from `ScatteredChunk::extract` for one slice.
    pub fn add_frames(&mut self, hash_seed: u64, slice_start_ms: u64, mut encoded: Bytes) -> Result<(), JoinError> {
        while !encoded.is_empty() {
            let frame = IndexedFrame::take_from(&mut encoded, hash_seed)?;
            let actual_ms = frame.slice_start_ms;
            let expected_ms = slice_start_ms;
            if actual_ms != expected_ms {
                return Err(JoinError::TimeMismatch {
                    subject: "summary frame",
                    actual_ms,
                    expected_ms,
                });
            }
            // Forwarded units can have only the rows of other owners.
            self.frames.extend((frame.entry_count() > 0).then_some(frame));
        }
        Ok(())
    }

    /// Adds the `volumes` that [`measure_heads`](crate::measure_heads) returned for `heads` and some of the blocks.
    pub fn add_volumes(&mut self, heads: &[HeadRange], volumes: &[HeadVolumes]) {
        heads
            .iter()
            .zip(volumes)
            .for_each(|(head, volumes)| self.measured_heads.add_volumes(head.clone(), *volumes));
    }

    pub fn append(&mut self, mut other: Self) {
        self.frames.append(&mut other.frames);
        self.spilled_frames.append(&mut other.spilled_frames);
        self.measured_heads.append(other.measured_heads);
    }

    pub fn has_combined_records(&self) -> bool {
        self.iter_combined_keys().next().is_some()
    }

    pub(crate) fn iter_combined_keys(&self) -> impl Iterator<Item = KeyHash> {
        let spilled_keys = self.spilled_frames.iter().flat_map(|frame| &frame.combined_keys);
        self.frames
            .iter()
            .flat_map(|frame| &frame.combined_keys)
            .chain(spilled_keys)
            .copied()
    }

    /// Reserves the memory of the frames, and returns whether it was available.
    pub fn try_reserve(&mut self, pool: &Arc<MemoryPool>) -> bool {
        let reservation = pool.try_reserve(count_unreserved_bytes(&self.frames));
        reservation
            .map(|reservation| attach_reservation(&mut self.frames, reservation))
            .is_some()
    }

    /// Reserves the memory of the frames, or spills them if it is not available.
    pub fn limit_memory(&mut self, memory: &JoinMemory) {
        reserve_or_spill_frames(&mut self.frames, &mut self.spilled_frames, memory);
    }

    /// Returns the memory that the spilled frames would take.
    pub fn count_spilled_bytes(&self) -> usize {
        self.spilled_frames.iter().map(SpilledFrame::get_loaded_bytes).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.frames.iter().map(IndexedFrame::memory_bytes).sum()
    }
}
