//! The frames that one write adds to a segment. The same memory is then decoded, so it is never copied or read back.

use super::staging_file::{PooledSlot, StagingFile};
use super::staging_slot::{FRAMES_OFFSET, FrameDigest, GROUP_OFFSET};
use crate::live::spool_entry::{FRAME_PREFIX_BYTES, SpoolEntry, complete_frame, prefetch_frames, write_frame};
use crate::live::spool_position::SpoolOffset;
use bytes::Bytes;
use splitpath_runtime::DIRECT_IO_ALIGNMENT;

/// A buffer of this size is written before its interval ends.
pub(crate) const MAX_GROUP_BYTES: usize = 4 << 20;
const ALIGNMENT: usize = DIRECT_IO_ALIGNMENT as usize;
/// A smaller group goes through the page cache, because padding would be a large part of it.
const MIN_ALIGNED_BYTES: usize = 64 << 10;
/// The frame of a `SpoolEntry::Padding` without a payload.
const MIN_PADDING_BYTES: usize = 13;
/// What the last frame of a slot needs besides its content.
const FRAME_OVERHEAD_BYTES: usize = FRAME_PREFIX_BYTES + MIN_PADDING_BYTES + ALIGNMENT;

pub(in crate::live) struct FrameGroup {
    slot: PooledSlot,
    /// The end of the frames in `slot`.
    end: usize,
    committed_end: usize,
    digest: FrameDigest,
    /// The number of frames of the run up to the end of this group.
    pub frame_count: u64,
}

impl FrameGroup {
    /// Returns an empty group after `frame_count` frames, with space for a frame of `content_bytes`.
    pub fn new(staging: &mut StagingFile, frame_count: u64, content_bytes: usize) -> Self {
        let mut slot = staging.take_slot(FRAMES_OFFSET + content_bytes + FRAME_OVERHEAD_BYTES);
        Self {
            digest: slot.begin_group(frame_count),
            slot,
            end: FRAMES_OFFSET,
            committed_end: FRAMES_OFFSET,
            frame_count,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.end - FRAMES_OFFSET
    }

    #[inline]
    pub fn has_space(&self, content_bytes: usize) -> bool {
        self.end + content_bytes + FRAME_OVERHEAD_BYTES <= self.slot.memory.len()
    }

    #[inline]
    pub fn append_frame(&mut self, run_id: u64, encoded_entry: &[u8], payload: &[u8]) {
        self.get_content_space()[encoded_entry.len()..][..payload.len()].copy_from_slice(payload);
        self.complete_frame(run_id, encoded_entry, payload.len());
    }

    /// Returns the memory for the next frame's entry and payload.
    #[inline]
    pub fn get_content_space(&mut self) -> &mut [u8] {
        &mut self.slot.memory[self.end + FRAME_PREFIX_BYTES..]
    }

    /// Like `append_frame`, for a payload that is already in `get_content_space`.
    #[inline]
    pub fn complete_frame(&mut self, run_id: u64, encoded_entry: &[u8], payload_length: usize) {
        let destination = &mut self.slot.memory[self.end..];
        prefetch_frames(destination, payload_length);
        self.end += complete_frame(destination, run_id, encoded_entry, payload_length);
        self.digest.add_frame(destination);
        self.frame_count += 1;
    }

    /// Makes the frames so far survive a crash of the process.
    pub fn commit_frames(&mut self) {
        let start = std::mem::replace(&mut self.committed_end, self.end);
        self.slot.commit_frames(start..self.end, self.digest);
    }

    /// Returns the committed part of the slot.
    pub fn get_slot_content(&self) -> &[u8] {
        &self.slot.memory[..self.committed_end]
    }

    /// Returns whether a later process can restore this group at `start`, so that it need not be written yet.
    pub fn commit_placement(&mut self, start: SpoolOffset) -> bool {
        self.get_size_bytes() > 0 && self.slot.commit_placement(start)
    }

    /// Returns what to write at `start`.
    pub fn into_bytes(mut self, start: SpoolOffset) -> Bytes {
        let (run_id, offset) = (start.segment.run_id, start.offset);
        let header = SpoolEntry::Group {
            frame_count: self.frame_count.to_le_bytes(),
        };
        write_frame(
            &mut self.slot.memory[GROUP_OFFSET..FRAMES_OFFSET],
            run_id,
            &header.encode(),
            &[],
        );
        if self.get_size_bytes() >= MIN_ALIGNED_BYTES {
            let end = offset as usize + self.end - GROUP_OFFSET + MIN_PADDING_BYTES;
            let padding = &[0; ALIGNMENT][..end.next_multiple_of(ALIGNMENT) - end];
            self.append_frame(run_id, &SpoolEntry::Padding.encode(), padding);
        }
        Bytes::from_owner(self.slot).slice(GROUP_OFFSET..self.end)
    }
}

#[cfg(test)]
mod tests {
    use super::super::staging_slot::parse_slot;
    use super::*;

    const RUN_ID: u64 = 7;

    /// Returns the slot's memory after `frame_count` committed frames of equal size, and one that is not committed.
    fn fill_slot(staging: &mut StagingFile, first_number: u64, frame_count: u64) -> Vec<u8> {
        let mut group = FrameGroup::new(staging, first_number, 0);
        for number in first_number..=first_number + frame_count {
            group.commit_frames();
            group.append_frame(RUN_ID, &SpoolEntry::Records.encode(), &[number as u8; 1000]);
        }
        group.slot.memory.to_vec()
    }

    #[test]
    fn reused_slot_yields_only_its_committed_frames_and_none_with_old_content() {
        let mut staging = StagingFile::new(0);
        let old_content = fill_slot(&mut staging, 0, 20);
        let content = fill_slot(&mut staging, 21, 10);
        let frames = parse_slot(&content, RUN_ID).unwrap();
        assert!(
            frames
                .iter()
                .map(|(number, frame)| (*number, frame[500]))
                .eq((21..31).zip(21..))
        );
        assert!(parse_slot(&content, RUN_ID + 1).is_none());
        for new_length in (0..10)
            .map(|index| FRAMES_OFFSET + index * frames[0].1.len())
            .chain([16, 2 * ALIGNMENT])
        {
            let mixed_content = [&content[..new_length], &old_content[new_length..]].concat();
            assert!(parse_slot(&mixed_content, RUN_ID).is_none(), "{new_length} new bytes");
        }
    }
}
