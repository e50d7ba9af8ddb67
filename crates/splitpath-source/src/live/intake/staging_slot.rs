//! The memory of one group of frames, with a header from which a later process can recover them.
//!
//! A slot is never synced. After a power loss, any of its pages can be old, so the header proves the frames.

use crate::live::spool_directory::SpoolSegmentId;
use crate::live::spool_entry::{FRAME_PREFIX_BYTES, get_frame_length, parse_frame};
use crate::live::spool_position::SpoolOffset;
use memmap2::MmapMut;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Begins the header. The number of the first frame in its run follows, and then the commit word.
pub(super) const SLOT_MAGIC: &[u8; 8] = b"SPSLOT\x00\x03";
const COMMIT_RANGE: Range<usize> = 16..24;
/// The run id, segment index and offset of a deferred group, and a digest of the header up to them.
const PLACEMENT_RANGE: Range<usize> = 24..56;
/// The low bits of the commit word have the end of the frames, and the others their `FrameDigest`.
const END_MASK: u64 = (1 << 24) - 1;
/// Where the bytes of a segment begin, aligned for direct I/O.
pub(super) const GROUP_OFFSET: usize = splitpath_runtime::DIRECT_IO_ALIGNMENT as usize;
/// The frame of a `SpoolEntry::Group` precedes the others.
pub(super) const FRAMES_OFFSET: usize = GROUP_OFFSET + 21;

/// Covers the number of the first frame, and the length and checksum of each.
#[derive(Clone, Copy)]
pub(super) struct FrameDigest(u64);

impl FrameDigest {
    #[inline]
    pub fn add_frame(&mut self, frame: &[u8]) {
        self.0 = xxh3_64_with_seed(&frame[..FRAME_PREFIX_BYTES], self.0);
    }

    fn to_commit_word(self, end: usize) -> u64 {
        self.0 & !END_MASK | end as u64
    }
}

pub(super) struct StagingSlot {
    pub memory: MmapMut,
    /// The file and offset that get a copy, if `memory` is not a part of the file itself.
    pub copy: Option<(Arc<File>, u64)>,
    /// The file has all committed frames of the current group.
    pub is_staged: bool,
}

impl StagingSlot {
    /// Discards the slot's frames. The next one has `first_number` earlier ones in its run.
    pub fn begin_group(&mut self, first_number: u64) -> FrameDigest {
        self.memory[..COMMIT_RANGE.end]
            .copy_from_slice([*SLOT_MAGIC, first_number.to_le_bytes(), [0; 8]].as_flattened());
        self.is_staged |= self.copy.is_some();
        FrameDigest(first_number)
    }

    /// Makes the frames at `new_bytes` survive a crash of the process. `digest` covers all frames of the slot.
    pub fn commit_frames(&mut self, new_bytes: Range<usize>, digest: FrameDigest) {
        // SAFETY: a mapping is aligned to a page, and the word is borrowed exclusively.
        let commit_word = unsafe { AtomicU64::from_ptr(self.memory[COMMIT_RANGE].as_mut_ptr().cast()) };
        commit_word.store(digest.to_commit_word(new_bytes.end).to_le(), Ordering::Release);
        self.copy_bytes(new_bytes);
        self.copy_bytes(0..COMMIT_RANGE.end);
    }

    /// Records where the committed frames belong. Returns whether they survive a crash of the process.
    pub fn commit_placement(&mut self, start: SpoolOffset) -> bool {
        let words = [start.segment.run_id, start.segment.index.into(), start.offset, 0];
        self.memory[PLACEMENT_RANGE].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        let (header, digest) = self.memory[..PLACEMENT_RANGE.end]
            .split_last_chunk_mut()
            .expect("the header has a digest");
        *digest = xxh3_64(header).to_le_bytes();
        self.copy_bytes(PLACEMENT_RANGE);
        self.is_staged
    }

    fn copy_bytes(&mut self, bytes: Range<usize>) {
        if let Some((file, offset)) = &self.copy {
            // The frames are still in memory, and the spool's writer reports a failing disk.
            self.is_staged &= file
                .write_all_at(&self.memory[bytes.clone()], offset + bytes.start as u64)
                .is_ok();
        }
    }
}

/// Returns where the group of the slot at the front of `content` belongs, if it was deferred.
pub(super) fn parse_placement(content: &[u8]) -> Option<SpoolOffset> {
    let (header, digest) = content.get(..PLACEMENT_RANGE.end)?.split_last_chunk()?;
    let &[run_id, index, offset] = header[PLACEMENT_RANGE.start..].as_chunks().0 else {
        return None;
    };
    let segment = SpoolSegmentId {
        run_id: u64::from_le_bytes(run_id),
        index: u64::from_le_bytes(index).try_into().ok()?,
    };
    let offset = u64::from_le_bytes(offset);
    (xxh3_64(header) == u64::from_le_bytes(*digest)).then_some(SpoolOffset { segment, offset })
}

/// Returns the frames of the slot at the front of `content` by their numbers, unless any is damaged or of another run.
pub(super) fn parse_slot(content: &[u8], run_id: u64) -> Option<Vec<(u64, &[u8])>> {
    let read_word = |offset: usize| Some(u64::from_le_bytes(*content.get(offset..)?.first_chunk()?));
    let first_number = read_word(SLOT_MAGIC.len())?;
    let commit_word = read_word(COMMIT_RANGE.start)?;
    let end = (commit_word & END_MASK) as usize;
    let mut rest = content.get(FRAMES_OFFSET..end)?;
    let mut digest = FrameDigest(first_number);
    let mut frames = Vec::new();
    while !rest.is_empty() {
        parse_frame(rest, run_id)?;
        let frame = rest.split_off(..get_frame_length(rest))?;
        digest.add_frame(frame);
        frames.push((first_number.checked_add(frames.len() as u64)?, frame));
    }
    (digest.to_commit_word(end) == commit_word).then_some(frames)
}
