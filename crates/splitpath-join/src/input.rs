//! The input with which a joiner advances.

use crate::JoinError;
use crate::frame::IndexedFrame;
use crate::head_volumes::{HeadRange, HeadVolumes, MeasuredHeads};
use bytes::Bytes;

/// Validated frames, and the volumes of the heads that their combined records do not show.
#[derive(Clone, Default)]
pub struct JoinInput {
    pub(crate) frames: Vec<IndexedFrame>,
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
            self.frames.push(frame);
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
        self.measured_heads.append(other.measured_heads);
    }

    pub fn has_combined_records(&self) -> bool {
        self.frames.iter().any(|frame| !frame.combined_keys.is_empty())
    }

    pub fn memory_bytes(&self) -> usize {
        self.frames.iter().map(IndexedFrame::memory_bytes).sum()
    }
}
